#include "module/invariants.h"

#include <algorithm>

#include "base/revocation.h"
#include "map/access.h"
#include "map/placement.h"
#include "map/placement_score.h"
#include "module/indexes.h"
#include "module/schema.h"

// Returns a violation that quotes `condition` unless it holds.
#define REQUIRE(condition)                               \
  do {                                                   \
    if (!(condition)) return make_violation(#condition); \
  } while (false)

namespace clustermap::module {
namespace {

using map::to_view;

constexpr size_t kSampleDaemonCount = 3;

Error make_violation(std::string_view condition) { return make_error(kInvalidMap, "", "expected ", condition); }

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

// A pool of one replica in any device class. The host runs this initializer once, not per invocation.
const std::string kSamplePool = [] {
  fb::PoolT pool;
  pool.pg_count = 1;
  pool.size = 1;
  return map::encode_record(pool);
}();

Status sample_daemon_placement(const fb::Daemon& daemon) {
  map::Topology topology;
  topology.add_daemon(daemon);
  const auto daemons = map::select_daemons(topology, *flatbuffers::GetRoot<fb::Pool>(kSamplePool.data()), 0);
  RETURN_IF_ERROR(daemons);
  REQUIRE(daemons->empty() != is_active(daemon));
  return {};
}

Status check_overrides(const HostRecords& records, std::string_view prefix) {
  return visit_decoded<fb::Override>(records, prefix, [&](std::string_view, const fb::Override& entry) -> Status {
    return host_get_used_fuel() > kMaxCheckedFuel ? make_work_limit_error() : check_override(records, entry);
  });
}

// Each overload checks `record`, and the records that depend on the fields in which it differs from `previous`.

Status check_record(const HostRecords& records, std::string_view key, const fb::Daemon& daemon,
                    const fb::Daemon* previous) {
  const std::string_view host = to_view(daemon.host());
  const std::string_view rack = to_view(daemon.rack());
  const std::string_view device_class = to_view(daemon.device_class());
  const size_t public_key_size = to_view(daemon.public_key()).size();
  REQUIRE(key == map::make_daemon_key(daemon.id()));
  REQUIRE(daemon.weight() <= kMaxWeightTib * kWeightUnitsPerTib);
  REQUIRE(public_key_size == map::kPublicKeySize || (public_key_size == 0 && !daemon.up()));
  REQUIRE(!daemon.up() || flatbuffers::VectorLength(daemon.addresses()) > 0);
  RETURN_IF_ERROR(sample_daemon_placement(daemon));
  if (previous != nullptr && has_same_location(daemon, *previous)) return {};
  REQUIRE(map::is_valid_name(host) && map::is_valid_name(rack) &&
          (device_class.empty() || map::is_valid_name(device_class)));
  const fb::Daemon* host_daemon = find_host_daemon(records, host);
  REQUIRE(host_daemon != nullptr && to_view(host_daemon->rack()) == rack);
  return previous == nullptr ? Status() : check_overrides(records, make_override_index_prefix(daemon.id()));
}

Status check_record(const HostRecords& records, std::string_view key, const fb::Pool& pool, const fb::Pool* previous) {
  REQUIRE(key == map::make_pool_key(pool.id()));
  REQUIRE(map::is_valid_name(to_view(pool.name())));
  REQUIRE(pool.pg_count() >= 1 && pool.pg_count() <= kMaxPgCount);
  REQUIRE(pool.min_size() >= std::max(pool.erasure_k(), 1U) && pool.min_size() <= pool.size());
  REQUIRE(pool.erasure_m() == (pool.erasure_k() == 0 ? 0 : pool.size() - pool.erasure_k()));
  const fb::Pool* indexed_pool = find_pool(records, to_view(pool.name()));
  REQUIRE(indexed_pool != nullptr && indexed_pool->id() == pool.id());
  if (previous != nullptr && (pool.size() != previous->size() || pool.pg_count() < previous->pg_count())) {
    const uint32_t first_invalid_pg = pool.size() == previous->size() ? pool.pg_count() : 0;
    REQUIRE(
        !records.seek_key(map::make_override_prefix(pool.id()), map::make_override_key(pool.id(), first_invalid_pg)));
  }
  return sample_pool_placement(records, pool);
}

Status check_record(const HostRecords& records, std::string_view key, const fb::Override& entry, const fb::Override*) {
  REQUIRE(key == map::make_override_key(entry.pool_id(), entry.pg()));
  RETURN_IF_ERROR(check_override(records, entry));
  const auto& pool = *map::find_decoded<fb::Pool>(records, map::make_pool_key(entry.pool_id()));
  RETURN_IF_ERROR(map::locate_pg(records, map::Topology(to_view(pool.device_class())), pool, entry.pg()));
  return {};
}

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

Status check_record(const HostRecords&, std::string_view key, const fb::BlocklistEntry& entry,
                    const fb::BlocklistEntry*) {
  const std::string_view client = to_view(entry.client());
  const std::string_view instance_id = to_view(entry.instance_id());
  if (entry.address() == nullptr) {
    REQUIRE(map::is_valid_name(client) && map::is_valid_name(instance_id));
    REQUIRE(key == map::make_instance_blocklist_key(client, instance_id));
    return {};
  }
  const auto range = map::parse_address_range(to_view(entry.address()));
  REQUIRE(range && key == map::make_address_blocklist_key(map::format_address_range(*range)));
  REQUIRE(client.empty() && instance_id.empty());
  return {};
}

Status check_record(const HostRecords&, std::string_view key, const fb::Flag& flag, const fb::Flag*) {
  REQUIRE(key == map::make_flag_key(to_view(flag.flag()), to_view(flag.scope())));
  return {};
}

Status check_record(const HostRecords&, std::string_view key, const fb::Member& member, const fb::Member*) {
  REQUIRE(key == map::make_member_key(member.id()) && member.address()->size() > 0);
  return {};
}

Status check_record(const HostRecords&, std::string_view key, const fb::Relay& relay, const fb::Relay*) {
  REQUIRE(key == map::make_relay_key(to_view(relay.name())) && relay.address()->size() > 0);
  return {};
}

Status check_record(const HostRecords&, std::string_view key, const fb::DaemonSource& source, const fb::DaemonSource*) {
  REQUIRE(key == map::make_daemon_source_key(source.id()) && map::parse_ip_address(to_view(source.address())));
  return {};
}

Status check_record(const HostRecords&, std::string_view key, const fb::Agent& agent, const fb::Agent*) {
  REQUIRE(key == map::make_agent_key(to_view(agent.host())) && agent.public_key()->size() == map::kPublicKeySize);
  return {};
}

Status check_record(const HostRecords&, std::string_view key, const fb::Revocation& revocation, const fb::Revocation*) {
  REQUIRE(key == make_revocation_key(to_view(revocation.subject())));
  return {};
}

Status check_record(const HostRecords&, std::string_view key, const fb::Owner&, const fb::Owner*) {
  REQUIRE(map::is_valid_name(key.substr(map::kOwnerPrefix.size())));
  return {};
}

Status check_record(const HostRecords&, std::string_view key, const fb::Token& token, const fb::Token*) {
  REQUIRE(token.token_sha256()->size() == kTokenHashBytes && key == map::make_token_key(to_view(token.token_sha256())));
  REQUIRE(map::is_valid_name(to_view(token.name())) && token.role() <= fb::Role::MAX);
  return {};
}

Status check_deletion(const HostRecords& records, const fb::Daemon& daemon) {
  REQUIRE(!records.seek_key(make_override_index_prefix(daemon.id())));
  return {};
}

Status check_deletion(const HostRecords& records, const fb::Pool& pool) {
  REQUIRE(!records.seek_key(map::make_override_prefix(pool.id())));
  REQUIRE(!records.seek_key(make_grant_index_prefix(pool.id())));
  return {};
}

template <typename Table>
Status check_table(const HostRecords& records, std::string_view key, OptionalValue value,
                   OptionalValue previous_value) {
  const Table* previous = previous_value ? map::decode_record<Table>(*previous_value) : nullptr;
  if constexpr (std::same_as<Table, fb::Daemon> || std::same_as<Table, fb::Pool>) {
    if (!value && previous != nullptr) return check_deletion(records, *previous);
  }
  if (!value) return {};
  const auto* record = map::decode_record<Table>(*value);
  if (record == nullptr) return make_violation("a decodable value");
  return check_record(records, key, *record, previous);
}

struct RecordChecker {
  std::string_view prefix;
  Status (*check_value)(const HostRecords&, std::string_view, OptionalValue, OptionalValue);
};

constexpr RecordChecker kRecordCheckers[] = {
    {map::kDaemonPrefix, check_table<fb::Daemon>},
    {map::kClientPrefix, check_table<fb::Client>},
    {map::kBlocklistPrefix, check_table<fb::BlocklistEntry>},
    {map::kOverridePrefix, check_table<fb::Override>},
    {map::kPoolPrefix, check_table<fb::Pool>},
    {map::kFlagPrefix, check_table<fb::Flag>},
    {map::kMemberPrefix, check_table<fb::Member>},
    {map::kRelayPrefix, check_table<fb::Relay>},
    {map::kDaemonSourcePrefix, check_table<fb::DaemonSource>},
    {map::kAgentPrefix, check_table<fb::Agent>},
    {kRevocationPrefix, check_table<fb::Revocation>},
    {map::kOwnerPrefix, check_table<fb::Owner>},
    {map::kTokenPrefix, check_table<fb::Token>},
};

Error describe_violation(std::string_view key, const Error& cause) {
  return make_error(kInvalidMap, "", "record ", hide_token_hash(key), " violates an invariant: ", cause.message);
}

Status check_change(const HostRecords& records, const Transaction::Change& change) {
  for (const RecordChecker& checker : kRecordCheckers) {
    if (!change.key.starts_with(checker.prefix)) continue;
    return checker.check_value(records, change.key, change.value, change.previous_value);
  }
  return make_violation("a known key prefix");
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

Status check_stored_record(const HostRecords& records, std::string_view key) {
  for (const RecordChecker& checker : kRecordCheckers) {
    if (!key.starts_with(checker.prefix)) continue;
    const Status status = checker.check_value(records, key, records.find_record(key), std::nullopt);
    if (!status) return describe_violation(key, status.error());
  }
  return {};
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

}  // namespace clustermap::module
