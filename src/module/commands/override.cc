#include "map/acting_sets.h"
#include "module/commands/table.h"
#include "module/invariants.h"

namespace clustermap::module {
namespace {

Status set_override(Transaction& transaction, const Command& command) {
  const auto pool = get_pool(transaction, command.fields.get_text("pool"), "pool");
  RETURN_IF_ERROR(pool);
  fb::OverrideT entry;
  entry.pool_id = (*pool)->id();
  entry.pg = command.fields.get_number("pg");
  for (const JsonValue& id : command.fields.get_member("daemons").children) entry.daemons.push_back(id.number);
  const std::string key = map::make_override_key(entry.pool_id, entry.pg);
  RETURN_IF_ERROR(check_record_version<fb::Override>(transaction, command, key));
  RETURN_IF_ERROR(check_override(transaction, **pool, entry.pg, entry.daemons));
  return transaction.put_record(key, entry);
}

Status remove_override(Transaction& transaction, const Command& command) {
  const std::string_view pool_name = command.fields.get_text("pool");
  const auto pool = get_pool(transaction, pool_name, "pool");
  RETURN_IF_ERROR(pool);
  const uint32_t pg = command.fields.get_number("pg");
  return delete_existing_record<fb::Override>(transaction, command, map::make_override_key((*pool)->id(), pg), "pg",
                                              "the override of pg ", pg, " in pool ", pool_name);
}

void estimate_set_fuel(const RecordReader&, const JsonValue& fields, FuelEstimate& estimate) {
  estimate.add_references(fields.get_member("daemons").children.size());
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
                         FuelEstimate& estimate) { estimate.add_references(1); }},
};

}  // namespace

const CommandFamily kOverrideCommands{"Overrides", kOverrideTypes};

}  // namespace clustermap::module
