#include "module/invariants.h"

#include <algorithm>

#include "map/placement.h"
#include "map/pool_cleanup.h"
#include "module/failure_domains.h"
#include "module/kinds/record_kind.h"

namespace clustermap::module {
namespace {

Error describe_violation(std::string_view key, const Error& cause) {
  return make_error(kInvalidMap, "", "record ", hide_token_hash(key), " violates an invariant: ", cause.message);
}

Status check_change(const HostRecords& records, const Transaction::Change& change) {
  const RecordKind* kind = find_record_kind(change.key);
  if (kind == nullptr) return make_violation("a known key prefix");
  return kind->check_change(records, change.key, change.previous_value, change.value);
}

}  // namespace

Status check_changes(const Transaction& transaction, size_t first_change_index) {
  for (const Transaction::Change& change : transaction.get_changes().subspan(first_change_index)) {
    const HostRecords::ReadScope scope(transaction);
    const Status status = check_change(transaction, change);
    if (host_get_used_fuel() > kMaxCheckedFuel) return make_work_limit_error();
    if (!status) return describe_violation(change.key, status.error());
  }
  return {};
}

Status check_stored_record(const HostRecords& records, std::string_view key, OptionalValue previous_value) {
  const RecordKind* kind = find_record_kind(key);
  const Status status =
      kind == nullptr ? Status() : kind->check_change(records, key, previous_value, records.find_record(key));
  return status ? status : describe_violation(key, status.error());
}

std::string_view hide_token_hash(std::string_view key) {
  return key.starts_with(map::kTokenPrefix) ? map::kTokenPrefix : key;
}

Status check_override(const RecordReader& records, const fb::Pool& pool, uint32_t pg,
                      std::span<const DaemonId> daemon_ids, OverrideCheck check) {
  using enum map::OverrideViolation::Kind;
  const auto violation = map::find_override_violation(records, pool, pg, daemon_ids, check);
  if (!violation) return {};
  const DaemonId id = violation->daemon_id;
  const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
  const map::PlacementRule rule = map::make_pg_rule(pool, pg);
  const auto make_conflict = [id](const auto&... problem) {
    return make_error(kFailedPrecondition, "daemons", "daemon ", id, problem...);
  };
  switch (violation->kind) {
    case kPg:
      return make_error(kFailedPrecondition, "pg", "pg ", pg, " is not less than the pool's pg_count ",
                        pool.pg_count());
    case kSize:
      return make_error(kFailedPrecondition, "daemons", "daemons has ", daemon_ids.size(),
                        " elements, but the pool's size is ", pool.size());
    case kMissingDaemon:
      return make_error(kNotFound, "daemons", "daemon ", static_cast<int32_t>(id), " does not exist");
    case kDeviceClass:
      return make_conflict(" lacks the pool's device_class ", to_view(pool.device_class()));
    case kSite:
      return make_conflict(" is not in a site that the pool uses");
    case kCopiesPerSite:
      return make_conflict(" exceeds the pool's copies_per_site ", rule.get_site_limit(), " in site ",
                           to_view(daemon->site()));
    case kFailureDomain:
      break;
  }
  return make_conflict(" shares the failure domain ", get_domain_name(*daemon, rule.get_domain_type()),
                       " with another element of daemons");
}

bool has_strict_overrides(const RecordReader& records, PoolId pool_id) {
  const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(pool_id));
  return (pool == nullptr || pool->placement_version() == 1) &&
         !records.find_record(map::make_pool_cleanup_key(pool_id));
}

Status check_overrides(const HostRecords& records, PoolId pool_id, std::string_view prefix) {
  if (!has_strict_overrides(records, pool_id)) return {};
  const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(pool_id));
  return visit_decoded<fb::Override>(records, prefix, [&](std::string_view, const fb::Override& entry) -> Status {
    if (host_get_used_fuel() > kMaxCheckedFuel) return make_work_limit_error();
    REQUIRE(pool != nullptr);
    return check_override(records, *pool, entry.pg(), {entry.daemons()->data(), entry.daemons()->size()});
  });
}

}  // namespace clustermap::module
