#include "gateway/barrier/location_grants.h"

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

// Hosts come and go, so their departures are not kept forever.
constexpr size_t kMaxDepartureCount = 1 << 17;

}  // namespace

std::set<std::string> LocationGrants::list_scopes(Value value) {
  std::set<std::string> scopes;
  const auto* client = value ? map::decode_record<fb::Client>(*value) : nullptr;
  if (client == nullptr || client->locations() == nullptr) return scopes;
  for (const fb::InstanceLocation* location : *client->locations()) {
    scopes.insert("host:" + location->host()->str());
    if (location->site() != nullptr) scopes.insert("site:" + location->site()->str());
  }
  return scopes;
}

void LocationGrants::record_write(Value previous_value, Value value, EpochNumber epoch) {
  if (const std::set<std::string> previous_scopes = list_scopes(previous_value); !previous_scopes.empty()) {
    const std::set<std::string> scopes = list_scopes(value);
    for (const std::string& scope : previous_scopes) {
      if (!scopes.contains(scope)) departure_epochs_[scope] = epoch;
    }
  }
  if (departure_epochs_.size() > kMaxDepartureCount) {
    departure_epochs_.clear();
    snapshot_epoch_ = epoch;
  }
  if (!client_counts_) return;
  count_grants(previous_value, -1);
  count_grants(value, 1);
}

void LocationGrants::count_grants(Value value, int change) {
  const std::set<std::string> scopes = list_scopes(value);
  const auto* client = scopes.empty() ? nullptr : map::decode_record<fb::Client>(*value);
  if (client == nullptr || client->grants() == nullptr) return;
  for (const std::string& scope : scopes) {
    for (const fb::Grant* grant : *client->grants()) {
      const auto entry = client_counts_->try_emplace({scope, PoolId{grant->pool_id()}}).first;
      entry->second += change;
      if (entry->second == 0) client_counts_->erase(entry);
    }
  }
}

std::optional<std::set<PoolId>> LocationGrants::find_pools(const RecordSet& records,
                                                           std::span<const std::string> scopes, EpochNumber epoch) {
  if (epoch <= snapshot_epoch_) return std::nullopt;
  if (!client_counts_) {
    client_counts_.emplace();
    records.scan_records(map::kClientPrefix, {}, [this](std::string_view, std::string_view value) {
      count_grants(value, 1);
      return true;
    });
  }
  std::set<PoolId> ids;
  for (const std::string& scope : scopes) {
    const auto departure = departure_epochs_.find(scope);
    auto entry = client_counts_->lower_bound({scope, 0});
    const auto has_scope = [&] { return entry != client_counts_->end() && entry->first.first == scope; };
    if (!has_scope() || (departure != departure_epochs_.end() && departure->second >= epoch)) return std::nullopt;
    for (; has_scope(); ++entry) ids.insert(entry->first.second);
  }
  return ids;
}

}  // namespace clustermap::gateway
