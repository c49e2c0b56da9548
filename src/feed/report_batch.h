#pragma once

#include <vector>

#include "feed/freshness.h"
#include "feed/metrics.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::feed {

// Collects what an agent or a relay tells its upstream relay, in requests that are within the size limit.
class ReportBatch {
 public:
  void add_attachment(pb::DownstreamReport::Subscriber attached);
  void add_held_epoch(uint64_t id, EpochNumber epoch);
  void add_notice(uint64_t id, const pb::DaemonNotice& notice);
  void add_detachment(uint64_t id);
  void add_metrics(const Metrics& metrics);
  void add_fleet_status(pb::FleetStatus status);
  void add_daemon_delays(const pb::DaemonDelays& delays);
  void add_credential_request(const pb::AgentKey& key);
  void add_agent_statuses(const pb::AgentStatuses& statuses);
  void add_agent_list(const std::vector<uint64_t>& hashes);

  bool is_empty() const { return requests_.empty(); }
  std::vector<pb::SubscriberRequest> take_requests() { return std::exchange(requests_, {}); }

 private:
  // Returns a report with room for an entry of `entry_bytes`.
  pb::DownstreamReport& reserve_entry(size_t entry_bytes);

  std::vector<pb::SubscriberRequest> requests_;
  size_t last_report_bytes_ = 0;
};

}  // namespace clustermap::feed
