#include "module/commands/acting_sets.h"

#include <algorithm>
#include <bit>

#include "base/features.h"
#include "map/placement.h"
#include "module/commands/evidence_guard.h"
#include "module/commands/table.h"
#include "module/number_scanner.h"

namespace clustermap::module {
namespace {

// `changes` have ascending PGs.
Status write_acting_changes(Transaction& transaction, PoolId pool_id, std::span<const map::ActingSet> changes) {
  while (!changes.empty()) {
    const HostRecords::ReadScope scope(transaction);
    const uint32_t first_pg = map::get_first_group_pg(changes.front().pg);
    const size_t count =
        std::ranges::lower_bound(changes, first_pg + map::kActingGroupSize, {}, &map::ActingSet::pg) - changes.begin();
    const std::string key = map::make_acting_group_key(pool_id, first_pg);
    auto group =
        map::apply_acting_changes(map::find_decoded<fb::ActingGroup>(transaction, key), pool_id, changes.first(count));
    if (group) RETURN_IF_ERROR(transaction.put_record(key, *group));
    changes = changes.subspan(count);
  }
  return {};
}

// Reads one element of the field `changes`, with the space after it.
bool try_scan_acting_change(NumberScanner& scanner, map::ActingSet& change) {
  const auto pg = scanner.scan_number(kMaxPgCount - 1);
  const auto sequence = scanner.try_skip('/') ? scanner.scan_number(UINT8_MAX) : std::nullopt;
  if (!pg || !sequence || !scanner.try_skip('=')) return false;
  change.pg = *pg;
  change.sequence = *sequence;
  change.daemons.clear();
  if (scanner.try_finish_element()) return true;
  do {
    const auto id = scanner.scan_number(kMaxDaemonId);
    if (id ? std::ranges::count(change.daemons, *id) > 0 : !scanner.try_skip('-')) return false;
    change.daemons.emplace_back(id);
  } while (change.daemons.size() < kMaxShardCount && scanner.try_skip(','));
  return scanner.try_finish_element();
}

// Sets `number` to the number of groups.
Status validate_acting_changes(JsonValue& value) {
  NumberScanner scanner(value.text);
  map::ActingSet change;
  std::optional<uint32_t> previous_pg;
  value.number = 0;
  do {
    if (!try_scan_acting_change(scanner, change) || previous_pg >= change.pg) {
      return make_value_error("PG/SEQUENCE=DAEMONS for ascending PGs, such as \"7/0=4,-,9 12/3=\"");
    }
    if (!previous_pg || *previous_pg < map::get_first_group_pg(change.pg)) ++value.number;
    previous_pg = change.pg;
  } while (!scanner.is_at_end());
  return {};
}

// Returns the first PGs of the groups that have changed so often since `evidence` that a sequence may have wrapped.
std::set<uint32_t> list_wrapped_groups(const Transaction& transaction, PoolId pool_id, const abi::Claims& evidence) {
  std::set<uint32_t> first_pgs;
  for (const uint64_t number : evidence.list_numbers(abi::ClaimKind::kActingGroup)) {
    const HostRecords::ReadScope scope(transaction);
    const auto [first_pg, change_count] = abi::unpack_pair(number);
    const auto* group = map::find_decoded<fb::ActingGroup>(transaction, map::make_acting_group_key(pool_id, first_pg));
    if (group != nullptr && group->change_count() - change_count > UINT8_MAX) first_pgs.insert(first_pg);
  }
  return first_pgs;
}

// Skips each change that the map has overtaken, so that it fails no other.
Status set_acting_sets(Transaction& transaction, const Command& command) {
  if (!is_feature_required(transaction, Feature::kActingSets)) {
    return make_error(kFailedPrecondition, "type", "acting sets need the feature acting_sets; send feature.require");
  }
  const PoolId pool_id = command.fields.get_number("pool_id");
  const auto* pool = map::find_decoded<fb::Pool>(transaction, map::make_pool_key(pool_id));
  if (pool == nullptr) return make_error(kNotFound, "pool_id", "pool id ", pool_id, " does not exist");
  RETURN_IF_ERROR(check_version(command, pool->version()));
  const abi::Claims evidence(transaction.evidence);
  RETURN_IF_ERROR(check_deadline(transaction, evidence));
  const std::set<uint32_t> wrapped_groups = list_wrapped_groups(transaction, pool_id, evidence);
  std::vector<map::ActingSet> changes;
  for (NumberScanner scanner(command.fields.get_text("changes")); !scanner.is_at_end();) {
    map::ActingSet& change = changes.emplace_back();
    try_scan_acting_change(scanner, change);
    if (change.pg >= pool->pg_count() || !map::has_valid_shape(*pool, change.daemons) ||
        wrapped_groups.contains(map::get_first_group_pg(change.pg))) {
      changes.pop_back();
    }
  }
  return write_acting_changes(transaction, pool_id, changes);
}

void estimate_acting_fuel(const RecordReader&, const JsonValue& fields, FuelEstimate& estimate) {
  // A full group of the largest pool size costs as much as this many references.
  constexpr size_t kReferencesPerGroup = 20;
  estimate.add_references(kReferencesPerGroup * fields.get_member("changes").number);
}

constexpr ValueType kActingChanges = make_string_type({}, validate_acting_changes);
constexpr Field kSetActingFields[] = {
    {"pool_id", kInteger<1, UINT32_MAX>, "The pool's id"},
    {"changes", kActingChanges, "`PG/SEQUENCE=DAEMONS` for ascending PGs, such as `7/0=4,-,9 12/3=`"},
};

constexpr CommandType kActingSetTypes[] = {
    {.name = "pg.set_acting",
     .role = Role::kController,
     .summary = "Set or remove temporary acting sets",
     .details = "Skips a PG whose sequence is no longer the given one. `-` is a shard without a daemon",
     .fields = kSetActingFields,
     .apply_command = set_acting_sets,
     .estimate_fuel = estimate_acting_fuel},
};

size_t count_up_daemons(const HostRecords& records, const map::DaemonList& daemons) {
  const HostRecords::ReadScope scope(records);
  return std::ranges::count_if(daemons, [&](const auto& id) {
    const auto* daemon = id ? map::find_decoded<fb::Daemon>(records, map::make_daemon_key(*id)) : nullptr;
    return daemon != nullptr && daemon->up();
  });
}

}  // namespace

Status copy_acting_sets_to_children(Transaction& transaction, const fb::PoolT& pool, uint32_t previous_pg_count) {
  // Bounds the memory.
  constexpr size_t kMaxCopiedDaemonCount = kMaxWrittenBytes / sizeof(DaemonId) / 2;
  std::vector<map::ActingSet> changes;
  size_t daemon_count = 0;
  const uint32_t stride = std::bit_floor(previous_pg_count);
  const auto copy_group = [&](std::string_view, const fb::ActingGroup& group) -> Status {
    for (const map::ActingSet& parent : map::list_acting_sets(group)) {
      for (uint32_t pg = parent.pg + stride; pg < pool.pg_count; pg += stride) {
        if (map::compute_ancestor_pg(pg, previous_pg_count) != parent.pg) continue;
        daemon_count += parent.daemons.size() + 1;
        if (daemon_count > kMaxCopiedDaemonCount) {
          return make_error(kLimitExceeded, "pg_count", "too many new PGs would inherit a temporary acting set; raise ",
                            "pg_count by less, or wait until the pool's backfills have ended");
        }
        changes.push_back({pg, 0, parent.daemons});
      }
    }
    return transaction.check_work_limits();
  };
  RETURN_IF_ERROR(visit_decoded<fb::ActingGroup>(transaction, map::make_acting_group_prefix(pool.id), copy_group));
  std::ranges::sort(changes, {}, &map::ActingSet::pg);
  return write_acting_changes(transaction, pool.id, changes);
}

// The groups have no derived records, and are not kept as changes because their values may exceed the module's memory.
void delete_acting_sets(Transaction& transaction, PoolId pool_id) {
  const std::string prefix = map::make_acting_group_prefix(pool_id);
  for (auto key = transaction.seek_key(prefix); key; key = transaction.seek_key(prefix, *key)) {
    transaction.send_write(*key, std::nullopt);
  }
}

Status check_acting_sets(const Transaction& records, std::span<const DaemonId> daemon_ids, DaemonId& unsafe_id) {
  const auto is_affected = [&](std::optional<DaemonId> id) {
    return id && std::ranges::binary_search(daemon_ids, *id);
  };
  const auto check_group = [&](std::string_view, const fb::ActingGroup& group) -> Status {
    RETURN_IF_ERROR(records.check_work_limits());
    if (group.daemons() == nullptr || std::none_of(group.daemons()->begin(), group.daemons()->end(), is_affected)) {
      return {};
    }
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(group.pool_id()));
    for (const map::ActingSet& set : map::list_acting_sets(group)) {
      const auto affected_id = std::ranges::find_if(set.daemons, is_affected);
      if (pool == nullptr || affected_id == set.daemons.end()) continue;
      const size_t up_count = count_up_daemons(records, set.daemons);
      if (up_count >= pool->min_size()) continue;
      unsafe_id = **affected_id;
      return make_unsafe_error("id", "daemon ", unsafe_id, " is in the temporary acting set of pg ", set.pg,
                               " in pool ", map::to_view(pool->name()), ", of which ", up_count,
                               " daemons would be up; min_size is ", pool->min_size());
    }
    return {};
  };
  return visit_decoded<fb::ActingGroup>(records, map::kActingGroupPrefix, check_group);
}

const CommandFamily kActingSetCommands{"Acting sets", kActingSetTypes};

}  // namespace clustermap::module
