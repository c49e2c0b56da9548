#include "client/map_state.h"

namespace clustermap::client {

ClusterMap advance_map(const ClusterMap& previous, const VerifiedEpochPtr& epoch) {
  const auto state = std::make_shared<ClusterMap::State>(epoch->state);
  if (epoch->delta) state->delta = {epoch, &*epoch->delta};
  ClusterMap map(state);
  const ClusterMap::State& previous_state = previous.get_state();
  state->index_sources = is_successor(previous, map)
                             ? update_indexes(state->contents, *state->delta, previous_state.contents.records,
                                              previous_state.index_sources)
                             : build_indexes(state->contents);
  return map;
}

ClusterMap make_map(EpochState contents, std::optional<Delta> delta) {
  return ClusterMap(std::make_shared<ClusterMap::State>(std::move(contents),
                                                        delta ? std::make_shared<Delta>(*std::move(delta)) : nullptr));
}

bool is_successor(const ClusterMap& previous, const ClusterMap& map) {
  return map.get_state().delta && previous.get_epoch() + 1 == map.get_epoch();
}

}  // namespace clustermap::client
