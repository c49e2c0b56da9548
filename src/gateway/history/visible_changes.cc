#include "gateway/history/visible_changes.h"

#include "map/keys.h"
#include "map/record_codec.h"
#include "map/record_json.h"
#include "protocol/epoch_codec.h"

namespace clustermap::gateway {
namespace {

// Returns the unwritten fences and namespaces of the clients that `delta` writes.
std::set<std::string> list_dependent_keys(const ChangeFilter& filter, const pb::EpochDelta& delta,
                                          const RecordReader& records) {
  std::set<std::string> keys;
  for (const pb::Write& write : delta.writes()) {
    if (!write.key().starts_with(map::kClientPrefix) || !filter.matches_key(write.key())) continue;
    const std::string prefix = map::make_instance_blocklist_key(write.key().substr(map::kClientPrefix.size()), "");
    records.scan_records(prefix, {}, [&keys](std::string_view key, std::string_view) {
      keys.emplace(key);
      return true;
    });
    // The epoch has written each namespace that only the previous record of the client has.
    const auto* client = write.has_value() ? map::decode_record<fb::Client>(write.value()) : nullptr;
    if (client == nullptr || client->namespaces() == nullptr) continue;
    for (const fb::NamespaceGrant* grant : *client->namespaces())
      keys.insert(map::make_namespace_key(grant->pool_id(), map::to_view(grant->name())));
  }
  for (const pb::Write& write : delta.writes()) keys.erase(write.key());
  return keys;
}

}  // namespace

std::vector<VisibleChange> collect_visible_changes(const ChangeFilter& filter, const pb::EpochDelta& delta,
                                                   PastRecords& records) {
  const auto is_selected = [&filter](std::string_view key) {
    const map::ItemType* type = map::find_item_type(key);
    return filter.matches_kind(type == nullptr ? "" : type->kind) && filter.matches_key(key);
  };
  std::vector<VisibleChange> changes;
  for (const pb::Write& write : delta.writes()) {
    if (!is_selected(write.key())) continue;
    changes.push_back({.key = write.key(),
                       .value = std::optional<std::string>(get_written_value(write)),
                       .has_previous_value = records.get_rewound_values().contains(write.key())});
  }
  const size_t written_count = changes.size();
  if (filter.needs_past_clients()) {
    for (const std::string& key : list_dependent_keys(filter, delta, records)) {
      if (is_selected(key))
        changes.push_back(
            {.key = key, .value = std::optional<std::string>(records.find_record(key)), .has_previous_value = true});
    }
  }
  for (VisibleChange& change : changes) {
    if (change.has_previous_value)
      change.previous_value = filter.filter_value(records, change.key, records.find_record(change.key));
  }
  records.apply_delta(delta);
  std::vector<VisibleChange> visible_changes;
  for (size_t index = 0; index < changes.size(); ++index) {
    VisibleChange& change = changes[index];
    change.value = filter.filter_value(records, change.key, change.value);
    const bool is_visible = index < written_count
                                ? change.value || change.previous_value || !filter.needs_values(change.key)
                                : change.value != change.previous_value;
    if (is_visible) visible_changes.push_back(std::move(change));
  }
  return visible_changes;
}

}  // namespace clustermap::gateway
