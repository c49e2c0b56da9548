#include "map/acting_sets.h"
#include "map/copies.h"
#include "map/flags.h"
#include "module/commands/daemon_state.h"
#include "module/commands/evidence_guard.h"
#include "module/commands/pool_placement.h"
#include "module/commands/table.h"
#include "module/imported_disks.h"
#include "module/invariants.h"

namespace clustermap::module {
namespace {

// The guards find a pool's copies by the device classes that it has had.
Status record_pinned_classes(Transaction& transaction, const fb::Pool& record, std::span<const DaemonId> daemon_ids) {
  if (record.device_class() == nullptr) return {};
  fb::PoolT pool = map::unpack_record(record);
  for (const DaemonId id : daemon_ids) {
    const auto* daemon = map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(id));
    const std::string device_class(daemon == nullptr ? pool.device_class : map::to_view(daemon->device_class()));
    if (std::ranges::count(pool.former_classes, device_class) == 0) map::record_former_class(pool, device_class);
  }
  return transaction.put_record(map::make_pool_key(pool.id), pool);
}

// A PG whose pin breaks the rule already may get another such pin, as a drain gives it.
Status guard_pin(const Transaction& transaction, const Command& command, const fb::Pool& pool,
                 const fb::OverrideT& entry) {
  const Status rule_status = check_override(transaction, pool, entry.pg, entry.daemons);
  if (rule_status || command.is_forced) return {};
  const auto* previous = map::find_decoded<fb::Override>(transaction, map::make_override_key(pool.id(), entry.pg));
  if (previous != nullptr && previous->is_pinned() &&
      !check_override(transaction, pool, entry.pg, {previous->daemons()->data(), previous->daemons()->size()})) {
    return {};
  }
  return make_unsafe_error("daemons", "the pin breaks the rule of its pool: ", rule_status.error().message);
}

// `entry` is the PG's override after the command, without daemons if it has none.
Status guard_released_pin(Transaction& transaction, const Command& command, const fb::Pool& pool,
                          const fb::OverrideT& entry) {
  const auto* previous = map::find_decoded<fb::Override>(transaction, map::make_override_key(pool.id(), entry.pg));
  if (previous == nullptr || !previous->is_pinned()) return {};
  for (const DaemonId id : *previous->daemons()) {
    if (std::ranges::count(entry.daemons, id) == 0) guard_imported_disk(transaction, command, id);
  }
  // The balancer releases only the pins that placement can replace.
  if (entry.is_pinned || command.is_forced || command.caller.role == Role::kController) return {};
  return check_pin_release(transaction, pool, "pg");
}

bool may_have_maintenance(const Transaction& transaction) {
  return transaction.seek_key(map::make_flag_key("noout", "")).has_value();
}

// Only the controller knows whether the PG can serve now, so the command needs its verdict.
void guard_unavailable_daemons(Transaction& transaction, const Command& command, const fb::Pool& pool,
                               std::span<const DaemonId> daemon_ids) {
  if (command.is_forced || command.caller.role == Role::kController) return;
  const bool checks_maintenance = may_have_maintenance(transaction);
  const size_t unavailable_count = std::ranges::count_if(daemon_ids, [&](DaemonId id) {
    const auto* daemon = map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(id));
    return daemon != nullptr && (map::has_failed(*daemon) ||
                                 (checks_maintenance && !map::find_maintenance_scope(transaction, *daemon).empty()));
  });
  if (unavailable_count + pool.min_size() > pool.size()) require_up_daemons(transaction, command, pool.id());
}

Status set_override(Transaction& transaction, const Command& command) {
  const auto pool = get_pool(transaction, command.fields.get_text("pool"), "pool");
  RETURN_IF_ERROR(pool);
  fb::OverrideT entry;
  entry.pool_id = (*pool)->id();
  entry.pg = command.fields.get_number("pg");
  for (const JsonValue& id : command.fields.get_member("daemons").children) entry.daemons.push_back(id.number);
  const std::string key = map::make_override_key(entry.pool_id, entry.pg);
  RETURN_IF_ERROR(check_record_version<fb::Override>(transaction, command, key));
  entry.is_pinned = command.fields.get_number("pinned") != 0;
  if (entry.is_pinned && (*pool)->placement_version() == 1)
    return make_error(kFailedPrecondition, "pinned", "pinned needs a pool with placement_version 2");
  RETURN_IF_ERROR(check_override(transaction, **pool, entry.pg, entry.daemons,
                                 entry.is_pinned ? OverrideCheck::kPinned : OverrideCheck::kAllDaemons));
  if (entry.is_pinned) RETURN_IF_ERROR(guard_pin(transaction, command, **pool, entry));
  guard_unavailable_daemons(transaction, command, **pool, entry.daemons);
  RETURN_IF_ERROR(guard_released_pin(transaction, command, **pool, entry));
  if (entry.is_pinned) RETURN_IF_ERROR(record_pinned_classes(transaction, **pool, entry.daemons));
  if (entry.is_pinned) RETURN_IF_ERROR(mark_imported_disks(transaction, entry.daemons));
  return transaction.put_record(key, entry);
}

