#pragma once

#include <map>
#include <memory>

#include "map/access.h"
#include "map/placement_topology.h"
#include "protocol/delta.h"
#include "records/epoch_state.h"

// The indexes that a ClusterMap needs. They are stored with the sections that they are derived from, so the readers of
// a shared store compute nothing for an epoch. A change of their layout needs a new layout version of the store.
namespace clustermap::client {

// What a writer keeps in private memory, to update the indexes from a delta. Immutable; null in a reader.
struct IndexSources {
  std::shared_ptr<const std::map<std::string, map::Topology, std::less<>>> topologies;  // By device class.
  std::shared_ptr<const map::PrefixLengthIndex> prefix_lengths;
};

// Scans the pools, the daemons and the blocklist.
IndexSources build_indexes(EpochState& state);
// `delta` leads from `previous`, which has indexes, to `state`.
IndexSources update_indexes(EpochState& state, const Delta& delta, const RecordSet& previous, IndexSources sources);

std::optional<std::string_view> find_pool_key(const RecordSet& records, std::string_view pool_name);
// Some pool must have `device_class`.
const map::TopologyView& get_topology(const RecordSet& records, std::string_view device_class);
const map::PrefixLengthIndex& get_prefix_lengths(const RecordSet& records);

}  // namespace clustermap::client
