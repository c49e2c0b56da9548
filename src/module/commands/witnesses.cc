#include "map/witnesses.h"

#include <algorithm>

#include "module/commands/table.h"
#include "module/number_scanner.h"

namespace clustermap::module {
namespace {

// Parses "SCOPE ID ID ...". Returns null if `text` has another form.
std::unique_ptr<fb::WitnessT> parse_witness(std::string_view text) {
  const size_t space_index = text.find(' ');
  const bool has_scope = text.starts_with(map::kRackScopePrefix) || text.starts_with(map::kHostScopePrefix);
  if (!has_scope || space_index == std::string_view::npos) return nullptr;
  auto witness = std::make_unique<fb::WitnessT>();
  witness->scope = text.substr(0, space_index);
  if (!map::is_valid_name(std::string_view(witness->scope).substr(text.find(':') + 1))) return nullptr;
  NumberScanner scanner(text.substr(space_index + 1));
  do {
    const auto id = scanner.scan_number(kMaxDaemonId);
    if (!id || !scanner.try_finish_element() || witness->daemons.size() == map::kMaxDaemonsPerWitness) return nullptr;
    witness->daemons.push_back(static_cast<DaemonId>(*id));
  } while (!scanner.is_at_end());
  return witness;
}

Status validate_witness(JsonValue& value) {
  if (parse_witness(value.text) != nullptr) return {};
  return make_value_error("rack:NAME or host:NAME and 1 to ", map::kMaxDaemonsPerWitness,
                          " daemon ids, such as \"rack:r1 4 9\"");
}

// The witnesses that both sets have keep their order, so that equal sequences give a mask the same meaning.
Status set_witnesses(Transaction& transaction, const Command& command) {
  RETURN_IF_ERROR(check_record_version<fb::WitnessSet>(transaction, command, map::kWitnessSetKey));
  const map::WitnessSet previous(transaction);
  fb::WitnessSetT set;
  size_t retained_count = 0;
  size_t previous_index = 0;
  for (const JsonValue& element : command.fields.get_member("witnesses").children) {
    auto witness = parse_witness(element.text);
    if (std::ranges::any_of(set.witnesses, [&](const auto& other) { return other->scope == witness->scope; }))
      return make_error(kInvalidArgument, "witnesses", "witnesses has ", witness->scope, " twice");
    for (size_t index = previous_index; index < previous.get_count(); ++index) {
      if (previous.get_scope(index) != witness->scope) continue;
      ++retained_count;
      previous_index = index + 1;
    }
    set.witnesses.push_back(std::move(witness));
  }
  const size_t change_count = previous.get_count() + set.witnesses.size() - 2 * retained_count;
  if (previous.get_count() > 0 && change_count > 1) {
    return make_error(kFailedPrecondition, "witnesses", "witnesses has ", change_count,
                      " additions and removals, but the limit is 1");
  }
  set.sequence = previous.get_sequence() + (change_count > 0 ? 1 : 0);
  return transaction.put_record(map::kWitnessSetKey, set);
}

void estimate_witness_fuel(const RecordReader&, const JsonValue& fields, FuelEstimate& estimate) {
  for (const JsonValue& element : fields.get_member("witnesses").children)
    estimate.add_references(std::ranges::count(element.text, ' '));
}

constexpr ValueType kWitness = make_string_type({}, validate_witness);
constexpr Field kSetWitnessFields[] = {{"witnesses", kList<kWitness, map::kMaxWitnessCount, map::kMinWitnessCount>,
                                        "Each is a scope and the daemons to probe, such as `rack:r1 4 9`"}};

constexpr CommandType kWitnessTypes[] = {
    {.name = "witness.set",
     .role = Role::kController,
     .summary = "Name the racks or hosts to which every daemon sends heartbeats",
     .details = "After the first, each command adds or removes at most one witness",
     .fields = kSetWitnessFields,
     .apply_command = set_witnesses,
     .estimate_fuel = estimate_witness_fuel},
};

}  // namespace

const CommandFamily kWitnessCommands{"Witnesses", kWitnessTypes};

}  // namespace clustermap::module
