#include <cmath>

#include "map/copies.h"
#include "map/racks.h"
#include "module/attributes.h"
#include "module/capacity.h"
#include "module/commands/alive_epochs.h"
#include "module/commands/daemon_state.h"
#include "module/commands/evidence_guard.h"
#include "module/commands/rack.h"
#include "module/commands/retired_disks.h"
#include "module/commands/table.h"
#include "module/dependent_records.h"
#include "module/host_summary.h"
#include "module/imported_disks.h"
#include "module/pool_cleanup.h"

namespace clustermap::module {
namespace {

// Sets `number` to millionths of a TiB.
Status validate_weight(JsonValue& value) {
  const bool is_number = value.kind == JsonValue::Kind::kUnsigned || value.kind == JsonValue::Kind::kReal;
  if (!is_number || value.real > kMaxWeightTib || (value.real != 0 && value.real < 1.0 / kWeightUnitsPerTib)) {
    return make_value_error("a number of TiB: 0, or from 0.000001 to ", kMaxWeightTib);
  }
  value.number = std::llround(value.real * kWeightUnitsPerTib);
  return {};
}

void set_public_key(fb::DaemonT& daemon, const Command& command) {
  const std::string_view key = command.fields.get_text("public_key");
  daemon.public_key.assign(key.begin(), key.end());
}

Status check_spellings(const Command& command) {
  for (const std::string_view field : {"host", "rack", "site", "device_class"})
    RETURN_IF_ERROR(check_spelling(command, field));
  return {};
}

Status create_daemon(Transaction& transaction, const Command& command) {
  fb::DaemonT daemon;
  daemon.id = command.fields.get_number("id");
  daemon.host = command.fields.get_text("host");
  daemon.rack = command.fields.get_text("rack");
  daemon.weight = command.fields.get_number("weight");
  daemon.device_class = command.fields.get_text("device_class");
  daemon.mark_in_on_boot = true;
  attach_new_disk(transaction, daemon);
  set_public_key(daemon, command);

  if (map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(daemon.id)) != nullptr) {
    return make_error(kAlreadyExists, "id", "daemon ", daemon.id, " already exists");
  }
  RETURN_IF_ERROR(check_version(command, 0));
  RETURN_IF_ERROR(check_new_daemon(transaction, daemon));
  if (!daemon.public_key.empty())
    RETURN_IF_ERROR(check_key_is_not_retired(transaction, daemon.id, command.fields.get_text("public_key")));
  RETURN_IF_ERROR(check_spellings(command));
  RETURN_IF_ERROR(assign_rack_site(transaction, command, daemon));
  return store_daemon(transaction, daemon);
}

Status relocate_daemon(Transaction& transaction, const Command& command) {
  auto daemon = load_daemon(transaction, command);
  RETURN_IF_ERROR(daemon);
  const fb::DaemonT previous = *daemon;
  daemon->host = command.fields.get_text("host", previous.host);
  daemon->device_class = command.fields.get_text("device_class", previous.device_class);
  if (map::may_hold_data(*map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(daemon->id))))
    map::record_former_class(*daemon, previous.device_class);
  const bool is_whole_host =
      daemon->host == previous.host && HostRecords::count_keys(make_host_index_prefix(previous.host), 2) == 1;
  const fb::Daemon* host_daemon = is_whole_host ? nullptr : find_host_daemon(transaction, daemon->host);
  if (host_daemon != nullptr) daemon->rack = map::to_view(host_daemon->rack());
  daemon->rack = std::string(command.fields.get_text("rack", daemon->rack));
  RETURN_IF_ERROR(check_rack(*daemon, host_daemon));
  RETURN_IF_ERROR(check_spellings(command));
  RETURN_IF_ERROR(assign_rack_site(transaction, command, *daemon));
  RETURN_IF_ERROR(store_daemon(transaction, *daemon));
  RETURN_IF_ERROR(clean_up_daemon_overrides(transaction, daemon->id));
  return delete_vacated_scopes(transaction, previous);
}

Status replace_daemon(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  RETURN_IF_ERROR(check_key_is_new(transaction, daemon, command.fields.get_text("public_key")));
  RETURN_IF_ERROR(retire_disk(transaction, command, daemon.id, /*is_removal=*/false));
  attach_new_disk(transaction, daemon);
  set_down(daemon, transaction.get_header().timestamp_ms, fb::DownReason::Replaced);
  set_public_key(daemon, command);
  daemon.addresses.clear();
  daemon.instance_id.clear();
  daemon.recent_down_count = 0;
  daemon.mark_in_on_boot = true;
  return {};
}

