#pragma once

#include "config/config.h"
#include "paxos/types.h"
#include "store/history.h"

namespace clustermap::replica {

struct Settings {
  paxos::Settings paxos;
  store::Retention retention;
  // Under sustained load, the leader proposes one Commands and one Results entry per interval: every entry costs each
  // member several system calls and thread wakeups, whatever its size. Each Results entry makes an epoch. Fences and
  // revocations do not wait.
  paxos::Duration entry_interval = std::chrono::milliseconds(1);
  // While a command is in progress, the server polls for this long after each input instead of sleeping. 1 ms saves
  // about 0.3 ms per commit. It is off because it costs 0.14 cores per member at 200 commands per second; turn it on if
  // the replica has a core to itself. See journal/accept-time-apply.md.
  paxos::Duration busy_poll_time{};
  // The leader rejects a command that has been the oldest without a result for this long.
  paxos::Duration result_timeout = std::chrono::seconds(5);
  // Commands wait at the leader while those without a result have reached one of these limits.
  uint64_t max_unresolved_commands = 16'384;
  uint64_t max_unresolved_bytes = 16 << 20;
  uint64_t max_unresolved_fuel = 190'000'000;  // Less than two commands with the largest limit.
  // A voter with an intact disk whose snapshot download has lasted this long defers the rest of the history, because a
  // majority may be waiting for its vote.
  paxos::Duration history_deferral_delay = std::chrono::seconds(2);
  // A member takes no entries while the epochs that wait for its stalled disk have this many writes. Each write retains
  // the tree nodes that it replaced, which take a few KiB. A large write counts several times.
  uint64_t max_unpublished_writes = 50'000;
  // A page of history delays other work. Only parse_settings() sets this, because a simulation must not use real time.
  store::PageTimer::Limit page_time_limit;
  // Tokens of a principal for commands that fault after commit. The table [gateway] sets it.
  int64_t fault_burst = 64;
  // Execute a command when its entry is accepted, so that the command and its result share one fsync. Otherwise it is
  // executed when its entry is chosen. journal/accept-time-apply.md compares both.
  bool apply_at_accept = true;
};

// Throws std::runtime_error if the table [replica] has an unknown or out-of-range setting.
Settings parse_settings(const NodeConfig& config);

}  // namespace clustermap::replica
