#pragma once

#include <array>
#include <optional>

#include "protocol/command.pb.h"

namespace clustermap::replica {

// Checks a command's `order_condition` as it enters the log. The module of release 0.4 lacks the conditions of
// module/batch_conditions.h, and a refusal by the leader changes no result that a member of that release computes.
class OrderConditions {
 public:
  // For each command that enters the log, in order.
  void track_command(const pb::Command& command, uint64_t command_index);
  // Returns the refusal, if any. `last_index` is that of the last command in the log.
  std::optional<pb::CommandError> check_command(const pb::Command& command, uint64_t last_index);

 private:
  // Tracking starts at the first condition, so every command up to this index counts as a conflict.
  std::optional<uint64_t> untracked_index_;
  uint64_t last_dependency_index_ = 0;
  uint64_t last_vacating_index_ = 0;
  uint64_t last_unnumbered_import_index_ = 0;
  std::array<uint64_t, 256> last_import_indexes_{};  // By `import_number` modulo the size.
};

}  // namespace clustermap::replica