// Returns the record from before the batch if the batch has changed it, and otherwise null. Valid until the next write.
const fb::Daemon* find_initial_daemon(const Transaction& transaction, const fb::DaemonT& daemon) {
  if (daemon.version != transaction.get_header().command_index) return nullptr;
  const auto changes = transaction.get_changes();
  const auto change = std::ranges::find(changes, map::make_daemon_key(daemon.id), &Transaction::Change::key);
  return change != changes.end() && change->previous_value ? map::decode_record<fb::Daemon>(*change->previous_value)
                                                           : nullptr;
}

// Cuts to less than a tenth in all drain the daemon, unless they correct a weight that was far above all others. A
// forced nonzero weight is the daemon's new capacity.
Status reweight_daemon(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  const uint64_t weight = command.fields.get_number("weight");
  const fb::Daemon* initial = command.is_forced ? nullptr : find_initial_daemon(transaction, daemon);
  const uint64_t nominal_weight =
      initial != nullptr ? get_nominal_weight(*initial) : std::max(daemon.weight, daemon.drained_weight);
  const uint64_t recorded_peak = initial != nullptr ? initial->peak_weight() : daemon.peak_weight;
  uint64_t peak_weight = std::max(nominal_weight, recorded_peak);
  const bool is_draining = weight < nominal_weight && (weight == 0 || command.fields.get_number("draining") != 0);
  if (weight == 0 && daemon.weight > 0) guard_imported_disk(transaction, command, daemon.id);
  daemon.weight = weight;
  daemon.drained_weight = daemon.peak_weight = 0;
  if (daemon.is_empty || weight >= peak_weight || (command.is_forced && !is_draining)) return {};
  bool is_drained = is_draining;
  if (!is_draining) {
    const std::string daemon_key = map::make_daemon_key(daemon.id);
    // The other daemons may be shrinking too, so they count with their peak, and never lower a recorded one.
    const DaemonWeights largest = find_largest_weights(transaction, [&](auto key) { return key == daemon_key; });
    if (largest.nominal > 0)
      peak_weight = std::min(peak_weight, std::max({largest.nominal, largest.peak, recorded_peak}));
    is_drained = weight * kMaxWeightFactor < peak_weight;
  }
  if (is_drained) daemon.drained_weight = nominal_weight;
  if (peak_weight > std::max(weight, daemon.drained_weight)) daemon.peak_weight = peak_weight;
  return {};
}

Status mark_daemon_in(Transaction& transaction, const Command&, fb::DaemonT& daemon) {
  // Restarts the interval after which the controller marks a down daemon out.
  if (!daemon.up && !daemon.is_in) daemon.down_since_ms = transaction.get_header().timestamp_ms;
  daemon.is_in = true;
  daemon.mark_in_on_boot = false;
  return {};
}

Status mark_daemon_out(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  if (daemon.is_in) guard_imported_disk(transaction, command, daemon.id);
  daemon.is_in = false;
  daemon.mark_in_on_boot = false;
  return {};
}

Status mark_daemon_down(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  const fb::Daemon& stored = *map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(daemon.id));
  if (daemon.up && map::may_hold_data(stored))
    require_safety(transaction, command, abi::ClaimKind::kSafeToStop, stored);
  set_down(daemon, transaction.get_header().timestamp_ms, fb::DownReason::MarkedDown);
  return {};
}

Status remove_daemon(Transaction& transaction, const Command& command) {
  const auto daemon = load_daemon(transaction, command);
  RETURN_IF_ERROR(daemon);
  if (daemon->up || daemon->is_in) {
    RETURN_IF_ERROR(require_force(command, "id", "daemon ", daemon->id, " is still ", daemon->up ? "up" : "in"));
  }
  if (const fb::Daemon* initial = find_initial_daemon(transaction, *daemon);
      initial && (initial->up() || initial->is_in())) {
    RETURN_IF_ERROR(require_force(command, "id", "daemon ", daemon->id, " was ", initial->up() ? "up" : "in",
                                  " before this batch, so its data has not moved"));
  }
  RETURN_IF_ERROR(retire_disk(transaction, command, daemon->id, /*is_removal=*/true));
  if (const std::string key = map::make_daemon_source_key(daemon->id); transaction.find_record(key)) {
    RETURN_IF_ERROR(transaction.delete_record(key));
  }
  RETURN_IF_ERROR(erase_alive_epoch(transaction, daemon->id));
  RETURN_IF_ERROR(remove_override_daemon(transaction, daemon->id));
  RETURN_IF_ERROR(transaction.delete_record(map::make_daemon_key(daemon->id)));
  RETURN_IF_ERROR(delete_orphaned_attributes(transaction, make_daemon_scope(daemon->id)));
  return delete_vacated_scopes(transaction, *daemon);
}

