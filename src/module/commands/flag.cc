#include "map/copies.h"
#include "map/flags.h"
#include "module/commands/evidence_guard.h"
#include "module/commands/table.h"
#include "module/dependent_records.h"

namespace clustermap::module {
namespace {

constexpr std::string_view kClusterScope = "cluster";

std::string_view get_scope_name(std::string_view scope) { return scope.substr(scope.find(':') + 1); }

Status validate_scope(JsonValue& value) {
  const std::string_view scope = value.text;
  const bool has_name = scope.starts_with("site:") || scope.starts_with("rack:") || scope.starts_with("host:");
  if (scope == kClusterScope || (has_name && map::is_valid_name(get_scope_name(scope)))) return {};
  return make_value_error("cluster, site:NAME, rack:NAME or host:NAME");
}

Status store_flag(Transaction& transaction, const Command& command, std::string_view name, bool is_maintenance) {
  fb::FlagT flag;
  flag.flag = name;
  flag.scope = command.fields.get_text("scope");
  if (!has_flag_scope(flag.scope)) return make_error(kNotFound, "scope", "scope ", flag.scope, " has no daemon");
  const std::string key = map::make_flag_key(flag.flag, flag.scope);
  RETURN_IF_ERROR(check_record_version<fb::Flag>(transaction, command, key));
  const auto* previous = map::find_decoded<fb::Flag>(transaction, key);
  flag.is_maintenance = is_maintenance || (previous != nullptr && previous->is_maintenance());
  const bool was_set_explicitly =
      previous != nullptr && (!previous->is_maintenance() || previous->outlasts_maintenance());
  flag.outlasts_maintenance = flag.is_maintenance && (!is_maintenance || was_set_explicitly);
  return transaction.put_record(key, flag);
}

// Of a flag that both flag.set and maintenance.enter have set, keeps the part of the other command.
Status keep_other_owner(Transaction& transaction, const Command& command, std::string_view key, const fb::Flag& record,
                        bool is_maintenance) {
  RETURN_IF_ERROR(check_version(command, record.version()));
  fb::FlagT flag = map::unpack_record(record);
  flag.is_maintenance = is_maintenance;
  flag.outlasts_maintenance = false;
  return transaction.put_record(key, flag);
}

Status set_flag(Transaction& transaction, const Command& command) {
  if (command.fields.get_text("flag") == map::kAutoBalanceFlag && command.fields.get_text("scope") != kClusterScope)
    return make_error(kFailedPrecondition, "scope", "the flag autobalance needs the scope cluster");
  return store_flag(transaction, command, command.fields.get_text("flag"), /*is_maintenance=*/false);
}

Status unset_flag(Transaction& transaction, const Command& command) {
  const std::string_view flag = command.fields.get_text("flag");
  const std::string_view scope = command.fields.get_text("scope");
  const std::string key = map::make_flag_key(flag, scope);
  const auto* record = map::find_decoded<fb::Flag>(transaction, key);
  if (record != nullptr && record->outlasts_maintenance())
    return keep_other_owner(transaction, command, key, *record, /*is_maintenance=*/true);
  return delete_existing_record<fb::Flag>(transaction, command, key, "flag", "flag ", flag, " on ", scope);
}

Status validate_location_scope(JsonValue& value) {
  return value.text != kClusterScope && validate_scope(value) ? Status()
                                                              : make_value_error("site:NAME, rack:NAME or host:NAME");
}

Status enter_maintenance(Transaction& transaction, const Command& command) {
  const auto guard_daemon = [&](std::string_view, const fb::Daemon& daemon) {
    // The permit outlasts the next boot of a daemon that is down.
    if ((daemon.up() || daemon.is_in() || daemon.mark_in_on_boot()) && map::may_hold_data(daemon))
      require_safety(transaction, command, abi::ClaimKind::kSafeToMaintain, daemon);
    return transaction.check_work_limits();
  };
  RETURN_IF_ERROR(
      visit_decoded<fb::Daemon>(transaction, make_scope_index_prefix(command.fields.get_text("scope")), guard_daemon));
  return store_flag(transaction, command, "noout", /*is_maintenance=*/true);
}

Status exit_maintenance(Transaction& transaction, const Command& command) {
  const std::string_view scope = command.fields.get_text("scope");
  const std::string key = map::make_flag_key("noout", scope);
  const auto* record = map::find_decoded<fb::Flag>(transaction, key);
  if (record != nullptr && !record->is_maintenance())
    return make_error(kNotFound, "scope", "a maintenance of ", scope, " does not exist; flag.unset clears its noout");
  if (record != nullptr && record->outlasts_maintenance())
    return keep_other_owner(transaction, command, key, *record, /*is_maintenance=*/false);
  return delete_existing_record<fb::Flag>(transaction, command, key, "scope", "a maintenance of ", scope);
}

void estimate_maintenance_fuel(const RecordReader&, const JsonValue& fields, FuelEstimate& estimate) {
  estimate.add_records(make_scope_index_prefix(fields.get_text("scope")));
}

constexpr ValueType kLocationScope{
    .kind = ValueType::Kind::kString, .pattern = "^(site|rack|host):.+$", .validate_value = validate_location_scope};
constexpr Field kMaintenanceFields[] = {{"scope", kLocationScope, "`site:NAME`, `rack:NAME` or `host:NAME`"}};
constexpr ValueType kFlagScope{.kind = ValueType::Kind::kString,
                               .pattern = "^(cluster|site:.+|rack:.+|host:.+)$",
                               .validate_value = validate_scope};
constexpr Field kFlagFields[] = {{"flag", map::kFlagChoice, "The flag"},
                                 {"scope", kFlagScope, "`cluster`, `site:NAME`, `rack:NAME` or `host:NAME`"}};

constexpr CommandType kFlagTypes[] = {
    {.name = "flag.set",
     .role = Role::kOperator,
     .summary = "Set a flag",
     .details = "The site, rack or host must exist, and loses the flag with its last daemon",
     .fields = kFlagFields,
     .example = R"({"flag": "noout", "scope": "cluster"})",
     .apply_command = set_flag,
     .is_priority = true},
    {.name = "flag.unset",
     .role = Role::kOperator,
     .summary = "Clear a flag",
     .details = "A maintenance of the scope continues if `flag.set` had set its `noout` too, and ends otherwise",
     .fields = kFlagFields,
     .example = R"({"flag": "noout", "scope": "cluster"})",
     .apply_command = unset_flag},
    {.name = "maintenance.enter",
     .role = Role::kOperator,
     .summary = "If a host, rack or site is safe to stop, keep its daemons from being marked out",
     .details = "Sets `noout`. Until `maintenance.exit`, no guard counts on the copies of those daemons",
     .fields = kMaintenanceFields,
     .example = R"({"scope": "host:host7"})",
     .apply_command = enter_maintenance,
     .estimate_fuel = estimate_maintenance_fuel},
    {.name = "maintenance.exit",
     .role = Role::kOperator,
     .summary = "End a maintenance, and clear its `noout` unless `flag.set` has set it too",
     .fields = kMaintenanceFields,
     .example = R"({"scope": "host:host7"})",
     .apply_command = exit_maintenance},
};

}  // namespace

const CommandFamily kFlagCommands{"Flags", kFlagTypes};

}  // namespace clustermap::module
