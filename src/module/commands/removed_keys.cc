#include "map/removed_key.h"
#include "module/commands/daemon_state.h"
#include "module/commands/retired_disks.h"
#include "module/commands/table.h"

namespace clustermap::module {
namespace {

// Any other change of the key would let an empty disk pass for the old one, which is what daemon.replace prevents.
Status set_daemon_key(Transaction& transaction, const Command& command) {
  const DaemonId id = command.fields.get_number("id");
  const std::string key = map::make_daemon_key(id);
  const auto* record = map::find_decoded<fb::Daemon>(transaction, key);
  if (record == nullptr) return make_error(kNotFound, "id", "daemon ", id, " does not exist");
  RETURN_IF_ERROR(check_version(command, record->version()));
  const std::string_view old_key = map::to_view(record->public_key());
  const std::string_view new_key = command.fields.get_text("public_key", map::kRemovedPublicKey);
  if (!old_key.empty() && old_key != new_key && old_key != map::kRemovedPublicKey &&
      new_key != map::kRemovedPublicKey) {
    return make_error(kFailedPrecondition, "public_key", "the key of daemon ", id,
                      " is not removed; daemon.replace gives a new disk its key");
  }
  if (new_key != map::kRemovedPublicKey) RETURN_IF_ERROR(check_key_is_not_retired(transaction, id, new_key));
  fb::DaemonT daemon = map::unpack_record(*record);
  daemon.public_key.assign(new_key.begin(), new_key.end());
  return transaction.put_record(key, daemon);
}

constexpr Field kDaemonKeyFields[] = {
    kDaemonIdField,
    {"public_key", kPublicKey, "The key of the daemon's present disk (default: remove the key)", kOptional}};

constexpr CommandType kRemovedKeyTypes[] = {
    {.name = "daemon.set_key",
     .role = Role::kAdmin,
     .summary =
         "Remove a daemon's key for review after a restore, or put it back, or give a daemon without a key its first",
     .details = "The daemon keeps its data and its state. For a new disk, use `daemon.replace`",
     .fields = kDaemonKeyFields,
     .example = R"({"id": 7})",
     .apply_command = set_daemon_key,
     .estimate_fuel = estimate_tombstone_fuel},
};

}  // namespace

const CommandFamily kRemovedKeyCommands{"Removed keys", kRemovedKeyTypes};

}  // namespace clustermap::module
