#include "client/index/epoch_indexer.h"

#include <fmt/core.h>

#include <csignal>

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

// Delays the signals that request an exit, unless another thread takes them. The next process could not tell such an
// exit from a crash on the cached map.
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

}  // namespace

EpochIndexer::EpochIndexer(ClusterMap map, std::function<void()> on_failure, int trial_program)
    : state_(map.get_epoch() > 0 ? State::kFollowing : State::kSkipping),
      on_failure_(std::move(on_failure)),
      trials_(trial_program),
      map_(std::move(map)) {}

bool EpochIndexer::try_index_cached_epoch(VerifiedEpochPtr epoch, const MapCache& cache, feed::TimePoint now) {
  newest_epoch_ = std::move(epoch);
  const DeferredTermination deferred_termination;
  // An agent records its own failures, and needs no mark.
  const bool is_indexed = try_index_epoch(newest_epoch_, now, on_failure_ ? nullptr : &cache);
  if (marked_cache_ == nullptr) cache.clear_indexing_mark();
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
  const bool is_advanced = newest_epoch_ && try_index_epoch(newest_epoch_, now);
  if (is_current()) state_ = State::kFollowing;
  return is_advanced;
}

bool EpochIndexer::try_index_epoch(VerifiedEpochPtr epoch, feed::TimePoint now, const MapCache* cache) try {
  if (state_ != State::kFollowing) epoch = remove_delta(epoch);
  const bool was_tried = trials_.run_trial(map_, *epoch);
  if (!was_tried && cache != nullptr && !cache->try_mark_indexing()) {
    marked_cache_ = cache;
    return false;
  }
  run_indexing([&] { map_ = advance_map(map_, epoch); }, kCpuLimit, on_failure_);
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
