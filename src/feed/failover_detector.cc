#include "feed/failover_detector.h"

#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kBarrierDelay{kOverdueAge, 10min};
// A barrier that waited for an election passes just when the feeding relay can send the epoch too.
constexpr Duration kDelayAfterProof = 25ms;
// A feeding link that is confirmed for this long after a switch shows that the switch has helped.
constexpr Duration kStableDuration = 2s;

}  // namespace

void FailoverDetector::observe_links(const SubscriberLink* feeding, const SubscriberLink* standby, TimePoint now) {
  if (feeding == nullptr || standby == nullptr) return discard_evidence();
  const EpochNumber fed_epoch = feeding->get_received_epoch();
  if (missing_epoch_ <= fed_epoch || feeding->has_backlog(fed_epoch)) {
    const bool is_behind = standby->get_announced_epoch() > fed_epoch && !feeding->has_backlog(fed_epoch);
    const bool has_kept_up =
        missing_epoch_ == 0 || now < announcement_time_ - announcement_age_ + kBarrierDelay.initial;
    if (has_kept_up && feeding->get_confirmation_time() >= switch_time_ + kStableDuration) switch_count_ = 0;
    // A feed that has just started has not had the time to deliver an overdue epoch.
    const bool is_overdue = is_behind && standby->get_overdue_epoch() > fed_epoch && !feeding->is_catching_up();
    missing_epoch_ = is_overdue  ? standby->get_overdue_epoch()
                     : is_behind ? standby->get_announced_epoch()
                                 : EpochNumber{};
    announcement_age_ = is_overdue ? kOverdueAge : Duration();
    announcement_time_ = now;
    proof_time_ = TimePoint::max();
  } else if (standby->get_relay_confirmation_time() >= announcement_time_) {
    proof_time_ = std::min(proof_time_, now);
  }
  const bool is_leading =
      now >= std::min(feeding->get_suspect_time(true), feeding->get_silence_time()) &&
      now < std::min(standby->get_relay_confirmation_time() + timing_.suspect_age, standby->get_outage_time());
  lead_start_time_ = is_leading ? std::min(lead_start_time_, now) : TimePoint::max();
}

TimePoint FailoverDetector::get_barrier_time(TimePoint now) const {
  return is_feed_overdue(now) ? announcement_time_ : kNeverConfirmed;
}

TimePoint FailoverDetector::get_deadline(TimePoint now) const {
  return std::min(get_switch_time(), now < get_barrier_request_time() ? get_barrier_request_time() : TimePoint::max());
}

void FailoverDetector::record_switch(TimePoint now) {
  discard_evidence();
  switch_time_ = now;
  ++switch_count_;
}

void FailoverDetector::discard_evidence() {
  missing_epoch_ = 0;
  proof_time_ = lead_start_time_ = TimePoint::max();
}

TimePoint FailoverDetector::get_switch_time() const {
  TimePoint time = TimePoint::max();
  if (proof_time_ != TimePoint::max()) time = std::max(proof_time_, get_barrier_request_time()) + kDelayAfterProof;
  if (lead_start_time_ == TimePoint::max()) return time;
  // After an election, the feeding link gets the time for two more requests.
  const Backoff lead_duration{2 * timing_.request_interval + 100ms, kBarrierDelay.maximum};
  return std::min(time, lead_start_time_ + lead_duration.get_delay(switch_count_));
}

TimePoint FailoverDetector::get_barrier_request_time() const {
  return missing_epoch_ == 0 ? TimePoint::max()
                             : announcement_time_ - announcement_age_ + kBarrierDelay.get_delay(switch_count_);
}

}  // namespace clustermap::feed
