#pragma once

#include <map>
#include <memory>

#include "feed/attempt_schedule.h"
#include "feed/daemon_notices.h"
#include "feed/failover_detector.h"
#include "protocol/past_epoch.h"

namespace clustermap::feed {

// What the subscribers of one thread share.
struct SubscriberContext {
  RelayDirectory relays;
  std::unique_ptr<EpochVerifier> verifier;
  std::mt19937_64 random_engine;
};

// The subscriber's side of the protocol, without sockets or clocks: it resumes from an epoch, verifies every later one,
// tracks their confirmation time, and moves among relays. It has at most one feeding link, one standby link and a few
// attempts that await a greeting. The standby is permanent for an agent or a relay; any other subscriber opens one only
// to compare its relay with another. A standby that is a mirror sends the epochs too, and the first copy counts.
//
// After each call, the driver performs take_effects(). It calls handle_timer() at get_deadline(), after it has passed
// on the input that was waiting. `now` never decreases.
class Subscriber {
 public:
  // `hello` has the cluster id, the identity, the instance id, the sections and any mark. `context` must outlive the
  // subscriber.
  Subscriber(SubscriberContext& context, pb::SubscriberHello hello, VerifiedEpochPtr cached_epoch, TimePoint now);
  Subscriber(const Subscriber&) = delete;

  [[nodiscard]] std::vector<SubscriberEffect> take_effects() { return std::exchange(effects_, {}); }
  TimePoint get_deadline() const { return deadline_; }

  void handle_timer(TimePoint now);
  // The TCP connection is established.
  void handle_connect(LinkId link_id, TimePoint now);
  // Bytes have arrived, but no complete frame.
  void handle_partial_frame(LinkId link_id, TimePoint now);
  void handle_frame(LinkId link_id, std::string_view payload, TimePoint now);
  void handle_close(LinkId link_id, const Error& error, TimePoint now);

  // The driver calls it after a handshake and before handle_timer(), and closes the link on an error.
  Status check_certificate(LinkId link_id, std::string_view certificate_name);

  // These have no effects but SendRequest; see client::Session.
  void request_confirmation(TimePoint now);
  void request_history(const pb::HistoryQuery& query);
  void send_request(pb::SubscriberRequest request);
  // For an agent: null requests the whole map. The epochs show when that takes effect, which may deliver the held epoch
  // again with other records. Without a call, it keeps the kind of map that it has, and starts filtered if the map is
  // large. A relay of release 0.5 sends the whole map.
  void request_interest(InterestPtr interest, TimePoint now);
  // Throws std::logic_error unless the identity is a daemon's.
  DaemonNotices& get_notices() const;
  // Makes the daemon's notices due.
  void expedite_notices(TimePoint now);
  // The newest that the feeding relay has announced, or 0.
  EpochNumber get_relay_epoch() const { return is_connected() ? feeding_->get_announced_epoch() : EpochNumber{}; }

 private:
  using Goal = AttemptSchedule::Goal;
  using LinkPtr = std::unique_ptr<SubscriberLink>;

  // Events, in subscriber.cc.
  Error handle_disconnect(const SubscriberLink& link, pb::RelayEvent event, TimePoint now);
  Status handle_event(SubscriberLink& link, pb::RelayEvent& event, std::string_view payload, TimePoint now);
  // Takes the epochs of either link, and passes the other events of the feeding link on.
  Status handle_epoch_event(SubscriberLink& link, pb::RelayEvent& event, std::string_view payload, TimePoint now);
  Status handle_feed_event(pb::RelayEvent& event, std::string_view payload, TimePoint now);
  Status handle_chunk(const pb::SnapshotChunk& chunk, std::string_view payload, TimePoint now);
  Status handle_merged_delta(pb::EpochDelta delta, TimePoint now);
  Status install_after_gap(const VerifiedEpochPtr& epoch, TimePoint now);
  Status install_epochs(SubscriberLink& link, EpochBatch epochs);
  void start_feed(std::string_view cause, TimePoint now);
  void send_history_queries();
  void deliver_history_page(pb::RelayEvent event);
  // Sends those that are due by `due_time`.
  void send_confirmation_requests(TimePoint now, TimePoint due_time);
  TimePoint get_barrier_time(const SubscriberLink& link, TimePoint now) const;
  TimePoint get_next_request_time(const SubscriberLink& link, TimePoint now) const;
  // Derives the status, the goal and the deadline from the state. Every public function that changes it ends here.
  void update_state(TimePoint now);
  void update_status(TimePoint now);
  void update_deadline(TimePoint now);
  std::pair<TimePoint, TimePoint> get_link_confirmation_times() const;
  const EpochState& get_held() const;
  bool is_connected() const { return feeding_ && feeding_->is_admitted(); }
  bool has_standby() const { return standby_ && standby_->is_admitted(); }

