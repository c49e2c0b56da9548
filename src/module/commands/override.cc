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

constexpr Field kSetFields[] = {
    {"pool", kName, "The pool name"},
    {"pg", kPgNumber, "The PG number"},
    {"daemons", kList<kDaemonId, kMaxShardCount>, "Daemon ids, primary first"},
};

constexpr CommandType kOverrideTypes[] = {
    {.name = "override.set",
     .role = Role::kOperator,
     .summary = "Assign a PG to explicit daemons",
     .details = "`daemons` lists `size` daemons of the pool's device class, each in another failure domain",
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
