#pragma once

#include <map>
#include <string>

#include "protocol/command.pb.h"

namespace clustermap::replica {

// What a command has in common with the costly faults of its principal. Each class has flows of its own, so that it
// does not use up the fault tokens that the valid commands of the principal need.
enum class FaultClass : uint8_t { kNone, kSameSubject, kSameBody };

// The bodies and the subjects (see CommandTraits.subject_hash) that have caused a costly fault after commit.
class FaultedCommands {
 public:
  // Returns the class that pays for the fault of a command of `fault_class`. The subject pays unless the principal's
  // faults have so many subjects that the principal is their common cause. `subject_hash` is 0 for none.
  FaultClass add_fault(const pb::CommandResult& result, uint32_t subject_hash, FaultClass fault_class);
  // Call it for each command that is applied.
  void record_applied_command(const pb::CommandResult& result);
  FaultClass classify_command(const pb::Command& command) const;

 private:
  using Key = std::pair<std::string, std::string>;  // The principal and the SHA-256 of the body.
  using FaultTimes = std::map<uint32_t, int64_t>;   // The timestamp of the latest fault, by subject.

  bool has_principal(const std::string& principal) const;
  void remove_expired_subjects(int64_t now_ms);

  std::map<Key, uint64_t> command_indexes_;                  // Of the latest fault.
  std::map<std::string, FaultTimes, std::less<>> subjects_;  // By principal.
  int64_t expiry_check_time_ms_ = 0;
};

}  // namespace clustermap::replica
