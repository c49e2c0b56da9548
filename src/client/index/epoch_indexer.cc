#include "client/index/epoch_indexer.h"

#include <fmt/core.h>

#include <csignal>

#include "client/index/crash_guard.h"
#include "protocol/quarantine.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;

// Each attempt scans the daemons.
constexpr feed::Duration kRetryInterval = 250ms;
// Between two records an agent may have to copy a whole section, on a host that is many times slower than usual.
constexpr std::chrono::milliseconds kCpuLimit = 30s;

VerifiedEpochPtr remove_delta(const VerifiedEpochPtr& epoch) {
  return epoch->delta ? std::make_shared<const VerifiedEpoch>(epoch->state) : epoch;
}

// Delays the signals that ask for an exit, unless another thread takes them.
class DeferredTermination {
 public:
  DeferredTermination() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals, &previous_signals_);
  }
  DeferredTermination(const DeferredTermination&) = delete;
  ~DeferredTermination() { pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr); }

 private:
  sigset_t previous_signals_{};
};

// Tells whether the process that left the indexing mark was killed, or has crashed on `epoch`.
bool try_index_in_child(const VerifiedEpochPtr& epoch, const MapCache& cache) {
  // A seccomp filter may answer fork() by ending the process.
  if (!cache.try_mark_failed_trial()) return false;
  const auto index_epoch = [&] {
    cache.clear_failed_trial_mark();
    advance_map({}, epoch);
  };
  const Status status = run_trial(index_epoch, /*passes_without_fork=*/false);
  if (!status && status.error().code == ErrorCode::kIndexFailed) {
    cache.try_mark_failed_trial();
  } else {
    cache.clear_failed_trial_mark();
  }
  return static_cast<bool>(status);
}

}  // namespace

EpochIndexer::EpochIndexer(ClusterMap map, std::function<void()> on_failure, FirstIndexGuard* guard)
    : state_(map.get_epoch() > 0 ? State::kFollowing : State::kSkipping),
      on_failure_(std::move(on_failure)),
      guard_(guard),
      map_(std::move(map)) {}

bool EpochIndexer::try_index_cached_epoch(VerifiedEpochPtr epoch, const MapCache& cache, feed::TimePoint now) {
  newest_epoch_ = std::move(epoch);
  const std::string hash = newest_epoch_->state.hash;
  if (cache.was_indexed(hash)) return try_index_epoch(newest_epoch_, now);
  if (cache.has_indexing_mark() && (on_failure_ || !try_index_in_child(newest_epoch_, cache))) {
    marked_cache_ = &cache;
    return false;
  }
  // A library has no signal handlers, so it cannot tell its own crash from another exit, and sets the mark beforehand.
  const DeferredTermination deferred_termination;
  const std::function<void()> on_failure = on_failure_;
  if (on_failure) {
    on_failure_ = [&] {
      cache.try_mark_indexing();
      on_failure();
    };
  } else {
    cache.try_mark_indexing();
  }
  const bool is_indexed = try_index_epoch(newest_epoch_, now);
  on_failure_ = on_failure;
  if (is_indexed) cache.record_indexed_epoch(hash);
  // An exception has ended no process.
  cache.clear_indexing_mark();
  return is_indexed;
}

void EpochIndexer::add_epoch(VerifiedEpochPtr epoch) {
  // A failure may last for any number of epochs, so the cache gets a snapshot after it.
  if (state_ == State::kFailed) epoch = remove_delta(epoch);
  if (!epoch->delta) uncached_epochs_.clear();
  uncached_epochs_.push_back(epoch);
  newest_epoch_ = std::move(epoch);
}

bool EpochIndexer::try_advance(bool has_caught_up, feed::TimePoint now) {
  if (state_ != State::kFollowing && !has_caught_up) return false;
  if (state_ == State::kFailed && now < retry_time_) return false;
  const bool is_advanced = newest_epoch_ && try_index_epoch(newest_epoch_, now, guard_);
  if (is_current()) state_ = State::kFollowing;
  return is_advanced;
}

bool EpochIndexer::try_merge_buckets() {
  if (bucket_layout_ == BucketLayout::kUnsplit) return false;
  map_ = merge_buckets(map_);
  bucket_layout_ = BucketLayout::kUnsplit;
  return true;
}

bool EpochIndexer::try_index_epoch(VerifiedEpochPtr epoch, feed::TimePoint now, FirstIndexGuard* guard) try {
  if (state_ != State::kFollowing) epoch = remove_delta(epoch);
  const auto index_epoch = [&] { map_ = advance_map(map_, epoch, {}, bucket_layout_); };
  guard != nullptr ? guard->run_indexing(epoch->state.epoch, index_epoch)
                   : run_indexing(index_epoch, kCpuLimit, on_failure_);
  if (!epoch->delta || map_.get_epoch() != indexed_epochs_.last + 1) indexed_epochs_.first = map_.get_epoch();
  indexed_epochs_.last = map_.get_epoch();
  epoch_ = std::move(epoch);
  newest_epoch_ = nullptr;
  if (marked_cache_ != nullptr) std::exchange(marked_cache_, nullptr)->clear_indexing_mark();
  return true;
} catch (const std::exception& error) {
  const bool is_resource_error = dynamic_cast<const std::system_error*>(&error) != nullptr ||
                                 dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
  error_ = {is_resource_error ? ErrorCode::kIoError : ErrorCode::kIndexFailed,
            fmt::format("cannot index epoch {}: {}", newest_epoch_->state.epoch, error.what())};
  state_ = State::kFailed;
  retry_time_ = now + kRetryInterval;
  return false;
}

}  // namespace clustermap::client
