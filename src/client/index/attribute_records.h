#pragma once

#include <vector>

#include "clustermap/cluster_map.h"
#include "map/record_codec.h"

// As ClusterMap::find_attribute and list_attributes, without a copy. The records live as long as `cluster_map`.
namespace clustermap::client {

const fb::Attribute* find_attribute_record(const ClusterMap& cluster_map, std::string_view scope, std::string_view key);
std::vector<const fb::Attribute*> list_attribute_records(const ClusterMap& cluster_map, std::string_view scope);

}  // namespace clustermap::client