void estimate_dependent_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  estimate_daemon_attribute_fuel(records, fields.get_number("id"), estimate);
  estimate_flag_fuel(estimate);
  estimate.add_records(make_override_index_prefix(fields.get_number("id")));
}

void estimate_removal_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  estimate_dependent_fuel(records, fields, estimate);
  estimate_tombstone_fuel(records, fields, estimate);
  if (!estimate.is_saturated() && HostRecords::seek_key(map::kActingGroupPrefix)) estimate.add_unknown_records();
}

// A new location replaces every index entry of the daemon, and the guard may count a pool's failure domains.
void estimate_relocation_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  estimate.add_references(size_t{2} * kMaxShardCount);
  estimate_dependent_fuel(records, fields, estimate);
}

Status move_host(Transaction& transaction, const Command& command) {
  const std::string_view host = command.fields.get_text("host");
  const fb::Daemon* host_daemon = find_host_daemon(transaction, host);
  if (host_daemon == nullptr) return make_error(kNotFound, "host", "host ", host, " has no daemon");
  RETURN_IF_ERROR(check_version(command, read_host_version(transaction, *host_daemon)));
  RETURN_IF_ERROR(check_spellings(command));
  const fb::DaemonT previous = map::unpack_record(*host_daemon);
  const auto move_daemon = [&](std::string_view, const fb::Daemon& record) -> Status {
    fb::DaemonT daemon = map::unpack_record(record);
    daemon.rack = command.fields.get_text("rack");
    RETURN_IF_ERROR(assign_rack_site(transaction, command, daemon));
    RETURN_IF_ERROR(store_daemon(transaction, daemon));
    return clean_up_daemon_overrides(transaction, daemon.id);
  };
  RETURN_IF_ERROR(visit_decoded<fb::Daemon>(transaction, make_host_index_prefix(host), move_daemon));
  return delete_vacated_scopes(transaction, previous);
}

void estimate_move_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate) {
  const std::string prefix = make_host_index_prefix(fields.get_text("host"));
  estimate_flag_fuel(estimate);
  if (const auto key = HostRecords::seek_key(prefix))
    estimate_daemon_attribute_fuel(records, map::parse_key_number(*key), estimate);
  estimate.add_records(prefix);
  records.scan_records(prefix, {}, [&](std::string_view, std::string_view daemon_key) {
    estimate.add_records(make_override_index_prefix(map::parse_key_number(daemon_key)));
    return !estimate.is_saturated();
  });
}

// Also true for a command without a weight.
bool is_zero_weight(const JsonValue& fields) { return fields.get_number("weight") == 0; }

// The guard looks for a pin of the daemon in each pool that has too few failure domains.
void estimate_exclusion_fuel(const RecordReader&, const JsonValue& fields, FuelEstimate& estimate) {
  if (!is_zero_weight(fields)) return;
  std::ignore = visit_override_pools(fields.get_number("id"), [&](PoolId, std::string_view) -> Status {
    estimate.add_references(kMaxCheckedOverrideCount);
    return estimate.is_saturated() ? make_work_limit_error() : Status();
  });
}

constexpr ValueType kWeight{.kind = ValueType::Kind::kNumber,
                            .name = "Weight",
                            .syntax = "TiB: 0, or 0.000001 to 100,000, rounded to six decimals",
                            .maximum = kMaxWeightTib,
                            .validate_value = validate_weight};
constexpr Field kWeightField{"weight", kWeight, "The capacity"};
constexpr Field kHostField{"host", kName, "The host name"};
constexpr Field kSiteField{"site", kName, "The site of that rack (default: its current one, if any)", kOptional};
constexpr Field kIdFields[] = {kDaemonIdField};
constexpr Field kCreateFields[] = {
    kDaemonIdField,
    kHostField,
    {"rack", kName, "The rack name"},
    kWeightField,
    {"device_class", kName, "The device class, such as ssd", kOptional},
    {"public_key", kPublicKey, "The public key, which the daemon needs to boot", kOptional},
    kSiteField,
};
constexpr Field kReplaceFields[] = {
    kDaemonIdField,
    {"public_key", kPublicKey, "A new public key, with which no current or unreleased disk of the daemon has booted"}};
constexpr Field kRelocateFields[] = {
    kDaemonIdField,
    {"device_class", kNameOrEmpty, "The new device class; empty for none", kOptional},
    {"host", kName, "The new host", kOptional},
    {"rack", kName, "The rack of that host (default: its current one, or for a new host the daemon's)", kOptional},
};
constexpr Field kReweightFields[] = {
    kDaemonIdField,
    kWeightField,
    {"draining", kBoolean, "This is a step towards 0, so the guards count the daemon as drained already", kOptional},
};
constexpr Field kMoveFields[] = {kHostField, {"rack", kName, "The new rack"}, kSiteField};

