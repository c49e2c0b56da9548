#include "module/pool_cleanup.h"

#include "base/section.h"
#include "map/placement.h"
#include "map/pool_cleanup.h"
#include "map/snapshots.h"
#include "module/attachments.h"
#include "module/errors.h"
#include "module/indexes.h"
#include "module/invariants.h"
#include "module/map_limits.h"
#include "module/snapshot_tenants.h"

namespace clustermap::module {
namespace {

// The invariants visit the same records again, and the rest of the request needs fuel too.
constexpr uint64_t kMaxCleanupFuel = kMaxUsedFuel / 2;

bool has_cleanup_room(const Transaction& transaction) {
  return host_get_used_fuel() < kMaxCleanupFuel && transaction.get_written_bytes() < kMaxWrittenBytes / 2 &&
         transaction.get_read_count() < kMaxReadCount / 4;
}

Status schedule_cleanup(Transaction& transaction, PoolId pool_id, uint32_t next_pg) {
  const std::string key = map::make_pool_cleanup_key(pool_id);
  const auto* previous = map::find_decoded<fb::PoolCleanup>(transaction, key);
  fb::PoolCleanupT cleanup{
      .pool_id = pool_id, .next_pg = next_pg, .step_count = previous == nullptr ? 1 : previous->step_count() + 1};
  return transaction.put_record(key, cleanup);
}

// `pool` is null if it is deleted.
Status delete_obsolete_override(Transaction& transaction, const fb::Pool* pool, std::string_view key,
                                std::string_view value) {
  const auto* entry = map::decode_record<fb::Override>(value);
  const bool is_obsolete = pool == nullptr || entry == nullptr || map::is_override_obsolete(transaction, *pool, *entry);
  return is_obsolete ? transaction.delete_record(key) : Status();
}

// Clears `has_room` if it leaves some of the client's namespaces to a later request.
Status revoke_grant(Transaction& transaction, std::string_view client_key, PoolId pool_id, bool& has_room) {
  const auto* record = map::find_decoded<fb::Client>(transaction, client_key);
  if (record == nullptr) return {};
  fb::ClientT client = map::unpack_record(*record);
  std::erase_if(client.grants, [pool_id](const fb::Grant& grant) { return grant.pool_id() == pool_id; });
  RETURN_IF_ERROR(detach_namespaces(transaction, client, [&](const fb::NamespaceGrantT& grant) {
    if (grant.pool_id != pool_id) return false;
    has_room = has_cleanup_room(transaction);
    return has_room;
  }));
  return transaction.put_record(client_key, client);
}

// Deletes as many as the request has room for.
Status delete_snapshot_ranges(Transaction& transaction, std::string_view prefix) {
  Status status;
  transaction.scan_records(prefix, {}, [&](std::string_view key, std::string_view) {
    if (!has_cleanup_room(transaction)) return false;
    if (get_section(key) == Section::kSystem) {
      transaction.send_write(key, std::nullopt);
    } else {
      status = transaction.delete_record(key);
    }
    return static_cast<bool>(status);
  });
  return status;
}

}  // namespace

Status revoke_grants(Transaction& transaction, PoolId pool_id) {
  Status status;
  size_t revoked_count = 0;
  bool has_room = true;
  transaction.scan_records(make_grant_index_prefix(pool_id), {}, [&](std::string_view, std::string_view client_key) {
    status = revoke_grant(transaction, client_key, pool_id, has_room);
    return status && has_room && ++revoked_count < kMaxRevokedGrantCount &&
           transaction.get_written_bytes() < kMaxWrittenBytes / 2 && host_get_used_fuel() < kMaxUsedFuel / 10 * 9;
  });
  return status;
}

Status clean_up_pool(Transaction& transaction, PoolId pool_id, uint32_t first_pg) {
  const std::string cleanup_key = map::make_pool_cleanup_key(pool_id);
  const auto* cleanup = map::find_decoded<fb::PoolCleanup>(transaction, cleanup_key);
  if (cleanup != nullptr) first_pg = std::min(first_pg, cleanup->next_pg());
  const auto* pool = map::find_decoded<fb::Pool>(transaction, map::make_pool_key(pool_id));
  if (pool == nullptr) {
    if (has_cleanup_room(transaction)) RETURN_IF_ERROR(revoke_grants(transaction, pool_id));
    if (transaction.seek_key(make_grant_index_prefix(pool_id))) return schedule_cleanup(transaction, pool_id, 0);
    for (const std::string& prefix :
         {map::make_removed_snapshot_prefix(pool_id), make_snapshot_tenant_prefix(pool_id)}) {
      RETURN_IF_ERROR(delete_snapshot_ranges(transaction, prefix));
      if (transaction.seek_key(prefix)) return schedule_cleanup(transaction, pool_id, 0);
    }
  }
  Status status;
  std::optional<uint32_t> next_pg;
  transaction.scan_records(map::make_override_prefix(pool_id), map::make_override_key(pool_id, first_pg),
                           [&](std::string_view key, std::string_view value) {
                             if (has_cleanup_room(transaction)) {
                               status = delete_obsolete_override(transaction, pool, key, value);
                             } else {
                               next_pg = map::parse_key_number(key);
                             }
                             return status && !next_pg;
                           });
  RETURN_IF_ERROR(status);
  if (next_pg) return schedule_cleanup(transaction, pool_id, *next_pg);
  return transaction.find_record(cleanup_key) ? transaction.delete_record(cleanup_key) : Status();
}

Status continue_pool_cleanup(Transaction& transaction, PoolId pool_id) {
  return transaction.find_record(map::make_pool_cleanup_key(pool_id)) ? clean_up_pool(transaction, pool_id, kMaxPgCount)
                                                                      : Status();
}

Status clean_up_daemon_overrides(Transaction& transaction, DaemonId daemon_id) {
  return visit_override_pools(daemon_id, [&](PoolId pool_id, std::string_view prefix) -> Status {
    const auto* pool = map::find_decoded<fb::Pool>(transaction, map::make_pool_key(pool_id));
    Status status;
    bool has_room = true;
    transaction.scan_records(prefix, {}, [&](std::string_view, std::string_view key) {
      has_room = has_cleanup_room(transaction);
      if (has_room)
        status = delete_obsolete_override(transaction, pool, key, transaction.find_record(key).value_or(""));
      return status && has_room;
    });
    if (has_room) return status;
    const auto* cleanup = map::find_decoded<fb::PoolCleanup>(transaction, map::make_pool_cleanup_key(pool_id));
    return cleanup != nullptr && cleanup->next_pg() == 0 ? Status() : schedule_cleanup(transaction, pool_id, 0);
  });
}

Status clean_up_site_overrides(Transaction& transaction) {
  return visit_decoded<fb::Pool>(transaction, map::kPoolPrefix, [&](std::string_view, const fb::Pool& pool) {
    return map::has_site_rule(pool) ? clean_up_pool(transaction, pool.id()) : Status();
  });
}

Status remove_override_daemon(Transaction& transaction, DaemonId daemon_id) {
  return visit_override_pools(daemon_id, [&](PoolId pool_id, std::string_view prefix) {
    const auto* pool = map::find_decoded<fb::Pool>(transaction, map::make_pool_key(pool_id));
    if (pool == nullptr || pool->placement_version() == 1) return transaction.delete_records(prefix);
    return visit_decoded<fb::Override>(transaction, prefix, [&](std::string_view key, const fb::Override& record) {
      fb::OverrideT entry = map::unpack_record(record);
      std::ranges::replace(entry.daemons, daemon_id, map::kNoDaemon);
      const bool is_empty = std::ranges::count(entry.daemons, map::kNoDaemon) == std::ssize(entry.daemons);
      return is_empty ? transaction.delete_record(key) : transaction.put_record(key, entry);
    });
  });
}

}  // namespace clustermap::module
