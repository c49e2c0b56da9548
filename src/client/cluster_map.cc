#include "clustermap/cluster_map.h"

#include <fmt/core.h>

#include "base/encoding.h"
#include "client/index/attribute_records.h"
#include "client/index/map_records.h"
#include "client/index/peer_address.h"
#include "clustermap/identity.h"
#include "map/access.h"
#include "map/alive_epochs.h"
#include "map/attributes.h"
#include "map/flags.h"
#include "map/keys.h"
#include "map/namespaces.h"
#include "map/placement.h"
#include "map/record_codec.h"
#include "map/schema.h"
#include "map/serving.h"
#include "map/tombstones.h"

namespace clustermap::inline v1 {
namespace {

static_assert(static_cast<uint32_t>(Access::kRead) == map::kReadAccess);
static_assert(static_cast<uint32_t>(Access::kWrite) == map::kWriteAccess);

using client::find_table, client::require_section;

template <typename Table, typename Info>
std::vector<Info> list_records(const ClusterMap::State& state, std::string_view prefix, Info (*convert)(const Table&)) {
  std::vector<Info> items;
  require_section(state, get_section(prefix))
      .scan_records(prefix, prefix, [&](std::string_view, std::string_view value) {
        if (const auto* table = map::decode_record<Table>(value)) items.push_back(convert(*table));
        return true;
      });
  return items;
}

DaemonInfo convert_daemon(const fb::Daemon& record) {
  fb::DaemonT daemon;
  record.UnPackTo(&daemon);
  return {.id = daemon.id,
          .host = std::move(daemon.host),
          .rack = std::move(daemon.rack),
          .device_class = std::move(daemon.device_class),
          .weight_tib = static_cast<double>(daemon.weight) / 1e6,
          .is_up = daemon.up,
          .is_in = daemon.is_in,
          .addresses = std::move(daemon.addresses),
          .up_from_epoch = daemon.up_from_epoch};
}

Tombstone convert_tombstone(const fb::Tombstone& record) {
  return {record.id(), map::get_retirement_epoch(record), map::are_all_disks_lost(record)};
}

std::string_view get_domain_type_name(fb::FailureDomain type) {
  const auto index = static_cast<size_t>(type);
  return index < map::kFailureDomainNames.size() ? map::kFailureDomainNames[index] : "unknown";
}

PoolInfo convert_pool(const fb::Pool& pool) {
  return {.id = pool.id(),
          .name = pool.name()->str(),
          .pg_count = pool.pg_count(),
          .size = pool.size(),
          .min_size = pool.min_size(),
          .erasure_k = pool.erasure_k(),
          .erasure_m = pool.erasure_m(),
          .failure_domain = std::string(get_domain_type_name(pool.failure_domain())),
          .device_class = std::string(map::to_view(pool.device_class())),
          .quota_bytes = pool.quota_bytes()};
}

const fb::Pool& require_pool(const ClusterMap::State& state, PoolId pool_id) {
  if (const auto* pool = find_table<fb::Pool>(state, map::make_pool_key(pool_id))) return *pool;
  throw ClientError("not_found", fmt::format("epoch {} has no pool with id {}", state.contents.epoch, pool_id));
}

map::Placement compute_placement(const ClusterMap::State& state, const fb::Pool& pool, uint32_t pg) {
  const RecordSet& records = require_section(state, Section::kTopology);
  const map::TopologyViews topology = client::get_topology(records, map::to_view(pool.device_class()));
  return client::get_value_or_throw(map::locate_pg(records, topology, pool, pg));
}

Location locate_pool_pg(const ClusterMap::State& state, const fb::Pool& pool, uint32_t pg) {
  map::Placement placement = compute_placement(state, pool, pg);
  return {pool.id(), pg, std::move(placement.daemons), std::move(placement.up), placement.primary};
}

PgMapping compute_mapping(const ClusterMap::State& state, const fb::Pool& pool, uint32_t pg) {
  map::Placement placement = compute_placement(state, pool, pg);
  map::DaemonList acting = placement.get_acting();
  return {{pool.id(), pg, std::move(placement.daemons), std::move(placement.up), placement.primary},
          std::move(acting),
          !placement.temporary_acting.empty()};
}

Attribute convert_attribute(const fb::Attribute* attribute) {
  return {attribute->key()->str(), std::string(map::to_view(attribute->value())), attribute->version()};
}

// Returns nullopt for an unknown pool.
std::optional<std::string> make_attribute_prefix(const ClusterMap& cluster_map, std::string_view scope_text) {
  auto scope = map::parse_attribute_scope(scope_text);
  if (!scope) throw ClientError("invalid_argument", fmt::format("scope must be {}", map::kAttributeScopeSyntax));
  if (scope->kind == map::AttributeScope::Kind::kPool) {
    const std::optional<PoolInfo> pool = cluster_map.find_pool(scope->name);
    if (!pool) return std::nullopt;
    scope->id = pool->id;
  }
  return map::make_attribute_key(*scope);
}

// `record` is that of `client`, or null.
AccessDecision check_client_identity(const RecordSet& records, const fb::Client* record,
                                     const ClientCredentials& client) {
  const map::IpAddress address = client::parse_peer_address(client.address);
  if (record == nullptr ||
      !map::is_client_key(*record, client.instance_id, decode_base64(client.public_key).value_or(""))) {
    return AccessDecision::kUnauthenticated;
  }
  if (!map::admits_instance(*record, client.instance_id) ||
      !map::find_location_fence(records, *record, client.instance_id).empty() ||
      map::is_instance_blocklisted(records, client.name, client.instance_id) ||
      map::is_address_blocklisted(records, address, &client::get_prefix_lengths(records))) {
    return AccessDecision::kBlocklisted;
  }
  return AccessDecision::kAllowed;
}

}  // namespace

ClusterMap::ClusterMap() : state_(std::make_shared<State>()) {}

Epoch ClusterMap::get_epoch() const { return state_->contents.epoch; }

std::string ClusterMap::get_hash() const { return encode_hex(state_->contents.hash); }

std::optional<DaemonInfo> ClusterMap::find_daemon(DaemonId daemon_id) const {
  const auto* daemon = find_table<fb::Daemon>(*state_, map::make_daemon_key(daemon_id));
  return daemon == nullptr ? std::nullopt : std::optional(convert_daemon(*daemon));
}

std::optional<DaemonDetails> ClusterMap::find_daemon_details(DaemonId daemon_id) const {
  const auto* daemon = find_table<fb::Daemon>(*state_, map::make_daemon_key(daemon_id));
  if (daemon == nullptr) return std::nullopt;
  const auto* group = find_table<fb::AliveGroup>(*state_, map::make_alive_group_key(daemon_id));
  return DaemonDetails{convert_daemon(*daemon),
                       map::get_alive_through_epoch(group, daemon_id),
                       daemon->lost_epoch(),
                       encode_base64(map::to_view(daemon->public_key())),
                       std::string(map::to_view(daemon->instance_id())),
                       daemon->fullness() == fb::Fullness::Full};
}

std::vector<DaemonInfo> ClusterMap::list_daemons() const {
  return list_records(*state_, map::kDaemonPrefix, convert_daemon);
}

std::vector<Tombstone> ClusterMap::list_tombstones() const {
  return list_records(*state_, map::kTombstonePrefix, convert_tombstone);
}

bool ClusterMap::is_daemon_lost(DaemonId daemon_id, Epoch epoch) const {
  const auto* daemon = find_table<fb::Daemon>(*state_, map::make_daemon_key(daemon_id));
  const auto* tombstone = find_table<fb::Tombstone>(*state_, map::make_tombstone_key(daemon_id));
  const fb::DaemonT current = daemon == nullptr ? fb::DaemonT() : map::unpack_record(*daemon);
  const fb::TombstoneT retired = tombstone == nullptr ? fb::TombstoneT() : map::unpack_record(*tombstone);
  return (daemon == nullptr && tombstone == nullptr) ||
         map::find_awaited_epoch(daemon == nullptr ? nullptr : &current, retired, epoch) > epoch;
}

bool ClusterMap::is_declared_stopped(DaemonId daemon_id, std::string_view instance_id) const {
  const auto* daemon = find_table<fb::Daemon>(*state_, map::make_daemon_key(daemon_id));
  return daemon == nullptr || map::to_view(daemon->instance_id()) != instance_id || map::is_declared_stopped(*daemon);
}

std::optional<PoolInfo> ClusterMap::find_pool(PoolId pool_id) const {
  const auto* pool = find_table<fb::Pool>(*state_, map::make_pool_key(pool_id));
  return pool == nullptr ? std::nullopt : std::optional(convert_pool(*pool));
}

std::optional<PoolInfo> ClusterMap::find_pool(std::string_view pool_name) const {
  const auto key = client::find_pool_key(require_section(*state_, Section::kPools), pool_name);
  return key ? std::optional(convert_pool(*find_table<fb::Pool>(*state_, *key))) : std::nullopt;
}

std::vector<PoolInfo> ClusterMap::list_pools() const { return list_records(*state_, map::kPoolPrefix, convert_pool); }

bool ClusterMap::has_flag(std::string_view flag, std::string_view scope) const {
  return require_section(*state_, Section::kTopology).find_record(map::make_flag_key(flag, scope)).has_value();
}

bool ClusterMap::has_daemon_flag(std::string_view flag, DaemonId daemon_id) const {
  const std::optional<DaemonInfo> daemon = find_daemon(daemon_id);
  return daemon && map::is_flag_set(require_section(*state_, Section::kTopology), flag, daemon->host, daemon->rack);
}

std::optional<Attribute> ClusterMap::find_attribute(std::string_view scope, std::string_view key) const {
  const fb::Attribute* attribute = client::find_attribute_record(*this, scope, key);
  return attribute == nullptr ? std::nullopt : std::optional(convert_attribute(attribute));
}

std::vector<Attribute> ClusterMap::list_attributes(std::string_view scope) const {
  std::vector<Attribute> attributes;
  std::ranges::transform(client::list_attribute_records(*this, scope), std::back_inserter(attributes),
                         convert_attribute);
  return attributes;
}

Location ClusterMap::locate_object(std::string_view pool_name, std::string_view object_name) const {
  const auto key = client::find_pool_key(require_section(*state_, Section::kPools), pool_name);
  if (!key) throw ClientError("not_found", fmt::format("epoch {} has no pool named {}", get_epoch(), pool_name));
  const fb::Pool& pool = *find_table<fb::Pool>(*state_, *key);
  return locate_pool_pg(*state_, pool, map::compute_pg(object_name, pool));
}

Location ClusterMap::locate_object(PoolId pool_id, std::string_view object_name) const {
  const fb::Pool& pool = require_pool(*state_, pool_id);
  return locate_pool_pg(*state_, pool, map::compute_pg(object_name, pool));
}

Location ClusterMap::locate_pg(PoolId pool_id, uint32_t pg) const {
  return locate_pool_pg(*state_, require_pool(*state_, pool_id), pg);
}

PgMapping ClusterMap::get_object_mapping(PoolId pool_id, std::string_view object_name) const {
  const fb::Pool& pool = require_pool(*state_, pool_id);
  return compute_mapping(*state_, pool, map::compute_pg(object_name, pool));
}

PgMapping ClusterMap::get_pg_mapping(PoolId pool_id, uint32_t pg) const {
  return compute_mapping(*state_, require_pool(*state_, pool_id), pg);
}

uint32_t ClusterMap::get_placement_pg_count(PoolId pool_id) const {
  return map::get_placement_pg_count(require_pool(*state_, pool_id));
}

bool ClusterMap::is_pool_full(PoolId pool_id) const { return require_pool(*state_, pool_id).is_full(); }

AccessDecision ClusterMap::authorize_client(const ClientCredentials& client, PoolId pool_id, Access access) const {
  return authorize_namespace(client, pool_id, {}, access);
}

AccessDecision ClusterMap::authorize_namespace(const ClientCredentials& client, PoolId pool_id,
                                               std::string_view namespace_name, Access access) const {
  const RecordSet& records = require_section(*state_, Section::kAccess);
  const auto* record = map::find_decoded<fb::Client>(records, map::make_client_key(client.name));
  const AccessDecision decision = check_client_identity(records, record, client);
  if (decision != AccessDecision::kAllowed) return decision;
  const bool has_access = map::has_namespace_access(records, *record, client.instance_id, pool_id, namespace_name,
                                                    static_cast<uint32_t>(access));
  return has_access ? AccessDecision::kAllowed : AccessDecision::kForbidden;
}

AccessDecision check_identity(const ClusterMap& map, const PeerIdentity& peer) {
  const ClusterMap::State& state = map.get_state();
  const RecordSet& records = require_section(state, peer.daemon_id ? Section::kTopology : Section::kAccess);
  if (!peer.daemon_id)
    return check_client_identity(records, map::find_decoded<fb::Client>(records, map::make_client_key(peer.name)),
                                 peer);
  const map::IpAddress address = client::parse_peer_address(peer.address);
  if (!map::is_daemon_key(records, *peer.daemon_id, decode_base64(peer.public_key).value_or("")))
    return AccessDecision::kUnauthenticated;
  const bool is_fenced = (state.contents.sections & to_mask(Section::kAccess)) != 0 &&
                         map::is_address_blocklisted(records, address, &client::get_prefix_lengths(records));
  return is_fenced ? AccessDecision::kBlocklisted : AccessDecision::kAllowed;
}

std::vector<NamespaceAttachment> ClusterMap::list_attachments(std::string_view client_name) const {
  std::vector<NamespaceAttachment> attachments;
  const auto* client = find_table<fb::Client>(*state_, map::make_client_key(client_name));
  if (client == nullptr || client->namespaces() == nullptr) return attachments;
  for (const fb::NamespaceGrant* grant : *client->namespaces()) {
    attachments.push_back(
        {grant->pool_id(), grant->name()->str(), static_cast<Access>(grant->access()), grant->is_exclusive()});
  }
  return attachments;
}

}  // namespace clustermap::inline v1

namespace clustermap::client {

const fb::Attribute* find_attribute_record(const ClusterMap& cluster_map, std::string_view scope,
                                           std::string_view key) {
  auto prefix = make_attribute_prefix(cluster_map, scope);
  return prefix ? find_table<fb::Attribute>(cluster_map.get_state(), prefix->append(key)) : nullptr;
}

std::vector<const fb::Attribute*> list_attribute_records(const ClusterMap& cluster_map, std::string_view scope) {
  const auto prefix = make_attribute_prefix(cluster_map, scope);
  if (!prefix) return {};
  return list_records(cluster_map.get_state(), *prefix, +[](const fb::Attribute& attribute) { return &attribute; });
}

}  // namespace clustermap::client
