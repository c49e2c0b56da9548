#pragma once

#include <set>

#include "paxos/types.h"
#include "protocol/command.pb.h"

namespace clustermap::replica {

// Decides when the leader admits no change of placement, so that the next attempt of a guarded command, whose evidence
// such a change has made stale, reaches the log on the placement that it was checked on. Only liveness depends on it:
// the module rejects stale evidence in any case. Does no I/O.
class PlacementHold {
 public:
  // A hold ends earlier once each command that it serves has another result than `stale_evidence`.
  static constexpr paxos::Duration kMaxDuration = std::chrono::seconds(2);

  // `request_key` names the request, because a result with `stale_evidence` has no request id.
  void record_result(const std::string& request_key, const pb::CommandResult& result, paxos::Duration now);
  bool is_active(paxos::Duration now) const { return start_time_ <= now && now < end_time_; }

 private:
  std::set<std::string> requests_;  // Their keys.
  paxos::Duration start_time_{};
  paxos::Duration end_time_{};
};

}  // namespace clustermap::replica
