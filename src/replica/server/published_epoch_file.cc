#include "replica/server/published_epoch_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "os/files.h"

namespace clustermap::replica {
namespace {

// Restarted members normally have a quorum by then. A longer refusal would end stale service in an outage.
constexpr std::chrono::seconds kRefusalTimeout{10};

EpochNumber read_epoch(const std::filesystem::path& path) try {
  const std::string bytes = os::read_file(path);
  return bytes.size() == store::kNumberBytes ? store::decode_number(bytes) : 0;
} catch (const std::system_error&) {
  return 0;
}

// Returns the message of a failure, or an empty string. Unlike a replacement, the write outlasts a crash of the process
// before its sync has finished.
std::string write_epoch(const std::filesystem::path& path, EpochNumber epoch) try {
  const bool is_new = !std::filesystem::exists(path);
  const os::File file(path, O_WRONLY | O_CREAT, 0600);
  file.write_all(store::encode_number(epoch));
  file.sync_to_disk();
  if (is_new) os::sync_parent_directory(path);
  return "";
} catch (const std::system_error& error) {
  return error.what();
}

}  // namespace

PublishedEpochFile::PublishedEpochFile(net::EventLoop& loop, const NodeConfig& config, const Node& node)
    : path_(config.file.parent_path() / "published.bin"),
      node_(node),
      refusal_deadline_(net::Clock::now() + kRefusalTimeout),
      epoch_(read_epoch(path_)),
      writer_thread_(loop) {}

void PublishedEpochFile::record_epoch() {
  const EpochNumber epoch = node_.get_published_state(Stage::kChosen).epoch;
  // A later epoch than that of a quorum belongs to another history, or the file is damaged.
  if (node_.has_quorum()) epoch_ = std::min(epoch_, epoch);
  if (epoch > node_.get_published_state(Stage::kSynced).epoch) epoch_ = std::max(epoch_, epoch);
  if (epoch_ == written_epoch_ || std::exchange(is_writing_, true)) return;
  written_epoch_ = epoch_;
  writer_thread_.run_task(std::bind_front(write_epoch, path_, epoch_), [this](const std::string& error) {
    is_writing_ = false;
    if (!error.empty() && !std::exchange(has_logged_failure_, true))
      spdlog::error("published_epoch_not_recorded error={}", error);
    record_epoch();
  });
}

EpochNumber PublishedEpochFile::get_lost_epoch() const {
  if (net::Clock::now() >= refusal_deadline_) return 0;
  return epoch_ > node_.get_published_state(Stage::kChosen).epoch ? epoch_ : EpochNumber{};
}

}  // namespace clustermap::replica
