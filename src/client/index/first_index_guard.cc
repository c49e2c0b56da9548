#include "client/index/first_index_guard.h"

#include "client/index/crash_guard.h"

namespace clustermap::client {
namespace {

// The event loop waits for a trial, so the next one is delayed by this multiple of its duration.
constexpr int kTrialDelayFactor = 4;
// The mark may be due to a mere SIGKILL, and fork() may always lack resources, as under strict overcommit.
constexpr int kMaxInconclusiveTrialCount = 3;

}  // namespace

void FirstIndexGuard::run_indexing(EpochNumber epoch, const std::function<void()>& index_epoch) {
  if (has_indexed_) return index_epoch();
  if (needs_trial_) require_trial(epoch, index_epoch);
  cache_.store_first_index_mark(true);
  try {
    index_epoch();
  } catch (const std::exception&) {
    cache_.store_first_index_mark(false);
    throw;
  }
  has_indexed_ = true;
  cache_.store_first_index_mark(false);
}

void FirstIndexGuard::require_trial(EpochNumber epoch, const std::function<void()>& index_epoch) {
  const auto start_time = std::chrono::steady_clock::now();
  if (trial_error_ && (epoch == crashing_epoch_ || start_time < next_trial_time_)) std::rethrow_exception(trial_error_);
  // A seccomp filter that answers fork() by ending the process must not do so after the map's repair.
  cache_.store_first_index_mark(false);
  const Status status = run_trial(index_epoch, /*passes_without_fork=*/true);
  if (status) return;
  const bool has_crashed = status.error().code == ErrorCode::kIndexFailed;
  // A process that has seen a trial crash never omits one.
  if (!has_crashed && crashing_epoch_ == 0 && ++inconclusive_trial_count_ >= kMaxInconclusiveTrialCount) return;
  cache_.store_first_index_mark(true);
  const auto now = std::chrono::steady_clock::now();
  next_trial_time_ = now + kTrialDelayFactor * (now - start_time);
  if (has_crashed) {
    crashing_epoch_ = epoch;
    trial_error_ = std::make_exception_ptr(std::runtime_error(status.error().message));
  } else {
    trial_error_ = std::make_exception_ptr(std::system_error(EAGAIN, std::generic_category(), status.error().message));
  }
  std::rethrow_exception(trial_error_);
}

}  // namespace clustermap::client
