#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "clustermap/cluster_map.h"

// The attributes that a daemon inherits. For each key, the first of these scopes that has it wins: the daemon, its
// host, its rack, its site, its device class, the cluster. A daemon that the map lacks has no attributes.
// Each function needs the topology section.
namespace clustermap::inline v1 {

struct EffectiveAttribute : Attribute {
  std::string scope;  // Where the value is set, such as "rack:r1".
};

// At least one of the two is set.
struct AttributeChange {
  std::string key;
  std::optional<EffectiveAttribute> previous_attribute;
  std::optional<EffectiveAttribute> attribute;
};

std::optional<EffectiveAttribute> find_effective_attribute(const ClusterMap& map, DaemonId daemon_id,
                                                           std::string_view key);
// In key order.
std::vector<EffectiveAttribute> list_effective_attributes(const ClusterMap& map, DaemonId daemon_id);
// Returns the keys whose effective value differs between the two maps, in key order, also because the daemon, its host
// or its rack has moved. Call it in `on_epoch` with the maps of the update: it is exact after a gap too, and the first
// update lists every attribute.
std::vector<AttributeChange> list_attribute_changes(const ClusterMap& previous_map, const ClusterMap& map,
                                                    DaemonId daemon_id);

}  // namespace clustermap::inline v1
