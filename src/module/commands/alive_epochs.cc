#include "module/commands/alive_epochs.h"

#include <algorithm>

#include "map/alive_epochs.h"
#include "module/commands/table.h"
#include "module/number_scanner.h"

namespace clustermap::module {
namespace {

constexpr uint64_t kMaxAliveEpoch = (uint64_t{1} << 60) - 1;

struct AliveConfirmation {
  DaemonId id;
  uint64_t epoch;
};

// Reads one element of the field `confirmations`, with the space after it.
std::optional<AliveConfirmation> scan_confirmation(NumberScanner& scanner) {
  const auto id = scanner.scan_number(kMaxDaemonId);
  const auto epoch = scanner.try_skip('=') ? scanner.scan_number(kMaxAliveEpoch) : std::nullopt;
  if (!id || !epoch || !scanner.try_finish_element()) return std::nullopt;
  return AliveConfirmation{static_cast<DaemonId>(*id), *epoch};
}

// Sets `number` to the number of confirmations.
Status validate_alive_confirmations(JsonValue& value) {
  NumberScanner scanner(value.text);
  std::optional<DaemonId> previous_id;
  value.number = 0;
  do {
    const auto confirmation = scan_confirmation(scanner);
    if (!confirmation || previous_id >= confirmation->id) {
      return make_value_error("ID=EPOCH for ascending ids, such as \"4=120 9=118\"");
    }
    previous_id = confirmation->id;
    ++value.number;
  } while (!scanner.is_at_end());
  return {};
}

fb::AliveGroupT load_alive_group(const HostRecords& records, DaemonId id) {
  const HostRecords::ReadScope scope(records);
  fb::AliveGroupT group;
  if (const auto* record = map::find_decoded<fb::AliveGroup>(records, map::make_alive_group_key(id))) {
    record->UnPackTo(&group);
  }
  group.first_id = id - id % map::kAliveGroupSize;
  group.epochs.resize(map::kAliveGroupSize);
  return group;
}

Status store_alive_group(Transaction& transaction, fb::AliveGroupT& group) {
  while (!group.epochs.empty() && group.epochs.back() == 0) group.epochs.pop_back();
  const std::string key = map::make_alive_group_key(group.first_id);
  return group.epochs.empty() ? transaction.delete_record(key) : transaction.put_record(key, group);
}

bool is_daemon_up(const HostRecords& records, DaemonId id) {
  const HostRecords::ReadScope scope(records);
  const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
  return daemon != nullptr && daemon->up();
}

// Skips a confirmation that is late or whose daemon is down, so that it fails no other.
Status confirm_alive_daemons(Transaction& transaction, const Command& command) {
  RETURN_IF_ERROR(check_version(command, 0));
  NumberScanner scanner(command.fields.get_text("confirmations"));
  for (auto next = scan_confirmation(scanner); next;) {
    fb::AliveGroupT group = load_alive_group(transaction, next->id);
    bool has_changed = false;
    for (; next && next->id < group.first_id + map::kAliveGroupSize; next = scan_confirmation(scanner)) {
      uint64_t& epoch = group.epochs[next->id - group.first_id];
      if (next->epoch <= epoch || next->epoch >= transaction.get_header().epoch) continue;
      if (!is_daemon_up(transaction, next->id)) continue;
      epoch = next->epoch;
      has_changed = true;
    }
    RETURN_IF_ERROR(has_changed ? store_alive_group(transaction, group) : transaction.check_work_limits());
  }
  return {};
}

void estimate_alive_fuel(const RecordReader&, const JsonValue& fields, FuelEstimate& estimate) {
  estimate.add_references(fields.get_member("confirmations").number);
}

constexpr ValueType kAliveConfirmations = make_string_type({}, validate_alive_confirmations);
constexpr Field kConfirmAliveFields[] = {
    {"confirmations", kAliveConfirmations, "`ID=EPOCH` for ascending ids, such as `4=120 9=118`"}};

constexpr CommandType kAliveEpochTypes[] = {
    {.name = "daemon.confirm_alive",
     .role = Role::kController,
     .summary = "Raise the `alive_through_epoch` of daemons",
     .details = "Skips a daemon that is down",
     .fields = kConfirmAliveFields,
     .apply_command = confirm_alive_daemons,
     .estimate_fuel = estimate_alive_fuel},
};

}  // namespace

Status erase_alive_epoch(Transaction& transaction, DaemonId id) {
  if (map::find_alive_through_epoch(transaction, id) == 0) return {};
  fb::AliveGroupT group = load_alive_group(transaction, id);
  group.epochs[id - group.first_id] = 0;
  return store_alive_group(transaction, group);
}

const CommandFamily kAliveEpochCommands{"Alive confirmations", kAliveEpochTypes};

}  // namespace clustermap::module
