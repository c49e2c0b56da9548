#pragma once

#include "module/commands/command.h"

namespace clustermap::module {

// Judges consecutive commands without `force` by their net effect on daemons and pools, so that neither small steps
// nor the order of a batch change the verdict.
class ChangeGuard {
 public:
  ChangeGuard(const Transaction& transaction, bool is_batch) : transaction_(transaction), is_batch_(is_batch) {}

  // Call after each command of the request, in order. The writes of an exempt command are not judged.
  void record_command(bool is_exempt);
  // Call before each exempt command, and after the last command. Returns `unsafe_change`, and sets the batch index to
  // the last command that wrote the record at fault.
  Status check_changes();

 private:
  const Transaction& transaction_;
  bool is_batch_;
  // For each command, the number of changes after it.
  std::vector<size_t> change_counts_;
  size_t first_unchecked_index_ = 0;
};

}  // namespace clustermap::module
