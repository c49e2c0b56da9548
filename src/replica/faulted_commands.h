#pragma once

#include <map>
#include <string>

#include "protocol/command.pb.h"

namespace clustermap::replica {

// The commands that have caused a costly fault after commit. A repetition of one waits in a flow of its own, so that it
// does not use up the fault tokens that the valid commands of its principal need.
class FaultedCommands {
 public:
  void add_fault(const pb::CommandResult& result);
  // Call it for each command that is applied.
  void remove_command(const pb::CommandResult& result);
  bool contains(const pb::Command& command) const;

 private:
  using Key = std::pair<std::string, std::string>;  // The principal and the SHA-256 of the body.

  bool has_principal(const std::string& principal) const;

  std::map<Key, uint64_t> command_indexes_;  // Of the latest fault.
};

}  // namespace clustermap::replica
