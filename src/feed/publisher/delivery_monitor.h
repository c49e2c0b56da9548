#pragma once

#include <deque>

#include "base/token_bucket.h"
#include "feed/delay_histogram.h"
#include "feed/publisher/round_controller.h"

namespace clustermap::feed {

// Measures the delivery delay: the time from the publisher's receipt of an epoch until a downstream reports that it has
// applied it, on the publisher's clock. Some writes end with a probe, which the downstream answers once it has applied
// the epochs before it. A report for every write would double the packets. An unanswered probe counts with its age.
class DeliveryMonitor {
 public:
  DeliveryMonitor(const PublisherContext& context, RoundController& rounds) : context_(context), rounds_(rounds) {}

  // A downstream takes part in the rounds of its tier between these two calls.
  void add_downstream(Downstream& downstream);
  void remove_downstream(Downstream& downstream);
  // Call it for each epoch or snapshot that the publisher receives.
  void record_epoch(EpochNumber epoch, TimePoint now);
  // Returns the probe that must follow the epochs after `previous_epoch` through `downstream.sent_epoch`, or nullptr if
  // none is due. `has_backlog` means that the write leaves data unsent.
  Frame take_probe(Downstream& downstream, EpochNumber previous_epoch, bool has_backlog, TimePoint now);
  // Ignores a report that answers no probe.
  void handle_report(Downstream& downstream, EpochNumber epoch, TimePoint now);
  // Adds the new delays in the status of `relay`, increased by the delay to that relay.
  void add_subtree_delays(Downstream& relay, const pb::DeliveryStatus& status);
  // Call it periodically.
  void sample_overdue_probes(TimePoint now);

  Duration get_current_delay(const Downstream& downstream, TimePoint now) const;
  // The worst delay of the last few seconds, so that a downstream that stalls repeatedly shows between its stalls.
  Duration get_lag(const Downstream& downstream, TimePoint now) const;
  // Of the subscribers of the whole subtree, since the start.
  const DelayHistogram& get_histogram() const { return histogram_; }
  DownstreamQueue<&Downstream::daemon_tier_hook>& get_daemon_tier() { return daemon_tier_; }

 private:
  struct Receipt {
    EpochNumber epoch;
    TimePoint time;
  };

  // Returns the first from `epoch` on, or nullptr.
  const Receipt* find_receipt(EpochNumber epoch) const;
  TimePoint get_receipt_time(const Downstream& downstream, EpochNumber epoch) const;
  Duration get_probe_interval(const Downstream& downstream) const;
  void sample_queueing_delay(const Downstream& downstream, TimePoint now);
  void add_to_histogram(const Downstream& downstream, TimePoint now);

  const PublisherContext& context_;
  RoundController& rounds_;
  std::array<int64_t, 2> tier_sizes_{};  // Of the daemons and of the clients.
  std::deque<Receipt> receipts_;
  DownstreamQueue<&Downstream::probe_hook> probed_;  // In the order of their unanswered probes.
  DownstreamQueue<&Downstream::daemon_tier_hook> daemon_tier_;
  // After a pause in the epochs, every probe is due at once.
  BasicTokenBucket<os::BootClock> subscriber_probe_bucket_{1000, 100};
  uint64_t probe_count_ = 0;
  DelayHistogram histogram_;
};

}  // namespace clustermap::feed
