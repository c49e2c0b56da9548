#pragma once

#include "gateway/commands/fault_list.h"
#include "protocol/worker.pb.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Asks the replica for faults after commit, newest first. `newest_index` 0 starts at the end of the log.
pb::ReplicaRequest make_faults_request(CommandIndex newest_index, uint32_t limit);

// Records faults before commit and shares them with the other gateways at a limited rate.
class FaultTracker {
 public:
  FaultTracker(net::EventLoop& loop, ReplicaClient& replica);

  void record_fault(const pb::Invocation& invocation, const pb::CommandError& error);
  void handle_shared_report(std::string_view payload);
  const FaultList& get_list() const { return list_; }
  // The newest fault of each cause, before or after commit. One after commit has no body, and appears within about 1 s.
  FaultList::Reports list_latest_by_cause() const;

 private:
  void read_committed_faults();
  void add_committed_fault(const pb::CommandResult& result);

  ReplicaClient& replica_;
  FaultList list_;
  net::Timer rate_timer_;
  size_t shared_bytes_ = 0;  // In the current second.
  std::map<std::string, std::shared_ptr<const pb::FaultReport>> committed_by_cause_;
  CommandIndex next_committed_index_ = 1;
  double read_fault_count_ = 0;  // The replica's count before the last complete read.
  bool is_reading_ = false;
};

}  // namespace clustermap::gateway
