#pragma once

#include <map>
#include <optional>
#include <vector>

#include "paxos/types.h"
#include "protocol/command.pb.h"
#include "records/record_set.h"

namespace clustermap::replica {

// The commands that have caused a costly fault after commit. A repetition would delay the log again, and use up the
// fault tokens that the valid commands of its principal need. It is therefore refused until its result may differ:
// - at once after the module has changed,
// - at once after a published record that its first fault read has changed,
// - and otherwise once the map has changed and a delay has passed, which doubles with each fault. A fault does not name
//   the keys that it found absent.
// A worker crash or a divergence may instead be the fault of machines. Its delay starts at a second and needs no
// change, so after their repair a valid command waits at most about as long as they have failed.
class FaultedCommands {
 public:
  // `reproducer` is that of the fault. `records` are the installed ones.
  void add_fault(const pb::CommandResult& result, const std::string& reproducer, const RecordSet& records,
                 paxos::Duration now);
  // Call it for each command that is applied.
  void remove_command(const pb::CommandResult& result);
  bool contains(const pb::Command& command) const { return find_fault(command) != nullptr; }
  // Returns the refusal if `command` must not be executed again.
  std::optional<pb::CommandError> check_repetition(const pb::Command& command, const RecordSet& records,
                                                   paxos::Duration now) const;

 private:
  struct Fault {
    uint64_t command_index = 0;
    int count = 0;
    paxos::Duration retry_time{};
    std::vector<std::string> input_keys;
    Digest input_digest{};             // Of the records with `input_keys`.
    std::optional<Digest> map_digest;  // Absent if the same map may give another result.
  };
  using Key = std::pair<std::string, std::string>;  // The principal and the SHA-256 of the body.

  bool has_principal(const std::string& principal) const;
  const Fault* find_fault(const pb::Command& command) const;

  std::map<Key, Fault> faults_;
};

}  // namespace clustermap::replica
