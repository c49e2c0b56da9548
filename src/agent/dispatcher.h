#pragma once

#include <deque>
#include <map>
#include <set>

#include "agent/interest_policy.h"
#include "agent/past_epoch_queue.h"
#include "agent/reporter.h"
#include "feed/notice_age.h"
#include "feed/notice_limiter.h"

namespace clustermap::agent {

// An authenticated hello.
struct Application {
  Reader reader;
  EpochNumber held_epoch = 0;
  std::string held_hash;  // May be empty.
  int64_t connected_at_ms = 0;
  feed::TimePoint opening_time = feed::TimePoint::max();  // The result of Dispatcher::handle_opening().
  bool requests_generations = false;
  bool has_reliable_mark = false;  // As in the hello.
};

// The agent's logic, without I/O: it admits subscribers, publishes epochs, enforces fences and speaks for the daemons.
// Three invariants hold.
// 1. No reader of a generation can see an epoch that denies it a section that it has mapped.
// 2. A daemon is reported to hold an epoch only if it has mapped a generation that has that epoch.
// 3. Every epoch of a generation has the records that decide the access of each of its readers.
class Dispatcher {
 public:
  // An admission waits this long for a read barrier. If the map is then stale, it is decided on that map and on a
  // member's verdict.
  static constexpr feed::Duration kAdmissionDelay = std::chrono::seconds(1);

  Dispatcher(Environment& environment, std::string host);

  // The local connections. An error from handle_request() must be followed by remove_subscriber().
  // handle_opening() starts the read barrier of an admission while the subscriber verifies the agent, and returns the
  // time.
  feed::TimePoint handle_opening();
  void add_subscriber(SubscriberId id, Application application);
  Status handle_request(SubscriberId id, const pb::AttachmentRequest& request);
  void handle_writable(SubscriberId id);
  void remove_subscriber(SubscriberId id);
  size_t get_subscriber_count() const { return subscribers_.size(); }

  // The relay. set_source_address() must precede the first add_subscriber().
  void set_source_address(const map::IpAddress& address);
  // A change of the interest may repeat the previous epoch.
  void handle_epoch(const feed::VerifiedEpochPtr& epoch);
  void handle_cached_epoch(const feed::VerifiedEpochPtr& epoch);
  void handle_confirmation(feed::TimePoint time);
  void handle_feed_start();
  void handle_verdict(const pb::AccessVerdict& verdict);
  void handle_denial(const pb::SessionDenial& denial);
  // The subscribers get each new one, because they leave when the last has expired.
  void set_credential(const std::string& credential);
  void handle_barrier(EpochNumber epoch);
  void request_beacon(DaemonId daemon_id);
  // Appends the proof of each attached daemon that has never held a later epoch than the agent.
  void append_daemon_proofs(pb::PositionReport& report) const;
  void handle_history_page(const PastEpochQueue::Answer& answer);

  void handle_timer();
  // Call it once per second.
  void record_activity();

 private:
  struct PendingAdmission {
    Application application;
    feed::TimePoint hello_time;
    std::optional<feed::TimePoint> query_time{};
    std::optional<std::string> refusal{};  // Of the verdict.
  };

  enum class Transfer : uint8_t { kUnannounced, kAnnounced, kRequested };

  struct Subscriber {
    Reader reader;
    int64_t connected_at_ms = 0;
    feed::TimePoint opening_time{};
    SectionMask sections = 0;
    bool has_reliable_mark = false;
    bool requests_generations = false;
    bool needs_generation = true;
    Transfer transfer = Transfer::kRequested;  // Of the next generation. The hello requests the first.
    // While a generation is unanswered: the newest epoch at the time at which it was sent.
    std::optional<EpochNumber> offered_epoch{};
    EpochNumber mapped_epoch = 0;  // It is in the last generation that the subscriber has answered.
    EpochNumber reported_epoch = 0;
    EpochNumber announced_epoch = 0;
    bool needs_epoch_event = false;  // For the newest epoch, without a delta.
    bool needs_staleness_event = false;
    bool needs_clock_event = false;
    bool needs_revocations = false;
    bool needs_credential = false;

    bool is_on_current_generation() const { return !needs_generation && !offered_epoch; }
  };

  void remove_former_addresses();
  // The next handle_timer() chooses the interest, because the session may deliver an epoch at once.
  void schedule_interest_update();
  void update_interest();
  void decide_applications();
  // Returns true if the filtered map lacks records for `reader`, and a relay can supply them.
  bool try_await_records(const Reader& reader);
  // Requests the verdict at the first call.
  bool try_await_verdict(SubscriberId id, PendingAdmission& admission);
  Result<SectionMask> decide_admission(const Application& application, bool is_confirmed) const;
  Status check_held_epoch(const Application& application, bool is_confirmed) const;
  void reauthorize_subscribers(const SubscriberIds& ids, const EpochState& state);
  void start_generation();
  void leave_generation();
  void disconnect_subscriber(SubscriberId id, const Error& reason);
  void send_pending_events(SubscriberId id, Subscriber& subscriber);
  bool try_transfer_generation(SubscriberId id, Subscriber& subscriber);
  void send_namespaces(SubscriberId id, std::string_view client_name);
  void forward_notice(SubscriberId id, const Subscriber& subscriber, pb::DaemonNotice notice);
  void send_all_pending_events();
  void send_epoch_events();
  pb::AttachmentEvent make_epoch_event(const Delta* delta, SectionMask sections) const;
  bool try_send_past_epoch(SubscriberId id);
  void report_held_epoch(SubscriberId id, Subscriber& subscriber);

  Environment& environment_;
  std::string host_;
  std::string credential_;
  std::vector<map::IpAddress> source_addresses_;  // The current one is last.
  feed::VerifiedEpochPtr epoch_;
  std::deque<std::pair<EpochNumber, Digest>> recent_hashes_;  // The last is that of `epoch_`.
  InterestPolicy interest_policy_{host_};
  std::optional<uint64_t> requested_interest_id_;
  feed::TimePoint interest_update_time_;
  feed::TimePoint confirmation_time_ = feed::kNeverConfirmed;
  feed::TimePoint highest_confirmation_time_ = feed::kNeverConfirmed;  // A disconnect does not reset it.
  EpochNumber barrier_epoch_ = 0;
  std::map<SubscriberId, PendingAdmission> pending_admissions_;
  std::map<SubscriberId, Subscriber> subscribers_;
  std::set<SubscriberId> notified_ids_;  // Those that asked for an event at each epoch.
  std::set<SubscriberId> offered_ids_;   // Those with an `offered_epoch`.
  ReaderSet readers_;
  Reporter reporter_;
  PastEpochQueue past_epochs_;
  feed::NoticeLimiter notice_limiter_;
  feed::StallDetector stall_detector_;
};

}  // namespace clustermap::agent
