#pragma once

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

// The PGs whose override or acting set `writes` change come first, then those of written pools, or of the first pools
// if a daemon has changed. `writes` lead from `previous` to `records`.
std::vector<SampledPg> sample_pgs(const Writes& writes, const RecordReader& previous, const RecordReader& records);

// Places `pgs` in order, while `budget` lasts. A PG costs about the product of its size and the daemons. `indexes` are
// those of `records`.
void place_pgs(const std::vector<SampledPg>& pgs, const RecordReader& records, const RecordSet& indexes, size_t budget);

}  // namespace clustermap::server
