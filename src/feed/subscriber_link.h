#pragma once

#include "feed/subscriber_effects.h"
#include "feed/subscriber_timing.h"

namespace clustermap::feed {

// What a Subscriber knows of one connection: its phase, and what its relay has announced and confirmed.
// `held` is always the subscriber's epoch, with number 0 before the first.
class SubscriberLink {
 public:
  enum class Phase : uint8_t { kConnecting, kAwaitingGreeting, kAwaitingAdmission, kAdmitted };

  SubscriberLink(LinkId id, net::Endpoint endpoint, const SubscriberTiming& timing, TimePoint now)
      : id_(id), last_input_time_(now), timing_(timing), endpoint_(std::move(endpoint)) {}

  LinkId get_id() const { return id_; }
  const net::Endpoint& get_endpoint() const { return endpoint_; }
  Phase get_phase() const { return phase_; }
  bool is_admitted() const { return phase_ == Phase::kAdmitted; }
  MemberId get_member_id() const { return member_id_; }
  // Of the latest request for a confirmation. The hello is the first.
  TimePoint get_request_time() const { return request_time_; }
  TimePoint get_hello_time() const { return hello_time_; }
  TimePoint get_last_input_time() const { return last_input_time_; }
  bool is_relay_stale() const { return is_relay_stale_; }
  bool is_mirror() const { return is_mirror_; }
  bool can_filter() const { return can_filter_; }
  // That of the interest which the relay was last told, or 0 for the whole map. Absent while the relay awaits one.
  std::optional<uint64_t> get_interest_id() const { return interest_id_; }
  // Whether it has been a mirror or has had one beside it, so that it may send an epoch that is held already.
  bool may_repeat_epochs() const { return may_repeat_epochs_; }
  // Of the feeding link: the newest that it has delivered or has started from.
  EpochNumber get_received_epoch() const { return received_epoch_; }
  // That of the latest heartbeat, or of a mirror's latest delta.
  EpochNumber get_announced_epoch() const { return announced_epoch_; }
  EpochNumber get_overdue_epoch() const { return overdue_epoch_; }
  // Of the subscriber's epoch, by this relay.
  TimePoint get_confirmation_time() const { return freshness_.get_confirmation_time(); }
  // Of the relay's own epoch, which the subscriber may lack.
  TimePoint get_relay_confirmation_time() const { return relay_confirmation_time_; }
  // From the start of a feed or of a snapshot until the next confirmation takes effect.
  bool is_catching_up() const { return get_confirmation_time() <= catch_up_confirmation_time_; }
  // Whether the relay has a reason to be behind others: it is still sending a snapshot, or the epochs that it
  // announced.
  bool has_backlog(EpochNumber held_epoch) const {
    return is_catching_up() && (held_epoch < announced_epoch_ || chunk_time_ >= catch_up_start_time_);
  }
  // The time from which the feeding link, or else a standby, counts as failing unless more is confirmed.
  TimePoint get_suspect_time(bool is_feeding) const;
  // The time from which the relay counts as silent, because it has sent nothing since a request, or TimePoint::max().
  TimePoint get_silence_time() const { return silence_time_; }
  // The time from which the relay is unlikely to supply a new epoch: it is silent, or has stayed stale.
  TimePoint get_outage_time() const;

