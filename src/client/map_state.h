#pragma once

#include <map>

#include "client/session_epochs.h"
#include "clustermap/cluster_map.h"
#include "map/access.h"
#include "map/placement_topology.h"

namespace clustermap {

// An epoch and the indexes that are derived from it.
struct ClusterMap::State {
  client::VerifiedEpochPtr epoch;
  RecordSet pool_keys{};                                           // By pool name.
  std::map<std::string, map::Topology, std::less<>> topologies{};  // By device class, for every pool.
  map::PrefixLengthIndex prefix_lengths{};
};

namespace client {

// Takes time in proportion to the delta of `epoch` if that follows `previous`. Scans the daemons after a gap, and
// when a pool uses a new device class.
ClusterMap advance_map(const ClusterMap& previous, VerifiedEpochPtr epoch);

// Whether `epoch` has a delta that starts at `previous`.
bool is_successor(const ClusterMap& previous, const VerifiedEpoch& epoch);

template <typename T>
T get_value_or_throw(Result<T> result) {
  if (!result) throw ClientError(get_name(result.error().code), result.error().message);
  return *std::move(result);
}

}  // namespace client
}  // namespace clustermap
