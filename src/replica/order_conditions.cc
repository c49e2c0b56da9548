#include "replica/order_conditions.h"

#include <fmt/core.h>

#include "replica/context.h"

namespace clustermap::replica {

void OrderConditions::track_command(const pb::Command& command, uint64_t command_index) {
  if (conflict_index_ && (command.kind() == pb::Command::REPAIR || command.kind() == pb::Command::ACTIVATE_MODULE ||
                          command.traits().may_vacate_scope())) {
    conflict_index_ = command_index;
  }
}

std::optional<pb::CommandError> OrderConditions::check_command(const pb::Command& command, uint64_t last_index) {
  if (!command.has_order_condition()) return std::nullopt;
  if (!conflict_index_) conflict_index_ = last_index;
  const uint64_t checked_index = command.order_condition().checked_index();
  if (*conflict_index_ <= checked_index) return std::nullopt;
  return make_error(ErrorCode::kVersionMismatch,
                    fmt::format("command {} may conflict with this one, and if_no_conflict_after is {}",
                                *conflict_index_, checked_index));
}

}  // namespace clustermap::replica
