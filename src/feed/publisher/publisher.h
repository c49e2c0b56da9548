#pragma once

#include <deque>

#include "feed/publisher/claim_collector.h"
#include "feed/publisher/credential_service.h"
#include "feed/publisher/delivery_reporter.h"
#include "feed/publisher/history_loader.h"
#include "feed/publisher/host_addresses.h"
#include "feed/publisher/past_epoch_service.h"
#include "feed/publisher/position_collector.h"
#include "feed/publisher/session_table.h"
#include "feed/withheld_revocations.h"
#include "protocol/relay_probe.h"

namespace clustermap::feed {

// The serving side of docs/subscriber-protocol.md, without sockets or clocks: admits downstreams, sends them the epochs
// of an Upstream, and aggregates what they report. The constructor calls neither `host` nor `upstream`.
class Publisher {
 public:
  Publisher(PublisherSettings settings, PublisherHost& host, Upstream& upstream);

  // For the host. A downstream must stay allocated until the outermost call of this class has returned.

  // What a greeting would say.
  bool is_stale() const { return refusal_ || context_.upstream.is_stale(); }
  // The host then closes the connection before its handshake.
  bool declines_probe(const RelayProbe& probe) const {
    if (refusal_ || is_restoring_) return !is_restoring_;
    if (context_.upstream.is_listening()) return history_.get_newest_epoch() == probe.epoch;
    return is_stale() ? history_.get_newest_epoch() <= probe.epoch
                      : probe.needs_overdue_epoch && frames_.find_overdue_epoch() <= probe.epoch;
  }
  // Sends the greeting.
  void add_downstream(Downstream& downstream);
  // Disconnects a downstream whose request is invalid. Ignores a request of an unknown kind.
  void handle_request(Downstream& downstream, const pb::SubscriberRequest& request);
  void resume_feed(Downstream& downstream) { distributor_.resume_feed(downstream); }
  // Sends the reason and no further epoch. Does nothing if the downstream is closing already.
  void disconnect_downstream(Downstream& downstream, const Error& reason);
  // The connection is closed.
  void remove_downstream(Downstream& downstream);
  void run_slice();

  // For the upstream. None of these writes an epoch, so no downstream receives the one that ends its access.

  // Upstream::get_state() was replaced, and may have skipped epochs.
  void handle_snapshot();
  // The same after epochs that no downstream may be sent. `merged_delta`, unless null, has their changes.
  void handle_gap(const pb::EpochDelta* merged_delta);
  // Upstream::get_state() now includes `delta`.
  void handle_delta(const pb::EpochDelta& delta);
  // `revocations` are of an epoch that may be later than Upstream::get_state(). They apply at once, here and below.
  void handle_withheld_revocations(const pb::Revocations& revocations);
  // Ends the session with this SessionRecord::id, or has the node below do so.
  void deny_session(uint64_t session_id, const Error& reason);
  // The confirmation time or the staleness may have changed.
  void handle_upstream_status() { distributor_.update_freshness(); }
  // While the upstream refuses this publisher as revoked, it serves no one.
  void set_revocation(std::optional<std::string> reason);
  // `path` has the standalone relays above this one, none of which it may feed.
  void set_feed_path(const pb::RelayEvent::FeedPath& path);
  void handle_agent_credential(const pb::AgentKey& answer) { credentials_.handle_credential(answer); }
  // Calls `on_confirmed` for each daemon that has confirmed `epoch`. Asks the others, whose answers go to
  // Upstream::report_held_epoch().
  void poll_barrier(EpochNumber epoch, const std::function<void(const SessionRecord&)>& on_confirmed);
  void request_beacon(DaemonId daemon_id);
  const RecordReader& get_records() const { return context_.get_records(); }
  // The host checks each certificate against these too.
  const RecordReader& get_withheld_revocations() const { return withheld_revocations_.get_records(); }
  // The host counts its timeouts here.
  Counters& get_counters() { return context_.counters; }
  const SessionTable& get_sessions() const { return sessions_; }
  // Of the whole subtree.
  Metrics collect_metrics() const;
  pb::FleetStatus collect_fleet_status() const;
  // The hashes of the hosts whose agents are fed, and neither silent nor stale. Those of the relays below are current
  // only while request_agent_lists() is repeated.
  std::vector<uint64_t> list_fresh_agents() const;
  // Omits those behind a silent connection, or behind another agent than those of list_fresh_agents().
  std::vector<uint32_t> list_connected_daemons(std::span<const uint64_t> fresh_agent_hashes) const;
  void request_agent_lists();
  // The answers go to Upstream::report_agent_statuses(), some of them before this returns.
  void handle_agent_query(const pb::AgentQuery& query) { delivery_reporter_.handle_agent_query(query); }
  // Appends what the subtree has answered so far to `report.restoring_generation`, and asks it again.
  void collect_positions(pb::PositionReport& report);
  // Describes each downstream that holds an epoch of another branch, or was recently refused for that.
  std::vector<std::string> list_diverged_downstreams() const;

