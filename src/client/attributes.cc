#include "clustermap/attributes.h"

#include <algorithm>

#include "client/index/attribute_records.h"
#include "client/index/map_records.h"
#include "map/attributes.h"
#include "map/keys.h"

namespace clustermap::client {
namespace {

const fb::Daemon* find_daemon_record(const ClusterMap& cluster_map, DaemonId daemon_id) {
  return find_table<fb::Daemon>(cluster_map.get_state(), map::make_daemon_key(daemon_id));
}

// False if the delta between the maps shows that the daemon inherits the same records in both.
bool may_change_attributes(const ClusterMap& previous_map, const ClusterMap& cluster_map, DaemonId daemon_id) {
  if (!is_successor(previous_map, cluster_map)) return true;
  const std::string daemon_key = map::make_daemon_key(daemon_id);
  for (const Delta::Write& write : cluster_map.get_state().delta->get_writes()) {
    if (write.key == daemon_key || write.key.starts_with(map::kAttributePrefix)) return true;
  }
  return false;
}

EffectiveAttribute convert_effective_attribute(const fb::Attribute* record) {
  return {{record->key()->str(), std::string(map::to_view(record->value())), record->version()},
          record->scope()->str()};
}

std::optional<EffectiveAttribute> convert_optional_attribute(const fb::Attribute* record) {
  return record == nullptr ? std::nullopt : std::optional(convert_effective_attribute(record));
}

}  // namespace

const fb::Attribute* find_effective_record(const ClusterMap& cluster_map, DaemonId daemon_id, std::string_view key) {
  const fb::Daemon* daemon = find_daemon_record(cluster_map, daemon_id);
  if (daemon == nullptr) return nullptr;
  const auto record_key = map::find_effective_attribute_key(cluster_map.get_state().contents.records, *daemon, key);
  return record_key ? find_table<fb::Attribute>(cluster_map.get_state(), *record_key) : nullptr;
}

std::vector<const fb::Attribute*> list_effective_records(const ClusterMap& cluster_map, DaemonId daemon_id) {
  const fb::Daemon* daemon = find_daemon_record(cluster_map, daemon_id);
  if (daemon == nullptr) return {};
  const RecordSet& records = cluster_map.get_state().contents.records;
  std::vector<const fb::Attribute*> attributes;
  for (const auto& [key, record_key] : map::list_effective_attribute_keys(records, *daemon)) {
    if (const auto* record = map::find_decoded<fb::Attribute>(records, record_key)) attributes.push_back(record);
  }
  return attributes;
}

std::vector<AttributeRecordChange> list_effective_record_changes(const ClusterMap& previous_map,
                                                                 const ClusterMap& cluster_map, DaemonId daemon_id) {
  require_section(cluster_map.get_state(), Section::kTopology);
  if (!may_change_attributes(previous_map, cluster_map, daemon_id)) return {};
  std::map<std::string_view, AttributeRecordChange> changes_by_key;
  for (const fb::Attribute* record : list_effective_records(previous_map, daemon_id))
    changes_by_key[map::to_view(record->key())].previous_record = record;
  for (const fb::Attribute* record : list_effective_records(cluster_map, daemon_id))
    changes_by_key[map::to_view(record->key())].record = record;
  std::vector<AttributeRecordChange> changes;
  for (const auto& [key, change] : changes_by_key) {
    if (change.previous_record == nullptr || change.record == nullptr ||
        map::to_view(change.previous_record->value()) != map::to_view(change.record->value()))
      changes.push_back(change);
  }
  return changes;
}

}  // namespace clustermap::client

namespace clustermap::inline v1 {

std::optional<EffectiveAttribute> find_effective_attribute(const ClusterMap& map, DaemonId daemon_id,
                                                           std::string_view key) {
  return client::convert_optional_attribute(client::find_effective_record(map, daemon_id, key));
}

std::vector<EffectiveAttribute> list_effective_attributes(const ClusterMap& map, DaemonId daemon_id) {
  std::vector<EffectiveAttribute> attributes;
  std::ranges::transform(client::list_effective_records(map, daemon_id), std::back_inserter(attributes),
                         client::convert_effective_attribute);
  return attributes;
}

std::vector<AttributeChange> list_attribute_changes(const ClusterMap& previous_map, const ClusterMap& map,
                                                    DaemonId daemon_id) {
  std::vector<AttributeChange> changes;
  for (const auto& [previous_record, record] : client::list_effective_record_changes(previous_map, map, daemon_id)) {
    changes.push_back({(record != nullptr ? record : previous_record)->key()->str(),
                       client::convert_optional_attribute(previous_record),
                       client::convert_optional_attribute(record)});
  }
  return changes;
}

}  // namespace clustermap::inline v1
