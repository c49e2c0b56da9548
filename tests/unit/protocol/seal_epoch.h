#pragma once

#include <utility>

#include "protocol/epoch_codec.h"

namespace clustermap::test {

// Advances `state` by the writes of `delta`, and sets the other fields of `delta`.
inline void seal_epoch(EpochState& state, pb::EpochDelta& delta) {
  apply_writes(state.records, delta.writes());
  state.digests = get_published_digests(state.records);
  state.parent_hash = std::exchange(state.hash, compute_epoch_hash(++state.epoch, state.digests));
  delta.set_epoch(state.epoch);
  delta.set_hash(state.hash);
  delta.set_parent_hash(state.parent_hash);
}

}  // namespace clustermap::test
