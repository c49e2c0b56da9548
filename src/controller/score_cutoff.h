#pragma once

#include <limits>

#include "map/block_filter.h"
#include "map/placement.h"

// Placement version 2 takes the draws in the order of their scores until the PG is full. The *cutoff* of a PG is at
// least the score of the last one, so a daemon without a lower draw has no effect on it. Whoever keeps the cutoff
// excludes a changed daemon with one multiplication, where map::PlacementFilter must first find witnesses.
namespace clustermap::controller {

inline constexpr float kNoCutoff = std::numeric_limits<float>::infinity();

uint64_t compute_seed(const fb::Pool& pool, uint32_t pg);

// Returns kNoCutoff if the PG uses version 1, or has drawn a daemon that no early draw names. A daemon that has the
// same index in `override_ids` was not drawn, so a PG that its override fills has the least cutoff. The rule forbids
// all later draws of a PG that lacks a daemon, so its cutoff holds while no daemon appears in another location.
float compute_cutoff(const map::BlockTopologyView& topology, const fb::Pool& pool, const map::Placement& placement,
                     std::span<const uint32_t> override_ids);

// If false, no change of `daemons` has affected the PG, unless it used one of them or its override names one.
// `daemons` have their new weights, and none exceeds `max_weight`. `seed` is from compute_seed(). It is inline because
// each change of a weight calls it for every PG.
inline bool may_precede_cutoff(std::span<const map::BlockSubset> daemons, double max_weight, uint64_t seed,
                               uint32_t shard_count, float cutoff) {
  using map::DrawSequence;
  const int64_t max_time_bound = map::compute_sequence_bound(cutoff, max_weight, shard_count);
  const int64_t end_time = DrawSequence::get_end_time(shard_count);
  for (const map::BlockSubset& subset : daemons) {
    if (DrawSequence::compute_first_time_bound(seed, subset.hash) >= max_time_bound) continue;
    const int64_t time_bound = map::compute_sequence_bound(cutoff, subset.max_weight, shard_count);
    if (time_bound == end_time) return true;
    for (DrawSequence sequence(seed, subset.hash, shard_count); sequence.get_next_time() < time_bound;) {
      if ((subset.id_mask >> sequence.take_draw().offset & 1) != 0) return true;
    }
  }
  return false;
}

}  // namespace clustermap::controller
