#pragma once

#include "feed/publisher/distributor.h"
#include "feed/publisher/downstream_index.h"
#include "feed/publisher/host_representatives.h"

namespace clustermap::feed {

// Combines the delays that a publisher measures with those that the relays below it report, for its upstream.
class DeliveryReporter {
 public:
  DeliveryReporter(PublisherContext& context, const DownstreamIndex& index, Distributor& distributor)
      : context_(context), index_(index), distributor_(distributor), monitor_(distributor.get_monitor()) {}

  // Call it before the report is applied to `relay.subtree`.
  void handle_relay_report(Downstream& relay, const pb::DownstreamReport& report);
  // Call it in each slice. Reports to the upstream at once when daemons start to lag, and rarely while none does.
  void report_daemon_delays(TimePoint now);
  // Reports the agents of this process to the upstream, and passes the query to the relays below.
  void handle_agent_query(const pb::AgentQuery& query);
  // Visits every downstream. Each member's gateway asks for it, so a large publisher reuses a recent result.
  pb::DeliveryStatus collect_status() const;

 private:
  pb::DaemonDelays collect_daemon_delays(TimePoint now);
  std::string_view get_state_name(const Downstream& downstream, Duration lag, TimePoint now) const;

  PublisherContext& context_;
  const DownstreamIndex& index_;
  Distributor& distributor_;
  DeliveryMonitor& monitor_;
  HostRepresentatives representatives_;
  mutable pb::DeliveryStatus status_;
  mutable TimePoint status_time_;
  TimePoint collection_time_;
  TimePoint rack_lookup_time_;
  TimePoint report_time_;
  bool has_reported_delays_ = false;  // In the last report.
};

}  // namespace clustermap::feed
