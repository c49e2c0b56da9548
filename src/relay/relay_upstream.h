#pragma once

#include <deque>
#include <list>

#include "client/transport/session.h"
#include "feed/publisher/publisher.h"
#include "feed/report_batch.h"
#include "net/event_loop.h"

namespace clustermap::relay {

// Feeds a publisher from other relays, and reports its sessions, notices and metrics to the one that feeds it.
class RelayUpstream final : public feed::Upstream, private client::SessionListener {
 public:
  RelayUpstream(net::EventLoop& loop, const NodeConfig& config, std::string relay_name, feed::Publisher& publisher);

  const EpochState& get_state() const override { return epoch_->state; }
  feed::TimePoint get_confirmation_time() const override { return session_.get_confirmation_time(); }
  bool is_stale() const override;
  MemberId get_member_id() const override { return path_.member_id(); }
  void wait_for_read_barrier(std::function<void()> on_done) override;
  bool try_request_verdict(const pb::AccessQuery& query, const VerdictHandler& on_done) override;
  void read_history(const pb::HistoryQuery& query, HistoryHandler on_done) override;

  void report_attachment(const feed::SessionRecord& session) override;
  void report_held_epoch(const feed::SessionRecord& daemon) override;
  void report_detachment(const feed::SessionRecord& session) override;
  void report_daemon_delays(const pb::DaemonDelays& delays) override;
  void report_claims(const pb::ClaimReport& report) override;
  void report_agent_statuses(const pb::AgentStatuses& statuses) override;
  void request_agent_credential(const pb::AgentKey& key) override { open_batch().add_credential_request(key); }
  void forward_notice(const feed::SessionRecord& daemon, const pb::DaemonNotice& notice) override;

 private:
  struct Barrier {
    feed::TimePoint start_time;
    std::function<void()> on_done;
  };
  struct VerdictRequest {
    pb::AccessQuery query;
    feed::TimePoint deadline;
    VerdictHandler on_done;
  };
  struct EpochRead {
    pb::HistoryQuery query;
    feed::TimePoint deadline;
    HistoryHandler on_done;
    std::optional<pb::HistoryPage> page{};
  };

  void handle_epoch(const feed::VerifiedEpochPtr& epoch) override;
  void handle_status_change() override { publisher_.handle_upstream_status(); }
  void handle_confirmation() override;
  void handle_feed_start(const feed::FeedStart& start) override;
  void handle_disconnect(const Error& error) override;
  void handle_history_page(const pb::HistoryPage& page) override;
  void handle_relay_event(const pb::RelayEvent& event) override;
  void complete_positions(pb::PositionReport& report) override { publisher_.collect_positions(report); }

  void update_rack();
  void finish_barriers();
  void finish_epoch_reads();
  void send_access_query(const pb::AccessQuery& query);
  void finish_verdict_request(uint64_t query_id, const std::string& refusal);
  // Returns the batch to extend, which is then sent soon.
  feed::ReportBatch& open_batch();
  void report_metrics();
  void report_changed_agents();

  std::string relay_name_;
  std::filesystem::path scale_out_marker_;
  std::optional<std::string> rack_;  // Absent until the map lists this relay.
  feed::Publisher& publisher_;
  client::SessionGroup group_;
  client::Session session_;
  feed::VerifiedEpochPtr epoch_ = std::make_shared<feed::VerifiedEpoch>();
  pb::RelayEvent::FeedPath path_;
  std::string last_disconnect_reason_;
  std::deque<Barrier> barriers_;
  std::list<EpochRead> epoch_reads_;
  std::map<uint64_t, VerdictRequest> verdict_requests_;  // By the query's id, and so by deadline.
  uint64_t last_query_id_ = 0;
  feed::ReportBatch reports_;
  feed::TimePoint agent_list_end_time_;  // Until then, the upstream wants to know the agents.
  uint64_t listed_agent_hash_sum_ = 0;   // Of the list that the upstream has.
  net::ReadWatcher group_watcher_;
  net::Timer report_timer_;
  net::Timer timeout_timer_;
  net::Timer metrics_timer_;
};

}  // namespace clustermap::relay
