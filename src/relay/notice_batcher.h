#pragma once

#include "protocol/relay_control.pb.h"
#include "relay/report_filter.h"
#include "replica_client/replica_client.h"

namespace clustermap::relay {

// Sends a member's relay's notices to the leader's controller in batches. Notices about PGs have batches of their own,
// which the controller reads only when no others wait, so no failure report queues behind them there.
class NoticeBatcher {
 public:
  NoticeBatcher(net::EventLoop& loop, ReplicaClient& replica);

  // Drops a redundant failure report.
  void add_entry(pb::DaemonNoticeBatch::Entry entry);
  // Passes on at most one report per second, for the controller's warnings.
  void add_daemon_delays(const pb::DaemonDelays& delays);
  void answer_clock_probe(const pb::RoutedMessage::Address& controller, uint64_t clock_probe_ns);

 private:
  void flush_batch(pb::DaemonNoticeBatch& batch);

  ReplicaClient& replica_;
  ReportFilter report_filter_;
  net::Timer timer_;
  pb::DaemonNoticeBatch urgent_batch_;
  pb::DaemonNoticeBatch bulk_batch_;
  net::Clock::time_point next_delay_time_;
};

}  // namespace clustermap::relay
