#include "map/access.h"
#include "map/namespaces.h"
#include "module/kinds/record_kind.h"
#include "module/map_limits.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

// Each attachment of `record` that is not equal in `other`, which may be null, must be in its client's record exactly
// if `is_expected`.
Status check_client_copies(const HostRecords& records, const fb::Namespace& record, const fb::Namespace* other,
                           bool is_expected) {
  for (const fb::Attachment* attachment : *record.attachments()) {
    const std::string_view client_name = to_view(attachment->client());
    if (other != nullptr && map::has_same_terms(*attachment, map::find_attachment(*other, client_name))) continue;
    const HostRecords::ReadScope scope(records);
    const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(client_name));
    const fb::NamespaceGrant* copy =
        client == nullptr ? nullptr : map::find_namespace_grant(*client, record.pool_id(), to_view(record.name()));
    REQUIRE(map::has_same_terms(*attachment, copy) == is_expected);
  }
  return {};
}

Status check_record(const HostRecords& records, std::string_view key, const fb::Namespace& record,
                    const fb::Namespace* previous) {
  REQUIRE(map::is_valid_name(to_view(record.name())));
  REQUIRE(key == map::make_namespace_key(record.pool_id(), to_view(record.name())));
  REQUIRE(record.attachments()->size() > 0 && record.attachments()->size() <= kMaxAttachmentCount);
  REQUIRE(previous != nullptr || is_feature_required(records, Feature::kNamespaces));
  std::string_view previous_client;
  size_t writer_count = 0;
  for (const fb::Attachment* attachment : *record.attachments()) {
    REQUIRE(to_view(attachment->client()) > previous_client);
    REQUIRE(attachment->access() > 0 && attachment->access() <= (map::kReadAccess | map::kWriteAccess));
    previous_client = to_view(attachment->client());
    if ((attachment->access() & map::kWriteAccess) != 0) ++writer_count;
  }
  REQUIRE(writer_count <= 1 || !map::is_exclusive(record));
  if (previous != nullptr) RETURN_IF_ERROR(check_client_copies(records, *previous, &record, /*is_expected=*/false));
  return check_client_copies(records, record, previous, /*is_expected=*/true);
}

Status check_deletion(const HostRecords& records, const fb::Namespace& previous) {
  return check_client_copies(records, previous, nullptr, /*is_expected=*/false);
}

// `pool` is null for all pools.
std::map<std::string, std::string> select_client_namespaces(const Query& query, const fb::Pool* pool) {
  std::map<std::string, std::string> keys_by_position;
  const auto* client =
      map::find_decoded<fb::Client>(query.records, map::make_client_key(query.parameters.get_text("client")));
  if (client == nullptr || client->namespaces() == nullptr) return keys_by_position;
  for (const fb::NamespaceGrant* grant : *client->namespaces()) {
    const std::string_view name = to_view(grant->name());
    if ((pool != nullptr && grant->pool_id() != pool->id()) || query.parameters.get_text("namespace", name) != name)
      continue;
    const std::string key = map::make_namespace_key(grant->pool_id(), name);
    keys_by_position.emplace(key, key);
  }
  return keys_by_position;
}

Status list_namespaces(const Query& query) {
  const fb::Pool* pool = nullptr;
  if (query.parameters.has_member("pool")) {
    const auto found_pool = get_pool(query.records, query.parameters.get_text("pool"), "pool");
    RETURN_IF_ERROR(found_pool);
    pool = *found_pool;
  }
  if (query.parameters.has_member("client")) return list_selected_records(query, select_client_namespaces(query, pool));
  const std::string_view name = query.parameters.get_text("namespace");
  if (pool == nullptr && !name.empty())
    return make_error(kInvalidParameter, "namespace", "namespace requires pool or client");
  if (pool == nullptr) return list_records(query, map::kNamespacePrefix);
  const std::string key = map::make_namespace_key(pool->id(), name);
  if (name.empty()) return list_records(query, key);
  std::map<std::string, std::string> keys_by_position;
  if (query.records.find_record(key)) keys_by_position.emplace(key, key);
  return list_selected_records(query, keys_by_position);
}

constexpr Field kNamespaceParameters[] = {
    kLimit,
    kCursor,
    {"pool", kName, "Only the namespaces of this pool", kOptional},
    {"client", kName, "Only the namespaces to which this client is attached", kOptional},
    {"namespace", kName, "Only this namespace; requires `pool` or `client`", kOptional},
};
constexpr Route kNamespaceRoutes[] = {
    {"/v1/namespaces", "List namespaces with their attachments", kNamespaceParameters, list_namespaces}};
constexpr RecordRules<fb::Namespace> kNamespaceRules{.prefix = map::kNamespacePrefix,
                                                     .check_record = check_record,
                                                     .check_deletion = check_deletion,
                                                     .routes = kNamespaceRoutes};

}  // namespace

const RecordKind kNamespaceKind = make_record_kind<fb::Namespace, kNamespaceRules>();

}  // namespace clustermap::module
