#include "map/access.h"
#include "map/namespaces.h"
#include "map/pool_cleanup.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"
#include "module/tenants.h"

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

// Each attachment of `client` that is not equal in `other`, which may be null, must be in its namespace's record
// exactly if `is_expected`.
Status check_namespace_copies(const HostRecords& records, const fb::Client& client, const fb::Client* other,
                              bool is_expected) {
  if (client.namespaces() == nullptr) return {};
  for (const fb::NamespaceGrant* grant : *client.namespaces()) {
    const std::string_view name = to_view(grant->name());
    if (other != nullptr && map::has_same_terms(*grant, map::find_namespace_grant(*other, grant->pool_id(), name)))
      continue;
    const HostRecords::ReadScope scope(records);
    const auto* record = map::find_decoded<fb::Namespace>(records, map::make_namespace_key(grant->pool_id(), name));
    const fb::Attachment* copy = record == nullptr ? nullptr : map::find_attachment(*record, to_view(client.name()));
    REQUIRE(map::has_same_terms(*grant, copy) == is_expected);
  }
  return {};
}

Status check_namespaces(const HostRecords& records, const fb::Client& client, const fb::Client* previous) {
  REQUIRE(client.writer_index() == 0 || client.writer_index() < flatbuffers::VectorLength(client.instance_ids()));
  const auto get_position = [&client](size_t index) {
    const fb::NamespaceGrant& grant = *client.namespaces()->Get(index);
    return std::pair(grant.pool_id(), to_view(grant.name()));
  };
  for (size_t index = 1; index < flatbuffers::VectorLength(client.namespaces()); ++index)
    REQUIRE(get_position(index - 1) < get_position(index));
  if (previous != nullptr) RETURN_IF_ERROR(check_namespace_copies(records, *previous, &client, /*is_expected=*/false));
  return check_namespace_copies(records, client, previous, /*is_expected=*/true);
}

Status check_deletion(const HostRecords& records, const fb::Client& previous) {
  return check_namespace_copies(records, previous, nullptr, /*is_expected=*/false);
}

Status check_record(const HostRecords& records, std::string_view key, const fb::Client& client,
                    const fb::Client* previous) {
  REQUIRE(map::is_valid_name(to_view(client.name())) &&
          key.substr(map::kClientPrefix.size()) == to_view(client.name()));
  REQUIRE(client.public_keys()->size() > 0 && client.public_keys()->size() % map::kPublicKeySize == 0);
  for (size_t index = 0; index < flatbuffers::VectorLength(client.locations()); ++index) {
    REQUIRE(map::is_valid_name(to_view(client.locations()->Get(index)->host())));
  }
  for (size_t index = 0; index < flatbuffers::VectorLength(client.instance_keys()); ++index) {
    const fb::InstanceKey& binding = *client.instance_keys()->Get(index);
    REQUIRE(client.is_assigned() && map::admits_instance(client, to_view(binding.instance_id())));
    REQUIRE(binding.public_key()->size() == map::kPublicKeySize);
  }
  RETURN_IF_ERROR(check_namespaces(records, client, previous));
  PoolId previous_pool_id = 0;
  for (size_t index = 0; index < flatbuffers::VectorLength(client.grants()); ++index) {
    const fb::Grant* grant = client.grants()->Get(index);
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
  if (const std::string_view tenant = to_view(client.tenant()); !tenant.empty() && client.grants() != nullptr) {
    for (const fb::Grant* grant : *client.grants()) {
      keys.push_back(
          concatenate_text(make_tenant_grant_index_prefix(grant->pool_id()), tenant, "/", to_view(client.name())));
    }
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
    {"pool", kName, "Only clients with a grant on this pool or on one of its namespaces", kOptional},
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
                                               .check_deletion = check_deletion,
                                               .append_index_keys = append_index_keys,
                                               .routes = kClientRoutes};

}  // namespace

const RecordKind kClientKind = make_record_kind<fb::Client, kClientRules>();

}  // namespace clustermap::module