 private:
  struct PendingAdmission {
    DownstreamId id;
    TimePoint hello_time;
  };

  // The sessions up to `last_id` existed at `time`.
  struct SessionCheck {
    TimePoint time{};
    uint64_t last_id = 0;
  };

  Status dispatch_request(Downstream& downstream, const pb::SubscriberRequest& request);
  Status send_namespaces(Downstream& downstream);
  Status handle_hello(Downstream& downstream, const pb::SubscriberRequest& request);
  void finish_admission(DownstreamId id);
  // Returns true if the upstream's verdict will finish the admission.
  bool try_request_verdict(Downstream& downstream);
  Status handle_access_query(Downstream& downstream, const pb::AccessQuery& query);
  void deny_withheld_sessions(TimePoint now);
  Status admit_downstream(Downstream& downstream);
  Status start_feed(Downstream& downstream, const pb::StartFeed& request);
  void set_mirror(Downstream& downstream, const pb::Mirror& request);
  Status set_interest(Downstream& downstream, const pb::SetInterest& request);
  // `delta` has led from `newest_records_` to the upstream's state.
  void record_filtered_delta(const pb::EpochDelta& delta);
  // Answers a hello or a start_feed.
  void accept_request(Downstream& downstream);
  void set_cursor(Downstream& downstream, EpochNumber cached_epoch, const std::string& cached_hash) const;
  Status request_confirmation(Downstream& downstream, const pb::ConfirmationRequest& request);
  Status handle_report(Downstream& downstream, const pb::DownstreamReport& report);
  Status authorize_downstream(const Downstream& downstream) const;
  void restart_history(bool loads_history);
  void enforce_access(const std::vector<Downstream*>& downstreams);
  void update_refusal();
  void record_position(const Downstream& downstream, const pb::MapPosition& position);
  void update_restoring_state();
  Status record_hello_position(Downstream& downstream, const pb::SubscriberHello& hello);
  Status handle_positions(const Downstream& downstream, const pb::PositionReport& report);
  static Error make_restoring_error();
  bool is_known(const Downstream& downstream) const;
  Frame make_revocations() const;
  void send_revocations();
  Frame make_withheld_revocations() const;
  Frame make_feed_path() const;
  void send_feed_paths();
  void update_own_issuer_key();
  void update_tier(Downstream& downstream);
  void handle_hash_mismatch(Downstream& downstream, const Error& reason);
  static std::string describe_divergence(const Downstream& downstream);
  void end_feed(Downstream& downstream, Downstream::Phase phase);
  void run_periodic_checks(TimePoint now);
  std::vector<Downstream*> list_responsive_downstreams(std::string_view key_prefix) const;
  std::vector<uint64_t> list_direct_agents() const;
  void record_agent_error(const Downstream& subscriber, std::string_view message);

  PublisherContext context_;
  EpochHistory history_;
  RecordSet newest_records_;  // Those of the history's newest epoch.
  RangeSource ranges_{context_, history_};
  FrameSource frames_;
  Distributor distributor_;
  HistoryLoader history_loader_;
  PastEpochService past_epochs_;
  DownstreamIndex index_;
  RackIndex racks_{context_};
  mutable HostAddresses host_addresses_;
  SessionTable sessions_;
  SessionCheck session_check_;
  CredentialService credentials_{context_, index_, distributor_};
  DeliveryReporter delivery_reporter_{context_, index_, distributor_};
  ClaimCollector claims_{context_, history_};
  PositionCollector positions_{context_, history_};
  bool is_restoring_ = false;  // While it is set, no downstream is admitted.
  TimePoint position_request_time_;
  DownstreamId last_id_ = 0;
  std::deque<PendingAdmission> pending_admissions_;
  std::set<DownstreamId> unverified_ids_;  // Of the downstreams whose cached epoch was newer than the history.
  std::map<std::string, TimePoint> mismatch_times_;   // By the description of the refused downstream.
  std::map<DownstreamId, std::string> agent_errors_;  // Each names its subscriber.
  WithheldRevocations withheld_revocations_;
  std::optional<std::string> upstream_revocation_;
  std::optional<Error> refusal_;  // While it is set, every downstream is disconnected with it.
  std::vector<std::string> ancestors_;
  BasicTokenBucket<os::BootClock> log_bucket_{10, 100};
  TimePoint periodic_check_time_;
};

}  // namespace clustermap::feed
