#include "map/access.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords& records, std::string_view key, const fb::Client& client,
                    const fb::Client* previous) {
  REQUIRE(map::is_valid_name(to_view(client.name())) &&
          key.substr(map::kClientPrefix.size()) == to_view(client.name()));
  REQUIRE(client.public_keys()->size() > 0 && client.public_keys()->size() % map::kPublicKeySize == 0);
  if (client.grants() == nullptr) return {};
  PoolId previous_pool_id = 0;
  for (const fb::Grant* grant : *client.grants()) {
    REQUIRE(grant->pool_id() > previous_pool_id);
    REQUIRE(grant->access() > 0 && grant->access() <= (map::kReadAccess | map::kWriteAccess));
    previous_pool_id = grant->pool_id();
  }
  for (const PoolId pool_id : subtract_grants(client, previous)) {
    REQUIRE(records.find_record(map::make_pool_key(pool_id)));
  }
  return {};
}

void append_index_keys(std::vector<std::string>& keys, const fb::Client& client, const fb::Client* other) {
  for (const PoolId pool_id : subtract_grants(client, other)) {
    keys.push_back(make_grant_index_prefix(pool_id).append(to_view(client.name())));
  }
#ifdef CLUSTERMAP_NEXT
  keys.push_back(concatenate_text(kNextIndexPrefix, to_view(client.name())));
#endif
}

Status list_clients(const Query& query) {
  const std::string_view name_prefix = query.parameters.get_text("prefix");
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