constexpr CommandType kDaemonTypes[] = {
    {.name = "daemon.create",
     .role = Role::kOperator,
     .summary = "Add a daemon, which is down and out until its first boot",
     .fields = kCreateFields,
     .example = R"({"id": 7, "host": "host7", "rack": "rack0", "weight": 6.82, "device_class": "ssd", )"
                R"("public_key": "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="})",
     .apply_command = create_daemon,
     .estimate_fuel = estimate_tombstone_fuel},
    {.name = "daemon.replace",
     .role = Role::kOperator,
     .summary = "Install a new disk with the same placement",
     .details = "Marks the daemon down, clears its addresses and leaves a tombstone of the old disk. Its next boot "
                "marks it in",
     .consequence = "marks the daemon down and invalidates its key",
     .fields = kReplaceFields,
     .example = R"({"id": 7, "public_key": "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="})",
     .apply_command = update_daemon<replace_daemon>,
     .estimate_fuel = estimate_tombstone_fuel,
     .may_stop_daemon = true,
     .get_traits = get_constant_traits<abi::CommandTraits{.needs_exact_epoch = true}>},
    {.name = "daemon.update",
     .role = Role::kOperator,
     .summary = "Change a daemon's device class or host",
     .details = "Deletes each override that the daemon then violates. `rack` alone changes only the rack of a host "
                "with one daemon",
     .fields = kRelocateFields,
     .needs_optional_field = true,
     .example = R"({"id": 7, "device_class": "nvme", "host": "host8"})",
     .apply_command = relocate_daemon,
     .estimate_fuel = estimate_relocation_fuel,
     .may_empty_domain = [](const JsonValue&) { return true; },
     .get_traits = get_constant_traits<abi::CommandTraits{.may_vacate_scope = true}>},
    {.name = "daemon.reweight",
     .role = Role::kOperator,
     .summary = "Change a daemon's share of the data",
     .fields = kReweightFields,
     .example = R"({"id": 7, "weight": 3.5})",
     .apply_command = update_daemon<reweight_daemon>,
     .estimate_fuel = estimate_exclusion_fuel,
     .may_empty_domain = is_zero_weight},
    {.name = "daemon.mark_in",
     .role = Role::kOperator,
     .summary = "Include a daemon in placement",
     .fields = kIdFields,
     .example = R"({"id": 7})",
     .apply_command = update_daemon<mark_daemon_in>},
    {.name = "daemon.mark_out",
     .role = Role::kOperator,
     .summary = "Exclude a daemon from placement",
     .details = "A boot does not undo this",
     .fields = kIdFields,
     .example = R"({"id": 7})",
     .apply_command = update_daemon<mark_daemon_out>,
     .estimate_fuel = estimate_exclusion_fuel,
     .is_priority = true,
     .may_empty_domain = [](const JsonValue&) { return true; }},
    {.name = "daemon.mark_down",
     .role = Role::kOperator,
     .summary = "Mark a daemon down until its next boot",
     .fields = kIdFields,
     .example = R"({"id": 7})",
     .apply_command = update_daemon<mark_daemon_down>,
     .is_priority = true,
     .may_stop_daemon = true},
    {.name = "daemon.remove",
     .role = Role::kOperator,
     .summary = "Delete a daemon and its attributes",
     .details = "Its disk gets a tombstone, and it leaves the temporary acting sets and the overrides, which placement "
                "version 1 deletes whole. A host, rack or site without a daemon "
                "loses its flags and attributes",
     .consequence = "deletes each daemon, also from the overrides that name it",
     .fields = kIdFields,
     .example = R"({"id": 7})",
     .apply_command = remove_daemon,
     .estimate_fuel = estimate_removal_fuel,
     .may_stop_daemon = true,
     .get_traits = get_constant_traits<abi::CommandTraits{.needs_exact_epoch = true, .may_vacate_scope = true}>},
    {.name = "host.move",
     .role = Role::kOperator,
     .summary = "Move a host to another rack",
     .details = "Deletes each override that then has two daemons in one failure domain. `/v1/topology` gives the "
                "host's `version`",
     .fields = kMoveFields,
     .example = R"({"host": "host7", "rack": "rack1"})",
     .apply_command = move_host,
     .estimate_fuel = estimate_move_fuel,
     .may_empty_domain = [](const JsonValue&) { return true; },
     .get_traits = get_constant_traits<abi::CommandTraits{.may_vacate_scope = true}>},
};

}  // namespace

const CommandFamily kDaemonCommands{"Daemons", kDaemonTypes};

}  // namespace clustermap::module
