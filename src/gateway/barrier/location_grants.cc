#include "gateway/barrier/location_grants.h"

#include "map/access.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {

std::vector<PoolId> list_granted_pools(std::optional<std::string_view> value) {
  if (!value) return {};
  const auto* client = map::decode_record<fb::Client>(*value);
  if (client == nullptr) return {kAnyPool};
  return map::list_client_pools(*client);
}

std::set<std::string> LocationGrants::list_scopes(Value value) {
  if (!value) return {};
  const auto* client = map::decode_record<fb::Client>(*value);
  if (client == nullptr) return {std::string(kAnyHost)};
  std::set<std::string> scopes;
  bool is_located = client->is_assigned();
  for (size_t index = 0; index < flatbuffers::VectorLength(client->instance_ids()); ++index) {
    const auto* location = map::find_instance_location(*client, map::to_view(client->instance_ids()->Get(index)));
    is_located &= location != nullptr;
    if (location == nullptr) continue;
    scopes.insert("host:" + location->host()->str());
    if (location->site() != nullptr) scopes.insert("site:" + location->site()->str());
  }
  if (!is_located && map::has_write_access(*client)) scopes.emplace(kAnyHost);
  return scopes;
}

void LocationGrants::record_write(Value previous_value, Value value) {
  if (!client_counts_) return;
  count_grants(previous_value, -1);
  count_grants(value, 1);
}

void LocationGrants::count_grants(Value value, int change) {
  const std::set<std::string> scopes = list_scopes(value);
  if (scopes.empty()) return;
  for (const PoolId pool_id : list_granted_pools(value)) {
    for (const std::string& scope : scopes) {
      const auto entry = client_counts_->try_emplace({scope, pool_id}).first;
      entry->second += change;
      if (entry->second == 0) client_counts_->erase(entry);
    }
  }
}

const LocationGrants::ClientCounts& LocationGrants::get_client_counts(const RecordSet& records) {
  if (!client_counts_) {
    client_counts_.emplace();
    records.scan_records(map::kClientPrefix, {}, [this](std::string_view, std::string_view value) {
      count_grants(value, 1);
      return true;
    });
  }
  return *client_counts_;
}

}  // namespace clustermap::gateway
