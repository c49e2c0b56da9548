#include "client/cache/cache_writer.h"

#include <fmt/core.h>

#include "os/boot_id.h"
#include "os/signal_blocker.h"

namespace clustermap::client {
namespace {

using TimePoint = std::chrono::steady_clock::time_point;
using Seconds = std::chrono::duration<double>;

constexpr auto kStallDuration = std::chrono::seconds(1);
constexpr auto kPollInterval = std::chrono::seconds(1);
// Of the caller's time. A timeout for each write would let a disk that is merely slow limit the rate of epochs.
constexpr double kMaxWaitFraction = 0.25;

// Holds the time of its construction in `start_time` while it exists.
class WriteScope {
 public:
  explicit WriteScope(std::atomic<TimePoint>& start_time) : start_time_(start_time) {
    start_time_ = TimePoint::clock::now();
  }
  WriteScope(const WriteScope&) = delete;
  ~WriteScope() { start_time_ = TimePoint::max(); }

 private:
  std::atomic<TimePoint>& start_time_;
};

bool is_stalled(TimePoint start_time) { return start_time <= TimePoint::clock::now() - kStallDuration; }

}  // namespace

CacheWriter::CacheWriter(const std::filesystem::path& directory)
    : directory_(std::filesystem::absolute(directory)),
      cache_(directory, os::read_boot_id(), /*compaction_ratio=*/1, MarkCopyOptions{}),
      wait_budget_(kMaxWaitFraction, Seconds(kStallDuration).count()) {
  try_start_thread();
}

bool CacheWriter::try_start_thread() try {
  const os::SignalBlocker blocker;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
  return true;
} catch (const std::system_error&) {
  return false;
}

VerifiedEpochPtr CacheWriter::load_epoch(SectionMask sections) {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return written_count_ == queued_count_; });
  lock.unlock();
  const std::lock_guard file_lock(file_mutex_);
  return cache_.load_epoch(sections);
}

void CacheWriter::store_epoch(VerifiedEpochPtr epoch) {
  queue_write([&] { batch_.epochs.add_epoch(std::move(epoch)); });
}

void CacheWriter::store_permitted_sections(SectionMask sections) {
  queue_write([&] { batch_.permitted_sections = sections; });
  wait_for_writes();
}

void CacheWriter::store_revocations(const pb::Revocations& revocations) {
  queue_write([&] { batch_.revocations = revocations; });
  wait_for_writes();
}

bool CacheWriter::try_raise_mark(const EpochState& state, bool is_stale) {
  // After a crash, a cached map below the mark is withheld.
  wait_for_writes();
  return cache_.try_raise_mark(state, is_stale);
}

bool CacheWriter::try_defer_mark_to_agent(uint64_t agent_id, EpochNumber epoch, bool is_stale, bool was_confirmed,
                                          const ProvenEpoch& proven_epoch) {
  return cache_.try_defer_mark_to_agent(agent_id, epoch, is_stale, was_confirmed, proven_epoch);
}

std::string CacheWriter::get_error() const {
  if (is_stalled(batch_start_time_)) return fmt::format("a write to {} is blocked", directory_.string());
  const std::lock_guard lock(mutex_);
  return error_;
}

void CacheWriter::queue_write(const std::function<void()>& update_batch) {
  std::unique_lock lock(mutex_);
  update_batch();
  ++queued_count_;
  lock.unlock();
  condition_.notify_all();
  if (!thread_.joinable() && !try_start_thread()) write_queued_batches();
}

void CacheWriter::wait_for_writes() {
  if (is_stalled(batch_start_time_)) return;
  const TimePoint start_time = Clock::now();
  std::unique_lock lock(mutex_);
  const Seconds timeout(std::max(0.0, wait_budget_.get_token_count(start_time)));
  condition_.wait_for(lock, timeout, [this] { return written_count_ == queued_count_; });
  wait_budget_.take_tokens(std::min<Seconds>(Clock::now() - start_time, timeout).count(), start_time);
}

void CacheWriter::run_writer(const std::stop_token& stop_token) {
  for (bool is_stopping = false; !is_stopping;) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, kPollInterval, [this] { return written_count_ != queued_count_; });
    is_stopping = stop_token.stop_requested();
    lock.unlock();
    write_queued_batches();
  }
}

void CacheWriter::write_queued_batches() {
  std::unique_lock lock(mutex_);
  const uint64_t queued_count = queued_count_;
  lock.unlock();
  std::string error;
  try {
    const std::lock_guard file_lock(file_mutex_);
    const WriteScope scope(batch_start_time_);
    write_current_batch();
    lock.lock();
    current_batch_ = std::exchange(batch_, {});
    lock.unlock();
    write_current_batch();
    error = cache_.get_error();
  } catch (const std::bad_alloc&) {
    error = "out of memory";  // Short enough to need no allocation.
  }
  lock.lock();
  error_ = std::move(error);
  written_count_ = queued_count;
  lock.unlock();
  condition_.notify_all();
}

// A retry may append a delta twice, which loading ignores.
void CacheWriter::write_current_batch() {
  if (!current_batch_) return;
  const Batch& batch = *current_batch_;
  if (batch.revocations) cache_.store_revocations(*batch.revocations);
  if (batch.permitted_sections) cache_.store_permitted_sections(*batch.permitted_sections);
  cache_.store_batch(batch.epochs);
  current_batch_.reset();
}

}  // namespace clustermap::client
