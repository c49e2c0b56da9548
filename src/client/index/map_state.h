#pragma once

#include "client/index/map_indexes.h"
#include "client/transport/session_epochs.h"
#include "clustermap/cluster_map.h"

namespace clustermap {

// An epoch whose records have the indexes of client/index/map_indexes.h.
struct ClusterMap::State {
  EpochState contents{};
  std::shared_ptr<const Delta> delta{};  // Null unless the map was made from the delta of its epoch.
  client::IndexSources index_sources{};
};

namespace client {

// Inclusive. By default it is empty.
struct EpochRange {
  EpochNumber first = 1;
  EpochNumber last = 0;
};

// Takes time in proportion to the delta of `epoch` if that follows `previous`. Scans the daemons after a gap, after
// a map from a store, and when a pool uses a new device class. `is_skipped` is that of IndexInput.
ClusterMap advance_map(const ClusterMap& previous, const VerifiedEpochPtr& epoch, const RecordFilter& is_skipped = {});

// Whether advance_map() reads only the delta of `epoch`, instead of building the indexes anew.
bool updates_indexes(const ClusterMap& previous, const VerifiedEpoch& epoch);

// `contents` must have its indexes, as an epoch from an agent's store does. `delta` is the one that led to it.
ClusterMap make_map(EpochState contents, std::optional<Delta> delta = std::nullopt);

// Whether `map` has a delta that starts at `previous`.
bool is_successor(const ClusterMap& previous, const ClusterMap& map);

template <typename T>
T get_value_or_throw(Result<T> result) {
  if (!result) throw ClientError(get_name(result.error().code), result.error().message);
  return *std::move(result);
}

}  // namespace client
}  // namespace clustermap
