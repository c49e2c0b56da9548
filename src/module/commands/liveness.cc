// The controller's commands. Each names the boot that it concerns, so a delayed or repeated one changes nothing.
#include <algorithm>

#include "map/capacity_state.h"
#include "map/flags.h"
#include "map/tombstones.h"
#include "module/capacity.h"
#include "module/commands/daemon_state.h"
#include "module/commands/feature.h"
#include "module/commands/table.h"

namespace clustermap::module {
namespace {

constexpr auto kFirstFailureReason = static_cast<size_t>(fb::DownReason::Reports);
constexpr auto kFailureReasons = std::span(map::kDownReasonNames).subspan(kFirstFailureReason, 3);

Status check_flag_unset(const RecordReader& records, std::string_view flag, const fb::DaemonT& daemon) {
  if (!map::is_flag_set(records, flag, daemon.host, daemon.rack)) return {};
  return make_error(kBlockedByFlag, "id", "flag ", flag, " applies to daemon ", daemon.id);
}

Status check_boot_epoch(const Command& command, std::string_view field, const fb::DaemonT& daemon) {
  const EpochNumber epoch = command.fields.get_number(field);
  if (epoch == daemon.up_from_epoch) return {};
  return make_error(kStaleBoot, field, field, " is ", epoch, ", but daemon ", daemon.id, " has up_from_epoch ",
                    daemon.up_from_epoch);
}

Status boot_daemon(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  if (!std::ranges::equal(daemon.public_key, command.fields.get_text("public_key"), std::equal_to<uint8_t>())) {
    return make_error(kFailedPrecondition, "public_key", "public_key is not the key of daemon ", daemon.id);
  }
  RETURN_IF_ERROR(check_boot_epoch(command, "previous_up_from_epoch", daemon));
  RETURN_IF_ERROR(check_flag_unset(transaction, "noup", daemon));
  daemon.features = command.fields.get_number("features");
  if (const std::string name = find_missing_feature(transaction, daemon.features); !name.empty()) {
    return make_error(kFailedPrecondition, "features", "daemon ", daemon.id, " lacks the required feature ", name);
  }
  daemon.up = true;
  daemon.is_imported = false;
  daemon.serves_by_peering = command.fields.get_number("serves_by_peering") != 0;
  daemon.down_reason = fb::DownReason::Unknown;
  daemon.down_reporters.clear();
  if (!daemon.instance_id.empty() && daemon.instance_id != command.fields.get_text("instance_id")) {
    daemon.replaced_up_from_epoch = daemon.up_from_epoch;
  }
  // A returned disk knows only this boot as the end of its absence.
  if (!daemon.earlier_ranges.empty() && daemon.up_from_epoch < daemon.attached_epoch)
    daemon.attached_epoch = transaction.get_header().epoch;
  daemon.up_from_epoch = transaction.get_header().epoch;
  daemon.instance_id = command.fields.get_text("instance_id");
  daemon.addresses.clear();
  for (const JsonValue& address : command.fields.get_member("addresses").children)
    daemon.addresses.push_back(address.text);
  if (daemon.mark_in_on_boot && !daemon.is_in && check_flag_unset(transaction, "noin", daemon)) {
    // A boot waits for no check of capacity, so the controller marks the daemon in once that fits.
    const bool may_overfill =
        transaction.find_record(map::kMayOverfillKey) ||
        (daemon.fullness == fb::Fullness::Unreported && transaction.find_record(map::kUsageFactorKey));
    if (may_overfill && daemon.weight > 0) {
      transaction.send_write(map::make_deferred_mark_in_key(daemon.id), concatenate_text(daemon.up_from_epoch));
    } else {
      daemon.is_in = true;
    }
  }
  if (daemon.is_in) daemon.mark_in_on_boot = false;
  return {};
}

Status mark_booted_daemon_in(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  RETURN_IF_ERROR(check_boot_epoch(command, "up_from_epoch", daemon));
  if (daemon.is_in) return {};
  if (!daemon.up || !daemon.mark_in_on_boot)
    return make_error(kFailedPrecondition, "id", "daemon ", daemon.id, " waits for no mark-in");
  RETURN_IF_ERROR(check_flag_unset(transaction, "noin", daemon));
  transaction.send_write(map::make_deferred_mark_in_key(daemon.id), std::nullopt);
  daemon.is_in = true;
  daemon.mark_in_on_boot = false;
  return {};
}

// A boot command names the `up_from_epoch` that it replaces, so changing that ends every pending one.
// No process has booted, so what was declared of the latest boot and of its disk still applies.
Status cancel_boot(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  RETURN_IF_ERROR(check_boot_epoch(command, "up_from_epoch", daemon));
  if (daemon.up) return make_error(kFailedPrecondition, "id", "daemon ", daemon.id, " is up");
  const uint64_t boot_epoch = daemon.up_from_epoch;
  const uint64_t epoch = transaction.get_header().epoch;
  // A declaration of loss must follow `up_from_epoch`, and precede the next boot.
  daemon.up_from_epoch = map::is_disk_lost(daemon, daemon.lost_epoch) ? std::max(boot_epoch + 1, epoch - 1) : epoch;
  for (uint64_t* lost_epoch : {&daemon.lost_epoch, &daemon.disk_lost_epoch}) {
    if (*lost_epoch > boot_epoch) *lost_epoch = epoch;
  }
  if (boot_epoch != 0 && daemon.stopped_boot_epoch == boot_epoch) daemon.stopped_boot_epoch = daemon.up_from_epoch;
  return {};
}

Status fail_daemon(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  RETURN_IF_ERROR(check_boot_epoch(command, "up_from_epoch", daemon));
  if (!daemon.up) return make_error(kFailedPrecondition, "id", "daemon ", daemon.id, " is already down");
  const bool is_failure = command.fields.get_text("reason") != "shutdown";
  if (is_failure) RETURN_IF_ERROR(check_flag_unset(transaction, "nodown", daemon));
  set_down(daemon, transaction.get_header().timestamp_ms,
           static_cast<fb::DownReason>(kFirstFailureReason + command.fields.get_number("reason")));
  if (const JsonValue* reporters = command.fields.find_member("reporters")) {
    for (const JsonValue& id : reporters->children) daemon.down_reporters.push_back(id.number);
  }
  if (is_failure) ++daemon.recent_down_count;
  return {};
}

Status confirm_daemon_stopped(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  RETURN_IF_ERROR(check_boot_epoch(command, "up_from_epoch", daemon));
  if (daemon.up) RETURN_IF_ERROR(require_force(command, "id", "daemon ", daemon.id, " is up, so it may be running"));
  // The library's features say nothing about the program, except for this one, which came with the declaration.
  if (const auto id =
          daemon.serves_by_peering ? find_daemon_without(transaction, Feature::kNamespaces) : std::nullopt) {
    RETURN_IF_ERROR(require_force(command, "id", "daemon ", *id, " has not called enable_namespaces(), so it may be ",
                                  "written for release 0.5, and would not stop daemon ", daemon.id,
                                  " if that still runs"));
  }
  set_down(daemon, transaction.get_header().timestamp_ms, fb::DownReason::MarkedDown);
  daemon.stopped_boot_epoch = daemon.up_from_epoch;
  return {};
}

Status mark_failed_daemon_out(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  RETURN_IF_ERROR(check_boot_epoch(command, "up_from_epoch", daemon));
  if (daemon.up || !daemon.is_in) {
    return make_error(kFailedPrecondition, "id", "daemon ", daemon.id, " is ", daemon.up ? "up" : "already out");
  }
  RETURN_IF_ERROR(check_flag_unset(transaction, "noout", daemon));
  if (!transaction.seek_key(make_rack_up_index_prefix(daemon.rack))) {
    return make_error(kUnsafeChange, "id", "every daemon of rack ", daemon.rack, " is down");
  }
  daemon.is_in = false;
  daemon.mark_in_on_boot = true;
  return {};
}

// As update_daemon, and then `kCheckRatio` if the daemon counted in the ratios. A shutdown is a fact, and is exempt.
template <auto kModifyDaemon, Status (*kCheckRatio)(const RecordReader&)>
Status update_within_ratio(Transaction& transaction, const Command& command) {
  const auto* daemon =
      map::find_decoded<fb::Daemon>(transaction, map::make_daemon_key(command.fields.get_number("id")));
  RETURN_IF_ERROR(update_daemon<kModifyDaemon>(transaction, command));
  const bool is_exempt = !is_serving(*daemon) || command.is_forced || command.fields.get_text("reason") == "shutdown";
  return is_exempt ? Status() : kCheckRatio(transaction);
}

Status set_daemon_full(Transaction&, const Command& command, fb::DaemonT& daemon) {
  RETURN_IF_ERROR(check_boot_epoch(command, "up_from_epoch", daemon));
  if (!daemon.up) return make_error(kFailedPrecondition, "id", "daemon ", daemon.id, " is down");
  daemon.fullness = command.fields.get_number("full") != 0 ? fb::Fullness::Full : fb::Fullness::Available;
  return {};
}

// Ignores a daemon that has been removed, so that it fails no other command of a batch.
Status set_daemon_source(Transaction& transaction, const Command& command) {
  fb::DaemonSourceT source;
  source.id = command.fields.get_number("id");
  source.address = command.fields.get_text("source_address");
  const std::string key = map::make_daemon_source_key(source.id);
  RETURN_IF_ERROR(check_record_version<fb::DaemonSource>(transaction, command, key));
  const auto* stored = map::find_decoded<fb::DaemonSource>(transaction, key);
  if (stored != nullptr && map::to_view(stored->address()) == source.address) return {};
  return transaction.find_record(map::make_daemon_key(source.id)) ? transaction.put_record(key, source) : Status();
}

Status validate_ip_address(JsonValue& value) {
  const auto address = map::parse_ip_address(value.text);
  if (!address) return make_value_error("an IP address");
  value.text = map::format_ip_address(*address);
  return {};
}

Status validate_socket_address(JsonValue& value) {
  const auto address = map::parse_socket_address(value.text);
  if (!address) return make_value_error("IP:PORT, such as 192.0.2.7:6800 or [2001:db8::7]:6800");
  value.text = map::format_socket_address(*address);
  return {};
}

constexpr ValueType kReasonChoice = map::make_choice_type({}, kFailureReasons);
constexpr ValueType kIpAddress = make_string_type("An IP address", validate_ip_address);
constexpr ValueType kSocketAddress = make_string_type("IP:PORT", validate_socket_address);

constexpr Field kBootEpochField{"up_from_epoch", kUnsigned, "Identifies the boot"};
constexpr Field kBootFields[] = {
    kDaemonIdField,
    {"instance_id", kInstanceId, "The process that boots"},
    {"public_key", kPublicKey, "The key that it has proved"},
    {"addresses", kList<kSocketAddress, kMaxDaemonAddressCount>, "The addresses that it publishes"},
    {"previous_up_from_epoch", kUnsigned, "Identifies the boot that this one replaces"},
    {"features", kUnsigned, "The bits of the features that it has", kOptional},
    {"serves_by_peering", kBoolean, "It serves on a stale map", kOptional},
};
constexpr Field kFailFields[] = {
    kDaemonIdField,
    kBootEpochField,
    {"reason", kReasonChoice, "The evidence"},
    {"reporters", kList<kDaemonId, map::kMaxDownReporterCount>, "Some of the daemons that reported it", kOptional}};
constexpr Field kSourceFields[] = {kDaemonIdField,
                                   {"source_address", kIpAddress, "The address from which it connects"}};
constexpr Field kFullDaemonFields[] = {kDaemonIdField, kBootEpochField, {"full", kBoolean, "Whether it is full"}};
constexpr Field kBootIdentityFields[] = {kDaemonIdField, kBootEpochField};

constexpr CommandType kLivenessTypes[] = {
    {.name = "daemon.boot",
     .role = Role::kController,
     .summary = "Mark a daemon up, and in if it is new, replaced or was marked out automatically",
     .fields = kBootFields,
     .apply_command = update_daemon<boot_daemon>},
    {.name = "daemon.auto_in",
     .role = Role::kController,
     .summary = "Mark a daemon in whose boot has left that to the capacity guard",
     .fields = kBootIdentityFields,
     .apply_command = update_daemon<mark_booted_daemon_in>},
    {.name = "daemon.cancel_boot",
     .role = Role::kController,
     .summary = "Renew the `up_from_epoch` of a down daemon that has shut down",
     .details = "No delayed boot notice can then mark it up",
     .fields = kBootIdentityFields,
     .apply_command = update_daemon<cancel_boot>},
    {.name = "daemon.fail",
     .role = Role::kController,
     .summary = "Mark a daemon down",
     .details = "Except for `shutdown`, respects the 30% minimum until 4 beacon timeouts of silence, and counts "
                "failures less than 10 minutes apart in `recent_down_count`",
     .fields = kFailFields,
     .apply_command = update_within_ratio<fail_daemon, check_up_ratio>},
    {.name = "daemon.confirm_stopped",
     .role = Role::kOperator,
     .summary = "Declare that the process of a daemon's boot is powered off, so that barriers stop waiting for it",
     .details =
         "Its data is not lost, so PGs still wait for it. A daemon that is up needs `force`, and is marked down. "
         "So does any while a daemon is up that may be written for 0.5",
     .consequence = "lets a fenced instance write if that process still runs, and most other daemons are cut off with "
                    "it or were written for 0.5",
     .fields = kBootIdentityFields,
     .example = R"({"id": 7, "up_from_epoch": 120})",
     .apply_command = update_daemon<confirm_daemon_stopped>,
     .is_priority = true,
     .may_stop_daemon = true},
    {.name = "daemon.auto_out",
     .role = Role::kController,
     .summary = "Mark a down daemon out",
     .details = "Respects the 75% minimum, and is rejected while its whole rack is down",
     .fields = kBootIdentityFields,
     .apply_command = update_within_ratio<mark_failed_daemon_out, check_in_ratio>},
    {.name = "daemon.set_full",
     .role = Role::kController,
     .summary = "Record that a daemon reports its status, and whether it is full",
     .fields = kFullDaemonFields,
     .apply_command = update_daemon<set_daemon_full>},
    {.name = "daemon.set_source",
     .role = Role::kController,
     .summary = "Record a daemon's source address, for the guard of `blocklist.add`",
     .details = "It makes no epoch",
     .fields = kSourceFields,
     .apply_command = set_daemon_source},
};

}  // namespace

const CommandFamily kLivenessCommands{"Liveness", kLivenessTypes};

}  // namespace clustermap::module