  // The mirror, in subscriber_mirror.cc.
  void update_mirror(TimePoint now);
  // Returns true, and records that the relay of `link` has `epoch`, unless that is absent or follows the held one.
  bool try_skip_delta(SubscriberLink& link, std::optional<EpochNumber> epoch);
  Status handle_repeatable_deltas(SubscriberLink& link, pb::RelayEvent& event, std::string_view payload);
  void record_overtaken_epoch(const EpochState& state);
  // Moves a confirmation of an epoch that the mirror has overtaken to the held epoch.
  void advance_confirmation(pb::Confirmation& confirmation) const;

  // Filtered maps, in subscriber_filter.cc.
  bool is_filtered() const { return epoch_ && epoch_->state.interest; }
  void prepare_filtered_hello(SubscriberLink& link, const pb::RelayEvent::Greeting& greeting,
                              pb::SubscriberHello& hello);
  // Whether the link is filtered exactly if the held map is.
  bool can_resume_from_held(const SubscriberLink& link) const;
  void update_interest();
  void filter_held_map();
  void send_interest(SubscriberLink& link);
  Status handle_range(SubscriberLink& link, const pb::RangeDelta& range, TimePoint now);
  Status handle_unfiltered_deltas(const SubscriberLink& link, pb::RelayEvent& event, std::string_view payload,
                                  TimePoint now);
  // Installs an epoch that descends from a snapshot, or keeps it until it has the interest and has reached the held
  // one.
  Status stage_epoch(const VerifiedEpochPtr& epoch, TimePoint now);

  // Links, in subscriber_failover.cc.
  SubscriberLink* find_link(LinkId link_id) const;
  Status handle_greeting(SubscriberLink& link, const pb::RelayEvent::Greeting& greeting, TimePoint now);
  void handle_rack_relays(const pb::RelayEvent::RackRelays& relays, TimePoint now);
  void send_hello(SubscriberLink& link, const pb::RelayEvent::Greeting& greeting, TimePoint now);
  void maintain_links(TimePoint now);
  void expire_links(TimePoint now);
  void update_rebalance(TimePoint now);
  void end_rebalance(TimePoint now);
  void start_attempt(TimePoint now);
  void switch_to_standby(std::string_view cause, TimePoint now);
  // Whether the standby has denied access in an epoch that the feeding relay fails to deliver.
  bool is_overdue_denial(const SubscriberLink& link, const Error& error, const pb::RelayEvent::Disconnect& disconnect,
                         TimePoint now) const;
  void fail_link(SubscriberLink& link, const Error& cause, TimePoint now);
  void close_link(LinkPtr& link);
  void close_attempts();
  Goal find_goal(TimePoint now) const;
  bool is_feed_suspect(TimePoint now) const { return is_connected() && now >= feeding_->get_suspect_time(true); }
  TimePoint get_standby_suspect_time(TimePoint now) const;
  // While the feed is suspect, the time from which the standby has been unconfirmed for so long that relays with an
  // overdue epoch are tried beside it. Otherwise TimePoint::max().
  TimePoint get_standby_trial_end_time(TimePoint now) const;
  // The time from which neither link is likely to supply a new epoch, or TimePoint::max().
  TimePoint get_outage_time() const;
  bool is_on_fallback() const;
  bool is_standby_obsolete(TimePoint now) const;
  bool can_complete_rebalance(TimePoint now) const;
  TimePoint get_timeout_time(const SubscriberLink& link) const;
  RelayOrder get_relay_order();

  // The members that every epoch touches come first, to share cache lines.
  SubscriberContext& context_;
  VerifiedEpochPtr epoch_;
  LinkPtr feeding_;
  LinkPtr standby_;
  std::vector<SubscriberEffect> effects_;
  SubscriberStatus status_;
  TimePoint deadline_;

  const SubscriberTiming& timing_;
  FailoverDetector failover_detector_;
  std::vector<LinkPtr> attempts_;
  AttemptSchedule schedule_;
  struct Rebalance {
    net::Endpoint endpoint;
    TimePoint end_time;
    bool moves_feed;  // Otherwise it only replaces the standby.
  };
  std::optional<Rebalance> rebalance_;
  LinkId next_link_id_ = 1;
  int same_member_rejection_count_ = 0;
  TimePoint confirmation_time_ = kNeverConfirmed;  // By any link since the last disconnect or snapshot.
  TimePoint barrier_time_ = kNeverConfirmed;       // Of the latest request_confirmation().
  EpochVerifier::ChunkVerifier verify_chunk_;      // During a snapshot.
  bool is_snapshot_abandoned_ = false;             // The chunks that were sent before `set_interest` may still arrive.
  std::optional<InterestPtr> requested_interest_;
  InterestPtr interest_;           // The one that the relays are asked for.
  VerifiedEpochPtr staged_epoch_;  // See stage_epoch().
  // The numbers and hashes of the latest epochs whose successors came from the mirror.
  std::vector<std::pair<EpochNumber, std::string>> overtaken_epochs_;
  std::map<LinkId, pb::RelayEvent> admission_events_;  // The latest `agent_admission` of each open link.
  HistoryQuerySet unsent_queries_;
  HistoryQuerySet requested_queries_;
  std::unique_ptr<DaemonNotices> notices_;
  TimePoint notice_time_;
  pb::SubscriberHello hello_;
};

}  // namespace clustermap::feed