Status remove_override(Transaction& transaction, const Command& command) {
  const std::string_view pool_name = command.fields.get_text("pool");
  const auto pool = get_pool(transaction, pool_name, "pool");
  RETURN_IF_ERROR(pool);
  const uint32_t pg = command.fields.get_number("pg");
  const std::string key = map::make_override_key((*pool)->id(), pg);
  RETURN_IF_ERROR(guard_released_pin(transaction, command, **pool, {.pg = pg}));
  // Only the controller can compute the PG's new daemons.
  if (command.caller.role != Role::kController && may_have_maintenance(transaction))
    require_up_daemons(transaction, command, (*pool)->id());
  return delete_existing_record<fb::Override>(transaction, command, key, "pg", "the override of pg ", pg, " in pool ",
                                              pool_name);
}

// The flags may have changed since the controller planned the step.
Status balance_override(Transaction& transaction, const Command& command) {
  if (!transaction.find_record(map::make_flag_key(map::kAutoBalanceFlag, "cluster")))
    return make_error(kFailedPrecondition, "", "the flag autobalance is not set");
  for (const std::string_view flag : map::kBalancerStopFlags) {
    if (transaction.seek_key(map::make_flag_key(flag, "")))
      return make_error(kFailedPrecondition, "", "the flag ", flag, " is set");
  }
  return command.fields.has_member("daemons") ? set_override(transaction, command)
                                              : remove_override(transaction, command);
}

void estimate_set_fuel(const RecordReader&, const JsonValue& fields, FuelEstimate& estimate) {
  estimate.add_references(4 * fields.get_member("daemons").children.size());
  if (fields.has_member("pinned")) estimate.add_references(16 * fields.get_member("daemons").children.size() + 11);
}

// Sets the `number` of each -1 to map::kNoDaemon.
Status validate_override_daemons(JsonValue& value) {
  const auto is_gap = [](const JsonValue& id) { return id.kind == JsonValue::Kind::kReal && id.real == -1; };
  if (value.children.size() > kMaxShardCount || std::ranges::none_of(value.children, is_gap))
    return validate_value(value, kList<kDaemonId, kMaxShardCount>);
  JsonValue ids = value;
  std::erase_if(ids.children, is_gap);
  RETURN_IF_ERROR(validate_value(ids, kList<kDaemonId, kMaxShardCount>));
  auto next_id = ids.children.begin();
  for (JsonValue& id : value.children) id.number = is_gap(id) ? map::kNoDaemon : (next_id++)->number;
  return {};
}

constexpr ValueType kOverrideDaemons = [] {
  ValueType type = kList<kDaemonId, kMaxShardCount>;
  type.validate_value = validate_override_daemons;
  return type;
}();
constexpr Field kSetFields[] = {
    {"pool", kName, "The pool name"},
    {"pg", kPgNumber, "The PG number"},
    {"daemons", kOverrideDaemons, "Daemon ids, primary first"},
    {"pinned", kBoolean,
     "Keep existing data where it is until `balance run` releases it; with `force`, also against the pool's rule or "
     "device class",
     kOptional},
};

constexpr Field kBalanceFields[] = {
    kSetFields[0],
    kSetFields[1],
    {"daemons", kOverrideDaemons, "Daemon ids, primary first. Without them, the override is removed", kOptional},
};

constexpr CommandType kOverrideTypes[] = {
    {.name = "override.set",
     .role = Role::kOperator,
     .summary = "Assign a PG to explicit daemons",
     .details = "`daemons` lists `size` daemons of the pool's device class that obey its rule. In placement version 2, "
                "-1 leaves one of them to placement",
     .fields = kSetFields,
     .example = R"({"pool": "volumes", "pg": 5, "daemons": [1, 2, 3]})",
     .apply_command = set_override,
     .estimate_fuel = estimate_set_fuel},
    {.name = "override.remove",
     .role = Role::kOperator,
     .summary = "Return a PG to computed placement",
     .fields = std::span(kSetFields).first(2),
     .example = R"({"pool": "volumes", "pg": 5})",
     .apply_command = remove_override,
     .estimate_fuel = [](const RecordReader&, const JsonValue&,
                         FuelEstimate& estimate) { estimate.add_references(1 + kMaxShardCount); }},
    {.name = "override.balance",
     .role = Role::kController,
     .summary = "Set or remove an override for the balancer on the leader",
     .fields = kBalanceFields,
     .apply_command = balance_override,
     .estimate_fuel =
         [](const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
           estimate.add_references(2 + map::kBalancerStopFlags.size());
           if (fields.has_member("daemons")) estimate_set_fuel(records, fields, estimate);
         }},
};

}  // namespace

const CommandFamily kOverrideCommands{"Overrides", kOverrideTypes};

}  // namespace clustermap::module
