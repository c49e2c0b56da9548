#include "module/invariants.h"

#include <algorithm>

#include "map/placement_score.h"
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
                      std::span<const DaemonId> daemon_ids) {
  if (pg >= pool.pg_count()) {
    return make_error(kFailedPrecondition, "pg", "pg ", pg, " is not less than the pool's pg_count ", pool.pg_count());
  }
  if (daemon_ids.size() != pool.size()) {
    return make_error(kFailedPrecondition, "daemons", "daemons has ", daemon_ids.size(),
                      " elements, but the pool's size is ", pool.size());
  }
  const std::string_view device_class = to_view(pool.device_class());
  // Placement identifies a failure domain by its hash too.
  std::vector<uint64_t> domains;
  domains.reserve(daemon_ids.size());
  for (const DaemonId id : daemon_ids) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
    if (daemon == nullptr) return make_error(kNotFound, "daemons", "daemon ", id, " does not exist");
    if (!device_class.empty() && to_view(daemon->device_class()) != device_class) {
      return make_error(kFailedPrecondition, "daemons", "daemon ", id, " lacks the pool's device_class ", device_class);
    }
    const auto domain = to_view(pool.failure_domain() == fb::FailureDomain::Rack ? daemon->rack() : daemon->host());
    const uint64_t domain_hash = map::hash_name(domain);
    if (std::ranges::find(domains, domain_hash) != domains.end()) {
      return make_error(kFailedPrecondition, "daemons", "daemon ", id, " shares the failure domain ", domain,
                        " with another element of daemons");
    }
    domains.push_back(domain_hash);
  }
  return {};
}

Status check_override(const RecordReader& records, const fb::Override& entry) {
  const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(entry.pool_id()));
  REQUIRE(pool != nullptr);
  return check_override(records, *pool, entry.pg(), {entry.daemons()->data(), entry.daemons()->size()});
}

Status check_overrides(const HostRecords& records, std::string_view prefix) {
  return visit_decoded<fb::Override>(records, prefix, [&](std::string_view, const fb::Override& entry) -> Status {
    return host_get_used_fuel() > kMaxCheckedFuel ? make_work_limit_error() : check_override(records, entry);
  });
}

Status delete_invalid_overrides(Transaction& transaction, std::string_view prefix) {
  const auto delete_if_invalid = [&](std::string_view key, const fb::Override& entry) {
    return check_override(transaction, entry) ? transaction.check_work_limits() : transaction.delete_record(key);
  };
  return visit_decoded<fb::Override>(transaction, prefix, delete_if_invalid);
}

}  // namespace clustermap::module
