#include "gateway/barrier/location_grants.h"

#include "map/access.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {

std::set<std::string> LocationGrants::list_scopes(Value value) {
  std::set<std::string> scopes;
  const auto* client = value ? map::decode_record<fb::Client>(*value) : nullptr;
  if (client == nullptr || !client->is_assigned() || client->locations() == nullptr) return scopes;
  for (const fb::InstanceLocation* location : *client->locations()) {
    if (!map::admits_instance(*client, map::to_view(location->instance_id()))) continue;
    scopes.insert("host:" + location->host()->str());
    if (location->site() != nullptr) scopes.insert("site:" + location->site()->str());
  }
  return scopes;
}

void LocationGrants::record_write(Value previous_value, Value value) {
  if (!client_counts_) return;
  count_grants(previous_value, -1);
  count_grants(value, 1);
}

void LocationGrants::count_grants(Value value, int change) {
  const std::set<std::string> scopes = list_scopes(value);
  const auto* client = scopes.empty() ? nullptr : map::decode_record<fb::Client>(*value);
  if (client == nullptr) return;
  for (const PoolId pool_id : map::list_client_pools(*client)) {
    for (const std::string& scope : scopes) {
      const auto entry = client_counts_->try_emplace({scope, pool_id}).first;
      entry->second += change;
      if (entry->second == 0) client_counts_->erase(entry);
    }
  }
}

std::set<PoolId> LocationGrants::list_pools(const RecordSet& records, const std::string& scope) {
  if (!client_counts_) {
    client_counts_.emplace();
    records.scan_records(map::kClientPrefix, {}, [this](std::string_view, std::string_view value) {
      count_grants(value, 1);
      return true;
    });
  }
  std::set<PoolId> ids;
  for (auto entry = client_counts_->lower_bound({scope, 0});
       entry != client_counts_->end() && entry->first.first == scope; ++entry) {
    ids.insert(entry->first.second);
  }
  return ids;
}

}  // namespace clustermap::gateway
