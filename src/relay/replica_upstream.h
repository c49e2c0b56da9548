#pragma once

#include "feed/held_epochs.h"
#include "feed/publisher/publisher.h"
#include "relay/canary_gate.h"
#include "relay/canary_link.h"
#include "relay/client_session_reporter.h"
#include "relay/notice_batcher.h"
#include "relay/peer_history.h"

namespace clustermap::relay {

// Feeds a publisher with the epochs of a replica that its canary has passed. It is the top of a tree, so it also
// answers the gateways' queries and passes notices to the leader's controller.
class ReplicaUpstream final : public feed::Upstream {
 public:
  ReplicaUpstream(net::EventLoop& loop, const NodeConfig& config, feed::Publisher& publisher);

  const EpochState& get_state() const override { return gate_.get_state(); }
  feed::TimePoint get_confirmation_time() const override {
    return gate_.get_confirmation_time(replica_.get_confirmation_time());
  }
  bool is_stale() const override;
  const EpochState* get_withheld_state() const override { return gate_.get_withheld_state(); }
  feed::TimePoint get_withheld_confirmation_time() const override { return replica_.get_confirmation_time(); }
  bool expects_read_barrier(feed::TimePoint start_time) const override;
  EpochNumber get_lost_epoch() const override { return replica_.get_status().lost_epoch(); }
  std::optional<int64_t> find_cluster_time_ms() const override;
  MemberId get_member_id() const override { return replica_.get_status().member_id(); }
  void wait_for_read_barrier(std::function<void()> on_done) override;
  bool try_request_verdict(const pb::AccessQuery& query, const VerdictHandler& on_done) override;
  void read_history(const pb::HistoryQuery& query, HistoryHandler on_done) override;

  void report_attachment(const feed::SessionRecord& session) override { instances_.report_attachment(session); }
  void report_held_epoch(const feed::SessionRecord& /*daemon*/) override {}
  void report_detachment(const feed::SessionRecord& session) override { instances_.report_detachment(session); }
  void report_daemon_delays(const pb::DaemonDelays& delays) override;
  bool is_listening() const override { return !replica_.get_status().listening_member_ids().empty(); }
  void report_claims(const pb::ClaimReport& report) override {
    replica_.send_routed_message(pb::RoutedMessage::ALL_MEMBERS, pb::ROLE_REPLICA, report);
  }
  void report_agent_statuses(const pb::AgentStatuses& statuses) override;
  void forward_notice(const feed::SessionRecord& daemon, const pb::DaemonNotice& notice) override;

 private:
  struct AgentQuerySource {
    uint64_t agent_query_id;
    uint64_t relay_query_id;
    pb::RoutedMessage::Address gateway;
  };

  // `delta` is null for a snapshot.
  void add_epoch(const pb::EpochDelta* delta);
  void start_agent_query(const pb::RoutedMessage::Address& gateway, const pb::RelayQuery& query);
  void handle_status();
  void handle_verdict(const CanaryGate::Verdict& verdict);
  void send_read_barrier();
  // Passes `page` to `on_done` once the canary has checked its epochs.
  void release_page(const pb::HistoryQuery& query, pb::HistoryPage page, const HistoryHandler& on_done);
  void handle_query(const pb::RoutedMessage& message);
  pb::HeldEpochs poll_held_epochs(const pb::HeldEpochQuery& query);
  pb::RelayAnswer answer_query(const pb::RelayQuery& query);

  uint32_t member_process_count_;
  feed::Publisher& publisher_;
  CanaryGate gate_;
  std::optional<CanaryLink> canary_;
  bool is_loading_good_epoch_ = false;
  ReplicaClient replica_;
  ClientSessionReporter instances_;
  feed::HeldEpochEncoder held_epoch_encoder_;
  std::vector<std::function<void()>> barrier_handlers_;
  // Every admission needs a barrier, so those of a reconnect storm must share them.
  TokenBucket barrier_bucket_{250, 8};
  net::Timer barrier_timer_;
  NoticeBatcher notices_;
  PeerHistory peer_history_;
  std::deque<AgentQuerySource> agent_queries_;  // The newest first.
};

}  // namespace clustermap::relay
