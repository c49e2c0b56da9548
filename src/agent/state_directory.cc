#include "agent/state_directory.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <random>

#include "os/boot_id.h"
#include "protocol/framing.h"

namespace clustermap::agent {
namespace {

constexpr auto kWriteInterval = std::chrono::seconds(1);
constexpr int kWriterNiceness = 10;

// Random, so that the hosts of a fleet, which all receive the same deltas, do not write their snapshots at once.
double draw_compaction_ratio() {
  std::random_device device;
  return std::uniform_real_distribution(4.0, 8.0)(device);
}

}  // namespace

StateDirectory::StateDirectory(const std::filesystem::path& directory, std::string identity)
    : admission_file_(directory / "admission"),
      identity_(std::move(identity)),
      cache_(directory, os::read_boot_id(), draw_compaction_ratio()) {}

feed::VerifiedEpochPtr StateDirectory::load_epoch() {
  feed::VerifiedEpochPtr epoch = cache_.load_epoch(kPublishedSections, /*accepts_filtered_map=*/true);
  writer_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
  return epoch;
}

std::optional<StateDirectory::Admission> StateDirectory::load_admission() const try {
  const std::string contents = os::read_file(admission_file_);
  const std::string_view payload = std::string_view(contents).substr(std::min(sizeof(Digest), contents.size()));
  Admission admission;
  if (add_checksum(payload) != contents || !parse_message(payload, admission)) return std::nullopt;
  return admission;
} catch (const std::system_error&) {
  return std::nullopt;
}

void StateDirectory::store_epoch(feed::VerifiedEpochPtr epoch) {
  const std::lock_guard lock(mutex_);
  batch_.add_epoch(std::move(epoch));
  if (!batch_.snapshot) return;
  is_urgent_ = true;
  condition_.notify_one();
}

void StateDirectory::store_admission(const std::optional<Admission>& admission) {
  const std::lock_guard lock(mutex_);
  pending_admission_ = admission ? add_checksum(admission->SerializeAsString()) : "";
  is_urgent_ = true;
  condition_.notify_one();
}

void StateDirectory::run_writer(const std::stop_token& stop_token) {
  setpriority(PRIO_PROCESS, gettid(), kWriterNiceness);
  std::optional<std::string> admission;
  std::string last_error;
  for (bool is_stopping = false; !is_stopping;) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, kWriteInterval, [this] { return is_urgent_; });
    is_stopping = stop_token.stop_requested();
    is_urgent_ = false;
    const client::EpochBatch batch = std::exchange(batch_, {});
    if (pending_admission_) admission = std::exchange(pending_admission_, std::nullopt);
    lock.unlock();

    write_batch(batch);
    std::string error = cache_.get_error();
    try {
      if (admission) os::write_file(admission_file_, *admission);
      admission.reset();
    } catch (const std::system_error& exception) {
      error = exception.what();
    }
    if (!error.empty() && last_error.empty()) spdlog::warn("cache_write_failed error={}", error);
    has_write_error_ = !error.empty();
    last_error = std::move(error);
  }
}

void StateDirectory::write_batch(const client::EpochBatch& batch) {
  cache_.store_batch(batch);
  if (batch.last_epoch) cache_.try_raise_mark(batch.last_epoch->state, false);
}

std::string StateDirectory::add_checksum(std::string_view contents) const {
  return std::string(to_view(compute_sha256({identity_, contents}))).append(contents);
}

}  // namespace clustermap::agent
