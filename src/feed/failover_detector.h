#pragma once

#include "feed/subscriber_link.h"

namespace clustermap::feed {

// Decides when a subscriber leaves its feeding link for its standby. It needs evidence that the standby is better and
// has quorum, and never acts on age alone, so neither an election nor a loss of quorum moves a subscriber:
// - The feeding link still lacks an epoch 150 ms after the standby had it, and the standby has passed a read barrier
//   since its announcement.
// - Or the standby has stayed confirmed for a while during which the feeding link was suspect or silent. This covers a
//   cluster without new epochs, where the daemons' notices would otherwise be lost.
// Each switch that does not help doubles these delays, because the slow part may be the subscriber itself.
class FailoverDetector {
 public:
  explicit FailoverDetector(const SubscriberTiming& timing) : timing_(timing) {}

  // Call it after every change of either link, with nullptr unless both are admitted.
  void observe_links(const SubscriberLink* feeding, const SubscriberLink* standby, TimePoint now);
  // The feeding link has not delivered an epoch that the standby has had for a while.
  bool is_feed_overdue(TimePoint now) const { return now >= get_barrier_request_time(); }
  // Whether a new epoch can change what observe_links() finds.
  bool awaits_epoch() const { return missing_epoch_ != 0; }
  // The time for which the standby should pass a barrier at `now`, or kNeverConfirmed.
  TimePoint get_barrier_time(TimePoint now) const;
  bool should_switch(TimePoint now) const { return now >= get_switch_time(); }
  // The earliest time after `now` at which one of the two functions above changes its answer, or the switch time.
  TimePoint get_deadline(TimePoint now) const;
  void record_switch(TimePoint now);
  // One of the links has been replaced.
  void discard_evidence();

 private:
  TimePoint get_switch_time() const;
  TimePoint get_barrier_request_time() const;

  const SubscriberTiming& timing_;
  EpochNumber missing_epoch_ = 0;
  TimePoint announcement_time_;                   // Of `missing_epoch_`.
  Duration announcement_age_{};                   // The standby had then held a missing epoch for at least this long.
  TimePoint proof_time_ = TimePoint::max();       // When the standby proved to have had quorum after that announcement.
  TimePoint lead_start_time_ = TimePoint::max();  // Since when only the standby is confirmed.
  TimePoint switch_time_;
  int switch_count_ = 0;  // Since the feeding link last kept up.
};

}  // namespace clustermap::feed
