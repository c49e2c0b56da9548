#include "client/index/map_state.h"

namespace clustermap::client {
namespace {

// The delta of a trial has only writes.
EpochNumber get_base_epoch(const Delta& delta, EpochNumber epoch) {
  return delta.is_range() ? delta.get_base_epoch() : EpochNumber(epoch - 1);
}

}  // namespace

ClusterMap advance_map(const ClusterMap& previous, const VerifiedEpochPtr& epoch, const RecordFilter& is_skipped) {
  const auto state = std::make_shared<ClusterMap::State>(epoch->state);
  if (epoch->delta) state->delta = {epoch, &*epoch->delta};
  ClusterMap map(state);
  const RecordSet& previous_records = previous.get_state().contents.records;
  const IndexSources& sources = previous.get_state().index_sources;
  const IndexInput input{epoch->state.records, epoch->state.sections, is_skipped};
  RecordSet& output = state->contents.records;
  state->index_sources =
      updates_indexes(previous, *epoch)
          ? update_indexes(output, input, *state->delta, {previous_records, previous_records, sources})
          : build_indexes(output, input);
  return map;
}

bool updates_indexes(const ClusterMap& previous, const VerifiedEpoch& epoch) {
  const ClusterMap::State& state = previous.get_state();
  return state.index_sources && epoch.delta &&
         state.contents.epoch == get_base_epoch(*epoch.delta, epoch.state.epoch) &&
         state.contents.sections == epoch.state.sections;
}

ClusterMap make_map(EpochState contents, std::optional<Delta> delta) {
  return ClusterMap(std::make_shared<ClusterMap::State>(std::move(contents),
                                                        delta ? std::make_shared<Delta>(*std::move(delta)) : nullptr));
}

bool is_successor(const ClusterMap& previous, const ClusterMap& map) {
  return map.get_state().delta && previous.get_epoch() == get_base_epoch(*map.get_state().delta, map.get_epoch()) &&
         previous.get_state().contents.sections == map.get_state().contents.sections;
}

}  // namespace clustermap::client
