#include "replica/order_conditions.h"

#include <fmt/core.h>

#include "protocol/command_patterns.h"
#include "replica/context.h"

namespace clustermap::replica {

void OrderConditions::track_command(const pb::Command& command, uint64_t command_index) {
  if (!untracked_index_) return;
  // From a finalization on, the caller must use the module's conditions.
  if (command.kind() == pb::Command::ACTIVATE_MODULE) untracked_index_ = command_index;
  if (command.kind() == pb::Command::REPAIR) last_dependency_index_ = last_vacating_index_ = command_index;
  if (command.kind() != pb::Command::MAP) return;
  if (may_change_dependencies(command.body())) {
    last_dependency_index_ = command_index;
    if (may_vacate_scope(command.body())) last_vacating_index_ = command_index;
  }
  if (command.order_condition().has_import_number()) {
    last_import_indexes_[command.order_condition().import_number() % last_import_indexes_.size()] = command_index;
  } else if (command.request_id().starts_with("import-")) {
    last_unnumbered_import_index_ = command_index;
  }
}

std::optional<pb::CommandError> OrderConditions::check_command(const pb::Command& command, uint64_t last_index) {
  if (!command.has_order_condition()) return std::nullopt;
  if (!untracked_index_) untracked_index_ = last_index;
  const pb::Command::OrderCondition& condition = command.order_condition();
  const uint64_t import_index = last_import_indexes_[condition.import_number() % last_import_indexes_.size()];
  // With `if_changes_hash`, the module checks every dependency but the reuse of an id or a name.
  const uint64_t undo_index = has_changes_hash(command.body()) ? last_vacating_index_ : last_dependency_index_;
  const uint64_t conflict_index =
      std::max(*untracked_index_,
               condition.has_import_number() ? std::max(import_index, last_unnumbered_import_index_) : undo_index);
  if (conflict_index <= condition.checked_index()) return std::nullopt;
  return make_error(ErrorCode::kVersionMismatch,
                    fmt::format("command {} may conflict with this one, and if_no_conflict_after is {}", conflict_index,
                                condition.checked_index()));
}

}  // namespace clustermap::replica
