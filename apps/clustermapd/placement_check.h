#pragma once

#include <chrono>
#include <vector>

#include "base/ids.h"
#include "protocol/epoch_codec.h"

// Places a sample of the PGs that a command may move, on the real daemons, to see whether that returns.
namespace clustermap::server {

struct SampledPg {
  PoolId pool_id;
  uint32_t pg;
};

// About 60 PGs of 3 replicas on 4,000 daemons.
inline constexpr size_t kPlacementBudget = 1'000'000;

// A token bucket of the calling thread's CPU time. The weights can make a placement hundreds of times as expensive as
// usual, no fuel counts it, and every later command waits for it.
class PlacementTimeLimiter {
 public:
  // Returns false if no placement may start now.
  bool refill_balance();
  // Returns the thread's CPU time from which no further placement may start.
  std::chrono::nanoseconds start_interval();
  void finish_interval();

 private:
  std::chrono::nanoseconds balance_{};
  std::chrono::nanoseconds cpu_deadline_{};
  std::chrono::steady_clock::time_point refill_time_;
};

// The PGs whose override or acting set `writes` change come first, then those of written pools, or of the first pools
// if a daemon has changed. `writes` lead from `previous` to `records`.
std::vector<SampledPg> sample_pgs(const Writes& writes, const RecordReader& previous, const RecordReader& records);

// Places `pgs` in order, while `budget` lasts. A PG costs about the product of its size and the daemons. `indexes` are
// those of `records`. No placement starts after the thread's CPU time has reached `cpu_deadline`.
void place_pgs(const std::vector<SampledPg>& pgs, const RecordReader& records, const RecordSet& indexes, size_t budget,
               std::chrono::nanoseconds cpu_deadline = std::chrono::nanoseconds::max());

}  // namespace clustermap::server
