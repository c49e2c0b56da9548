#include <algorithm>

#include "map/placement.h"
#include "map/pool_cleanup.h"
#include "map/snapshots.h"
#include "module/attributes.h"
#include "module/invariants.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"

namespace clustermap::module {
namespace {

constexpr size_t kSampleDaemonCount = 3;

// Runs placement for the pool's last PG on the first few daemons.
Status sample_pool_placement(const HostRecords& records, const fb::Pool& pool) {
  map::Topology topology(to_view(pool.device_class()));
  size_t daemon_count = 0;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    topology.update_daemon(nullptr, map::decode_record<fb::Daemon>(value));
    return ++daemon_count < kSampleDaemonCount;
  });
  const auto daemons = map::select_daemons(topology, pool, pool.pg_count() - 1);
  RETURN_IF_ERROR(daemons);
  REQUIRE(daemons->size() <= pool.size());
  return {};
}

Status check_record(const HostRecords& records, std::string_view key, const fb::Pool& pool, const fb::Pool* previous) {
  REQUIRE(key == map::make_pool_key(pool.id()));
  REQUIRE(map::is_valid_name(to_view(pool.name())));
  REQUIRE(pool.pg_count() >= 1 && pool.pg_count() <= kMaxPgCount);
  REQUIRE(pool.placement_pg_count() < pool.pg_count());
  REQUIRE(pool.pinned_pg_count() <= map::get_placement_pg_count(pool));
  REQUIRE(pool.placement_version() > 1 || (!map::has_site_rule(pool) && pool.pinned_pg_count() == 0));
  REQUIRE(pool.placement_version() == 1 || is_feature_required(records, Feature::kPlacementV2));
  REQUIRE(flatbuffers::VectorLength(pool.sites()) <= map::kMaxPoolSiteCount);
  REQUIRE(pool.min_size() >= std::max(pool.erasure_k(), 1U) && pool.min_size() <= pool.size());
  REQUIRE(pool.erasure_m() == (pool.erasure_k() == 0 ? 0 : pool.size() - pool.erasure_k()));
  const fb::Pool* indexed_pool = find_pool(records, to_view(pool.name()));
  REQUIRE(indexed_pool != nullptr && indexed_pool->id() == pool.id());
  if (previous != nullptr) {
    REQUIRE(pool.pg_count() >= previous->pg_count());
    if (pool.size() != previous->size() || !has_same_constraints(pool, *previous))
      RETURN_IF_ERROR(check_overrides(records, pool.id(), map::make_override_prefix(pool.id())));
  }
  return sample_pool_placement(records, pool);
}

Status check_no_orphans(const HostRecords& records, PoolId deleted_pool_id) {
  REQUIRE(!records.seek_key(map::make_override_prefix(deleted_pool_id)));
  REQUIRE(!records.seek_key(make_grant_index_prefix(deleted_pool_id)));
  REQUIRE(!records.seek_key(map::make_removed_snapshot_prefix(deleted_pool_id)));
  REQUIRE(!records.seek_key(map::make_namespace_key(deleted_pool_id, "")));
  return {};
}

Status check_deletion(const HostRecords& records, const fb::Pool& pool) {
  REQUIRE(!records.seek_key(map::make_attribute_key(make_pool_scope(pool.id()))));
  REQUIRE(!records.seek_key(map::make_acting_group_prefix(pool.id())));
  REQUIRE(!records.find_record(map::make_snapshot_counter_key(pool.id())));
  return records.find_record(map::make_pool_cleanup_key(pool.id())) ? Status() : check_no_orphans(records, pool.id());
}

void append_index_keys(std::vector<std::string>& keys, const fb::Pool& pool, const fb::Pool* other) {
  const std::string_view name = to_view(pool.name());
  if (other == nullptr || to_view(other->name()) != name) keys.push_back(make_pool_index_key(name));
}

void add_to_totals(fb::TotalsT& totals, const fb::Pool& pool, int sign) {
  totals.pool_count += sign;
  // Unsigned, because the product of an unchecked record can exceed int64_t.
  totals.pg_copy_count += static_cast<uint64_t>(sign) * pool.pg_count() * pool.size();
  totals.last_pool_id = pool.id();
}

Status read_pool(const Query& query) {
  const auto pool = get_pool(query.records, query.parameters.get_text("name"), "name");
  RETURN_IF_ERROR(pool);
  return read_record(query, map::make_pool_key((*pool)->id()), "pool", "name");
}

constexpr Field kPoolNameParameters[] = {{"name", kName, "The pool name"}};
constexpr Route kPoolRoutes[] = {
    {"/v1/pools", "List pools", kPageParameters, list_all_records<map::kPoolPrefix>},
    {"/v1/pools/", "Show a pool", kPoolNameParameters, read_pool},
};
constexpr RecordRules<fb::Pool> kPoolRules{.prefix = map::kPoolPrefix,
                                           .check_record = check_record,
                                           .check_deletion = check_deletion,
                                           .append_index_keys = append_index_keys,
                                           .add_to_totals = add_to_totals,
                                           .routes = kPoolRoutes};

Status check_record(const HostRecords&, std::string_view key, const fb::PoolCleanup& cleanup, const fb::PoolCleanup*) {
  REQUIRE(key == map::make_pool_cleanup_key(cleanup.pool_id()));
  return {};
}

Status check_deletion(const HostRecords& records, const fb::PoolCleanup& cleanup) {
  return records.find_record(map::make_pool_key(cleanup.pool_id())) ? Status()
                                                                    : check_no_orphans(records, cleanup.pool_id());
}

constexpr RecordRules<fb::PoolCleanup> kPoolCleanupRules{
    .prefix = map::kPoolCleanupPrefix, .check_record = check_record, .check_deletion = check_deletion};

}  // namespace

const RecordKind kPoolCleanupKind = make_record_kind<fb::PoolCleanup, kPoolCleanupRules>();
const RecordKind kPoolKind = make_record_kind<fb::Pool, kPoolRules>();

}  // namespace clustermap::module
