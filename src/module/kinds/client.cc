#include "map/access.h"
#include "map/pool_cleanup.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

// The clients with an instance on a host. The client's name follows the prefix.
std::string make_client_host_index_prefix(std::string_view host) {
  return concatenate_text(kAddedIndexPrefix, "host-client/", host, "/");
}

// Returns each host of an assigned instance once. `client` may be null.
std::vector<std::string_view> list_hosts(const fb::Client* client) {
  std::vector<std::string_view> hosts;
  if (client == nullptr || !client->is_assigned() || client->locations() == nullptr) return hosts;
  for (const fb::InstanceLocation* location : *client->locations()) {
    if (!map::admits_instance(*client, to_view(location->instance_id()))) continue;
    if (std::ranges::count(hosts, to_view(location->host())) == 0) hosts.push_back(to_view(location->host()));
  }
  return hosts;
}

Status check_record(const HostRecords& records, std::string_view key, const fb::Client& client,
                    const fb::Client* previous) {
  REQUIRE(map::is_valid_name(to_view(client.name())) &&
          key.substr(map::kClientPrefix.size()) == to_view(client.name()));
  REQUIRE(client.public_keys()->size() > 0 && client.public_keys()->size() % map::kPublicKeySize == 0);
  for (size_t index = 0; index < flatbuffers::VectorLength(client.locations()); ++index) {
    REQUIRE(map::is_valid_name(to_view(client.locations()->Get(index)->host())));
  }
  if (client.grants() == nullptr) return {};
  PoolId previous_pool_id = 0;
  for (const fb::Grant* grant : *client.grants()) {
    REQUIRE(grant->pool_id() > previous_pool_id);
    REQUIRE(grant->access() > 0 && grant->access() <= (map::kReadAccess | map::kWriteAccess));
    previous_pool_id = grant->pool_id();
  }
  for (const PoolId pool_id : subtract_grants(client, previous)) {
    REQUIRE(records.find_record(map::make_pool_key(pool_id)) ||
            records.find_record(map::make_pool_cleanup_key(pool_id)));
  }
  return {};
}

void append_index_keys(std::vector<std::string>& keys, const fb::Client& client, const fb::Client* other) {
  for (const PoolId pool_id : subtract_grants(client, other)) {
    keys.push_back(make_grant_index_prefix(pool_id).append(to_view(client.name())));
  }
  const std::vector<std::string_view> other_hosts = list_hosts(other);
  for (const std::string_view host : list_hosts(&client)) {
    if (std::ranges::count(other_hosts, host) == 0)
      keys.push_back(make_client_host_index_prefix(host).append(to_view(client.name())));
  }
#ifdef CLUSTERMAP_NEXT
  keys.push_back(concatenate_text(kNextIndexPrefix, to_view(client.name())));
#endif
}

Status list_clients(const Query& query) {
  const std::string_view name_prefix = query.parameters.get_text("prefix");
  if (const JsonValue* host = query.parameters.find_member("host")) {
    if (query.parameters.has_member("pool"))
      return make_error(kInvalidParameter, "host", "host and pool exclude each other");
    return list_records(query, make_client_host_index_prefix(host->text).append(name_prefix));
  }
  if (!query.parameters.has_member("pool")) return list_records(query, map::make_client_key(name_prefix));
  const auto pool = get_pool(query.records, query.parameters.get_text("pool"), "pool");
  RETURN_IF_ERROR(pool);
  return list_records(query, make_grant_index_prefix((*pool)->id()).append(name_prefix));
}

Status read_client(const Query& query) {
  return read_record(query, map::make_client_key(query.parameters.get_text("name")), "client", "name");
}

constexpr Field kClientParameters[] = {
    kLimit,
    kCursor,
    {"pool", kName, "Only clients with a grant on this pool", kOptional},
    {"host", kName, "Only clients with an instance that is assigned to this host, instead of `pool`", kOptional},
    {"prefix", kName, "Only names with this prefix", kOptional},
};
constexpr Field kClientNameParameters[] = {{"name", kName, "The client name"}};
constexpr Route kClientRoutes[] = {
    {"/v1/clients", "List clients", kClientParameters, list_clients},
    {"/v1/clients/", "Show a client", kClientNameParameters, read_client},
};
constexpr RecordRules<fb::Client> kClientRules{.prefix = map::kClientPrefix,
                                               .check_record = check_record,
                                               .append_index_keys = append_index_keys,
                                               .routes = kClientRoutes};

}  // namespace

const RecordKind kClientKind = make_record_kind<fb::Client, kClientRules>();

}  // namespace clustermap::module
