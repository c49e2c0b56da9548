#pragma once

#include <set>

#include "feed/publisher/publisher.h"
#include "replica_client/instance_reporter.h"

namespace clustermap::relay {

// Reports the sessions of clients to the gateways, with the host of each that is misplaced: its assignment names
// another. The coverage of a fence depends on those, so they are also reported when they become misplaced, and
// periodically for a gateway that has restarted.
class ClientSessionReporter {
 public:
  ClientSessionReporter(net::EventLoop& loop, ReplicaClient& replica, const feed::Publisher& publisher);

  void report_attachment(const feed::SessionRecord& session);
  void report_detachment(const feed::SessionRecord& session);
  // Call after the publisher has handled `delta`, which is null if any record may have changed.
  void handle_epoch(const pb::EpochDelta* delta);

 private:
  void repeat_reports();

  const feed::Publisher& publisher_;
  InstanceReporter instances_;
  std::set<uint64_t> misplaced_session_ids_;
  uint64_t last_repeated_id_ = 0;
  net::Timer repeat_timer_;
};

}  // namespace clustermap::relay
