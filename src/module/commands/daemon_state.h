#pragma once

#include "module/commands/command.h"

// Daemon state transitions that the operator's commands and the controller's share.
namespace clustermap::module {

inline constexpr Field kDaemonIdField{"id", kDaemonId, "The daemon id"};

// Returns the daemon that `id` names, after checking `if_version`.
Result<fb::DaemonT> load_daemon(const RecordReader& records, const Command& command);
Status store_daemon(Transaction& transaction, fb::DaemonT& daemon);

// Returns `failed_precondition` if `host_daemon`, which is another daemon of the same host or null, has another rack.
Status check_rack(const fb::DaemonT& daemon, const fb::Daemon* host_daemon);
// Checks the rack of a daemon that the map lacks, and the limit on the number of daemons.
Status check_new_daemon(const RecordReader& records, const fb::DaemonT& daemon);

// The handler of a command that `kModifyDaemon` applies to one existing daemon.
template <Status (*kModifyDaemon)(Transaction&, const Command&, fb::DaemonT&)>
Status update_daemon(Transaction& transaction, const Command& command) {
  auto daemon = load_daemon(transaction, command);
  RETURN_IF_ERROR(daemon);
  RETURN_IF_ERROR(kModifyDaemon(transaction, command, *daemon));
  return store_daemon(transaction, *daemon);
}

// Return `unsafe_change` if too little of the weight is up, or in.
Status check_up_ratio(const RecordReader& records);
Status check_in_ratio(const RecordReader& records);

// Call it for a daemon that the command takes out of a PG's placement. If its disk is imported, a daemon that was
// written for release 0.6 would not wait for it, so the command is guarded as if it erased the disk. Until a daemon is
// up, it is a correction of the import.
void guard_imported_disk(Transaction& transaction, const Command& command, DaemonId id);

// Does nothing if `daemon` is down.
void set_down(fb::DaemonT& daemon, int64_t timestamp_ms, fb::DownReason reason);

}  // namespace clustermap::module
