#pragma once

#include <vector>

#include "clustermap/cluster_map.h"
#include "map/record_codec.h"

// As the functions of ClusterMap and of clustermap/attributes.h, without a copy. The records live as long as their map.
namespace clustermap::client {

// Null is an absent attribute.
struct AttributeRecordChange {
  const fb::Attribute* previous_record = nullptr;
  const fb::Attribute* record = nullptr;
};

const fb::Attribute* find_attribute_record(const ClusterMap& cluster_map, std::string_view scope, std::string_view key);
std::vector<const fb::Attribute*> list_attribute_records(const ClusterMap& cluster_map, std::string_view scope);

const fb::Attribute* find_effective_record(const ClusterMap& cluster_map, DaemonId daemon_id, std::string_view key);
std::vector<const fb::Attribute*> list_effective_records(const ClusterMap& cluster_map, DaemonId daemon_id);
std::vector<AttributeRecordChange> list_effective_record_changes(const ClusterMap& previous_map,
                                                                 const ClusterMap& cluster_map, DaemonId daemon_id);

}  // namespace clustermap::client