  void record_input(TimePoint now) {
    last_input_time_ = now;
    if (silence_time_ != TimePoint::max()) record_answer(now);
  }
  void mark_connected(TimePoint now);
  // Completes `hello` with the version, the epoch to resume from and the first request for a confirmation.
  void start_hello(pb::SubscriberHello& hello, const pb::RelayEvent::Greeting& greeting, const EpochState& held,
                   TimePoint now);
  void handle_heartbeat(const pb::RelayEvent::Heartbeat& heartbeat, TimePoint now);
  void start_catch_up(TimePoint now);
  void handle_chunk(TimePoint now);
  void record_received_epoch(EpochNumber epoch) { received_epoch_ = std::max(received_epoch_, epoch); }
  void record_announced_epoch(EpochNumber epoch) { announced_epoch_ = std::max(announced_epoch_, epoch); }
  void permit_repeated_epochs() { may_repeat_epochs_ = true; }
  void set_mirror(bool is_mirror) { is_mirror_ = is_mirror; }
  void set_can_filter(bool can_filter) { can_filter_ = can_filter; }
  void set_interest_id(std::optional<uint64_t> id) { interest_id_ = id; }
  // Makes a request due if the subscriber has passed the epoch of the latest confirmation without holding it.
  void repeat_skipped_request(EpochNumber held_epoch);
  // Precedes handle_epoch() for a snapshot, which may also have skipped the epoch of a pending confirmation.
  void handle_snapshot() {
    freshness_.handle_snapshot();
    expedite_request();
  }
  // These two return `hash_mismatch` if the relay has confirmed another hash for an epoch that the subscriber holds.
  Status handle_confirmation(const pb::Confirmation& confirmation, const EpochState& held, TimePoint now);
  Status handle_epoch(const EpochState& held) {
    return freshness_.handle_epoch(held.epoch, held.hash) ? Status() : make_mismatch_error(held);
  }

  // `barrier_time` is the time by which the subscriber needs a confirmation at once, or kNeverConfirmed.
  // `other_link` is the standby of a feeding link or the reverse, and may be null.
  TimePoint get_next_request_time(bool is_feeding, TimePoint barrier_time, const SubscriberLink* other_link,
                                  TimePoint now) const;
  pb::SubscriberRequest start_request(TimePoint barrier_time, const EpochState& held, TimePoint now);
  // Makes the next request due at once.
  void expedite_request() { is_request_urgent_ = true; }

 private:
  static Error make_mismatch_error(const EpochState& held);
  TimePoint get_refresh_time(bool is_feeding, const SubscriberLink* other_link, TimePoint now) const;
  Duration get_answer_timeout() const;
  void record_answer(TimePoint now);
  bool needs_barrier(TimePoint barrier_time) const;
  uint64_t record_request(const EpochState& held, TimePoint now);

  // The members that every epoch touches come first, to share a cache line.
  LinkId id_;
  TimePoint last_input_time_;
  TimePoint silence_time_ = TimePoint::max();
  Freshness freshness_;
  Phase phase_ = Phase::kConnecting;
  bool is_relay_stale_ = false;
  bool is_relay_behind_ = false;  // At its last answer, it lacked the epoch that was held at the request.
  bool is_request_urgent_ = false;
  bool is_mirror_ = false;
  bool may_repeat_epochs_ = false;
  EpochNumber received_epoch_ = 0;
  MemberId member_id_ = 0;
  const SubscriberTiming& timing_;
  EpochNumber announced_epoch_ = 0;
  EpochNumber overdue_epoch_ = 0;
  TimePoint relay_confirmation_time_ = kNeverConfirmed;
  TimePoint catch_up_start_time_;
  TimePoint catch_up_confirmation_time_ = kNeverConfirmed;  // The confirmation time at `catch_up_start_time_`.
  TimePoint chunk_time_ = kNeverConfirmed;                  // Of the latest chunk of a snapshot.
  TimePoint stale_time_;                                    // Since when `is_relay_stale_` is set.
  Duration peak_answer_delay_{};                            // It decays with each answer.
  TimePoint hello_time_;
  TimePoint request_time_;
  // The held epochs at the latest request and at the one before it.
  EpochNumber request_epoch_ = 0;
  EpochNumber previous_request_epoch_ = 0;
  TimePoint barrier_request_time_ = kNeverConfirmed;
  uint64_t barrier_nonce_ = 0;                  // Of the unanswered barrier request, or 0.
  std::optional<Duration> relay_clock_offset_;  // A lower bound of the relay's clock minus the local one.
  bool can_filter_ = false;
  std::optional<uint64_t> interest_id_ = 0;
  // The epoch of the latest confirmation, and the time that it would prove.
  EpochNumber offered_epoch_ = 0;
  TimePoint offered_time_ = kNeverConfirmed;
  net::Endpoint endpoint_;
};

}  // namespace clustermap::feed
