#include "restore/counters.h"

#include <algorithm>
#include <utility>

namespace clustermap::restore {
namespace {

// Pool ids have 32 bits, so they follow the clock at a lower rate, from 2026-01-01 until they reach the limit in 2055.
constexpr int64_t kPoolIdOriginMs = 1'767'225'600'000;
constexpr int64_t kMsPerPoolId = 250;
constexpr int64_t kMaxClockPoolId = 0xE000'0000;
// An epoch that leads the clock by more than this is of a generation that started with a later clock.
constexpr int64_t kMaxEpochLeadMs = 100;

int64_t compute_clock_pool_id(int64_t time_ms) {
  return std::min((time_ms - kPoolIdOriginMs) / kMsPerPoolId, kMaxClockPoolId);
}

}  // namespace

Counters compute_first_counters(std::span<const CounterObservation> observations, int64_t now_ms) {
  uint64_t epoch = now_ms * kMaxEpochsPerMs;
  uint64_t command_index = now_ms * kMaxCommandsPerMs;
  int64_t pool_id = compute_clock_pool_id(now_ms);
  for (const auto& [counters, time_ms, min_elapsed_ms, is_source] : observations) {
    // This exceeds the clock only for counters that were ahead of it, and by no more than they were.
    const uint64_t elapsed_ms = std::max<int64_t>(now_ms - time_ms, min_elapsed_ms);
    // The epoch before the first has the source's hash, as its parent, so no subscriber may hold that number either.
    epoch = std::max<uint64_t>(epoch, counters.epoch + 1 + elapsed_ms * kMaxEpochsPerMs);
    command_index = std::max<uint64_t>(command_index, counters.command_index + elapsed_ms * kMaxCommandsPerMs);
    // While the clock bounds the source's pool ids, a margin would put them ahead of a restore from an older source.
    if (is_source && counters.pool_id <= compute_clock_pool_id(time_ms)) continue;
    const auto elapsed_id_count = static_cast<int64_t>(elapsed_ms) / kMsPerPoolId;
    pool_id = std::max(pool_id, counters.pool_id + kPoolIdMargin + elapsed_id_count);
  }
  // A cache and --min-epoch show only an epoch. A generation with a later clock derived its other counters from it too.
  if (const uint64_t epoch_time_ms = epoch / kMaxEpochsPerMs;
      std::cmp_greater(epoch_time_ms, now_ms + kMaxEpochLeadMs) && epoch_time_ms < kMaxClockTimeMs) {
    command_index = std::max(command_index, epoch_time_ms * kMaxCommandsPerMs);
    pool_id = std::max(pool_id, compute_clock_pool_id(static_cast<int64_t>(epoch_time_ms)) + kPoolIdMargin);
  }
  return {epoch, command_index, static_cast<PoolId>(std::min<int64_t>(pool_id, UINT32_MAX))};
}

}  // namespace clustermap::restore
