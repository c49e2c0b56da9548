// The controller's commands. Each names the boot that it concerns, so a delayed or repeated one changes nothing.
#include <algorithm>
#include <array>

#include "map/flags.h"
#include "module/capacity.h"
#include "module/commands/daemon_state.h"
#include "module/commands/table.h"

namespace clustermap::module {
namespace {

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
  daemon.up = true;
  daemon.up_from_epoch = transaction.get_header().epoch;
  daemon.instance_id = command.fields.get_text("instance_id");
  daemon.addresses.clear();
  for (const JsonValue& address : command.fields.get_member("addresses").children)
    daemon.addresses.push_back(address.text);
  if (daemon.mark_in_on_boot && check_flag_unset(transaction, "noin", daemon)) daemon.is_in = true;
  if (daemon.is_in) daemon.mark_in_on_boot = false;
  return {};
}

// A boot command names the `up_from_epoch` that it replaces, so changing that ends every pending one.
Status cancel_boot(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  RETURN_IF_ERROR(check_boot_epoch(command, "up_from_epoch", daemon));
  if (daemon.up) return make_error(kFailedPrecondition, "id", "daemon ", daemon.id, " is up");
  daemon.up_from_epoch = transaction.get_header().epoch;
  return {};
}

Status fail_daemon(Transaction& transaction, const Command& command, fb::DaemonT& daemon) {
  RETURN_IF_ERROR(check_boot_epoch(command, "up_from_epoch", daemon));
  if (!daemon.up) return make_error(kFailedPrecondition, "id", "daemon ", daemon.id, " is already down");
  const bool is_failure = command.fields.get_text("reason") != "shutdown";
  if (is_failure) RETURN_IF_ERROR(check_flag_unset(transaction, "nodown", daemon));
  set_down(daemon, transaction.get_header().timestamp_ms);
  if (is_failure) ++daemon.recent_down_count;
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

constexpr std::array<std::string_view, 3> kReasons = {"reports", "beacon_timeout", "shutdown"};

constexpr Field kBootFields[] = {
    {"id", validate_daemon_id},
    {"instance_id", validate_instance_id},
    {"public_key", validate_public_key},
    {"addresses", validate_list<validate_socket_address, kMaxDaemonAddressCount>},
    {"previous_up_from_epoch", validate_unsigned},
};
constexpr Field kFailFields[] = {
    {"id", validate_daemon_id}, {"up_from_epoch", validate_unsigned}, {"reason", validate_choice<kReasons>}};
constexpr Field kSourceFields[] = {{"id", validate_daemon_id}, {"source_address", validate_ip_address}};
constexpr Field kBootIdentityFields[] = {{"id", validate_daemon_id}, {"up_from_epoch", validate_unsigned}};

}  // namespace

const CommandType kDaemonBoot{"daemon.boot", Role::kController, kBootFields, update_daemon<boot_daemon>};
const CommandType kDaemonCancelBoot{"daemon.cancel_boot", Role::kController, kBootIdentityFields,
                                    update_daemon<cancel_boot>};
const CommandType kDaemonFail{"daemon.fail", Role::kController, kFailFields,
                              update_within_ratio<fail_daemon, check_up_ratio>};
const CommandType kDaemonAutoOut{"daemon.auto_out", Role::kController, kBootIdentityFields,
                                 update_within_ratio<mark_failed_daemon_out, check_in_ratio>};
const CommandType kDaemonSetSource{"daemon.set_source", Role::kController, kSourceFields, set_daemon_source};

}  // namespace clustermap::module
