#include "replica/seal_schedule.h"

#include <algorithm>

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;
using paxos::Duration;

constexpr Duration kMinInterval = 2ms;
constexpr Duration kLoadedInterval = 10ms;
// Unused time up to this much carries over, so that a few commands that arrive together need not wait.
constexpr Duration kMaxCredit = 8ms;
constexpr Duration kMaxRequestedInterval = 25ms;
// An epoch costs every process of every member a wakeup, and each replica a copy of the changed tree nodes. The
// interval therefore grows to kLoadedInterval above 1,000 commands per second, and up to kMaxOverloadFactor times
// further above 5,000.
constexpr Duration kLoadedIntervalPerCommand = 1ms;
constexpr Duration kOverloadedIntervalPerCommand = 200us;
constexpr int kMaxOverloadFactor = 5;

}  // namespace

void SealSchedule::record_seal(Duration now, int64_t command_count, Duration requested_interval) {
  const bool is_fixed = fixed_interval_ > Duration::zero();
  const Duration loaded_interval = is_fixed ? fixed_interval_ : kLoadedInterval;
  const Duration overloaded_interval =
      std::min(command_count * kOverloadedIntervalPerCommand, kMaxOverloadFactor * loaded_interval);
  if (is_fixed) {
    next_seal_time_ = now + std::max(fixed_interval_, overloaded_interval);
    return;
  }
  const Duration interval =
      std::max(std::clamp(command_count * kLoadedIntervalPerCommand, kMinInterval, kLoadedInterval),
               std::min(requested_interval, kMaxRequestedInterval));
  next_seal_time_ = std::clamp(next_seal_time_, now - kMaxCredit, now) + std::max(interval, overloaded_interval);
}

}  // namespace clustermap::replica
