#pragma once

#include <optional>

#include "protocol/command.pb.h"

namespace clustermap::replica {

// Checks a command's `order_condition` as it enters the log. A command conflicts with it if it may have freed a
// daemon's id, or the name of a host or a rack, for reuse. The map keeps no trace of that, so the module cannot check
// it.
class OrderConditions {
 public:
  // For each command that enters the log, in order.
  void track_command(const pb::Command& command, uint64_t command_index);
  // Returns the refusal, if any. `last_index` is that of the last command in the log.
  std::optional<pb::CommandError> check_command(const pb::Command& command, uint64_t last_index);

 private:
  // Of the last command that may conflict. Tracking starts at the first condition, and all earlier commands count.
  std::optional<uint64_t> conflict_index_;
};

}  // namespace clustermap::replica
