#pragma once

#include "agent/environment.h"
#include "agent/reader_set.h"
#include "feed/report_batch.h"

namespace clustermap::agent {

// Batches what the relay must know about the subscribers, at most once per millisecond.
class Reporter {
 public:
  explicit Reporter(Environment& environment) : environment_(environment) {}

  void report_attached(SubscriberId id, const Reader& reader, int64_t connected_at_ms);
  void report_detached(SubscriberId id);
  void report_held_epoch(SubscriberId id, EpochNumber epoch);
  void report_notice(SubscriberId id, const pb::DaemonNotice& notice);
  void discard_reports() { batch_ = {}; }
  void handle_timer();

 private:
  Environment& environment_;
  feed::ReportBatch batch_;
  feed::TimePoint next_send_time_;
};

}  // namespace clustermap::agent
