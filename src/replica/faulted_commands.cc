#include "replica/faulted_commands.h"

#include <algorithm>

#include "records/sha256.h"

namespace clustermap::replica {
namespace {

// The fault tokens still limit a command that has been evicted.
constexpr size_t kMaxFaultCount = 1024;

}  // namespace

void FaultedCommands::add_fault(const pb::CommandResult& result) {
  command_indexes_[{result.principal(), result.body_sha256()}] = result.command_index();
  if (command_indexes_.size() > kMaxFaultCount) {
    command_indexes_.erase(
        std::ranges::min_element(command_indexes_, {}, [](const auto& entry) { return entry.second; }));
  }
}

void FaultedCommands::remove_command(const pb::CommandResult& result) {
  if (has_principal(result.principal())) command_indexes_.erase({result.principal(), result.body_sha256()});
}

// Only the commands of a principal with a fault are hashed.
bool FaultedCommands::contains(const pb::Command& command) const {
  return has_principal(command.principal()) &&
         command_indexes_.contains({command.principal(), std::string(to_view(compute_sha256({command.body()})))});
}

bool FaultedCommands::has_principal(const std::string& principal) const {
  if (command_indexes_.empty()) return false;
  const auto entry = command_indexes_.lower_bound({principal, ""});
  return entry != command_indexes_.end() && entry->first.first == principal;
}

}  // namespace clustermap::replica
