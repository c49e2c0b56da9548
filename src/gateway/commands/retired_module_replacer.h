#pragma once

#include "gateway/commands/offered_module.h"
#include "gateway/commands/relay_release_check.h"
#include "gateway/commands/submitter.h"

namespace clustermap::gateway {

// Finalizes the upgrade by itself if the active module is retired, because the cluster then serves no command.
// The conversion is a command in the log, so the members need not have stopped at the same index.
class RetiredModuleReplacer {
 public:
  RetiredModuleReplacer(net::EventLoop& loop, const OfferedModule& offered_module, const ReplicaClient& replica,
                        Submitter& submitter, RelayQueries& relays, const HealthMonitor& health);

 private:
  bool is_finalization_due();
  void submit_finalization();
  // Logs `reason` unless it is empty, and permits the next attempt.
  void finish_attempt(const std::string& reason);

  const OfferedModule& offered_module_;
  const ReplicaClient& replica_;
  Submitter& submitter_;
  net::Timer timer_;
  std::string checked_module_;  // The hash to which `is_retired_` refers.
  bool is_retired_ = false;
  net::Clock::time_point next_attempt_time_;  // The maximum during an attempt.
};

}  // namespace clustermap::gateway
