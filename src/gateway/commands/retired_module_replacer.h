#pragma once

#include "gateway/services.h"

namespace clustermap::gateway {

// Finalizes the upgrade by itself if the active module is retired, because the cluster then serves no command.
// The conversion is a command in the log, so the members need not have stopped at the same index.
class RetiredModuleReplacer {
 public:
  explicit RetiredModuleReplacer(Services& services);

 private:
  bool is_finalization_due();
  void submit_finalization();
  // Logs `reason` unless it is empty, and permits the next attempt.
  void finish_attempt(const std::string& reason);

  Services& services_;
  net::Timer timer_;
  std::string checked_module_;  // The hash to which `is_retired_` refers.
  bool is_retired_ = false;
  net::Clock::time_point next_attempt_time_;  // The maximum during an attempt.
};

}  // namespace clustermap::gateway
