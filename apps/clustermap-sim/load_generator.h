#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "clustermap-sim/command.h"
#include "clustermap-sim/fleet.h"

namespace clustermap::sim {

using Commands = std::deque<Command>;
// Returns nullopt when the load ends.
using CommandSource = std::function<std::optional<Command>()>;
// The number of answered commands, indexed by CommandStatus.
using StatusCounters = std::array<std::atomic<uint64_t>, kStatusNames.size()>;

// Sends commands as one principal. Each run function blocks, and returns the commands with their outcomes.
class LoadGenerator {
 public:
  // Opens `connection_count` connections in advance, so that the first commands do not wait for a handshake.
  LoadGenerator(const ClusterAccess& access, TimeNs resolution_timeout, size_t connection_count,
                StatusCounters& counters);
  ~LoadGenerator();

  // Sends each command at its `scheduled_time`, whether or not earlier ones have been answered. Each outstanding
  // command needs a connection, so beyond `max_outstanding_count` they wait, and their latency includes that wait.
  Commands run_open_loop(const CommandSource& source, size_t max_outstanding_count);
  // Keeps `writer_count` commands outstanding.
  Commands run_closed_loop(const CommandSource& source, size_t writer_count);
  // Sends `commands` in any order, and resubmits those that meet an unavailable service until `deadline`.
  Commands run_with_retries(std::vector<Command> commands, size_t writer_count, TimeNs deadline);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Submits `bodies` in any order, and resubmits those that meet an unavailable service for up to `timeout`.
Commands submit_commands(const ClusterAccess& access, std::vector<std::string> bodies, TimeNs timeout);
// As submit_commands(). Returns the epoch that holds them all, and throws std::runtime_error unless all are applied.
EpochNumber apply_commands(const ClusterAccess& access, std::vector<std::string> bodies, TimeNs timeout);

}  // namespace clustermap::sim
