#pragma once

#include <list>

#include "feed/publisher/publisher.h"
#include "feed_simulator/subscriber_process.h"

namespace clustermap::simulation::feeds {

// A machine that runs a feed::Publisher. A subclass feeds it.
class RelayHost : public ListeningHost, public feed::Upstream, feed::PublisherHost {
 public:
  RelayHost(World& world, std::string name, size_t history_bytes);

  void accept_socket(Socket& socket, std::optional<RelayProbe> probe) override;
  // Calls `on_confirmed` with each daemon that a barrier for `epoch` counts.
  void poll_barrier(EpochNumber epoch, const std::function<void(const feed::Identity&)>& on_confirmed);
  const EpochState& get_state() const override { return epoch_->state; }

  std::function<void(const pb::DaemonDelays&)> on_daemon_delays = [](const auto&) {};

 protected:
  void start_process() override;
  void stop_process() override;
  void install_epoch(const feed::VerifiedEpochPtr& epoch);
  void set_confirmation_time(feed::TimePoint time);
  void set_has_leader(bool has_leader);
  virtual void request_barrier() = 0;
  virtual pb::HistoryPage find_past_epochs(EpochNumber /*first_epoch*/, uint32_t /*limit*/) const { return {}; }

  World& world_;
  feed::VerifiedEpochPtr epoch_ = std::make_shared<feed::VerifiedEpoch>();

 private:
  struct Connection : feed::Downstream {
    Socket* socket = nullptr;
    FrameDecoder decoder{kMaxFrameBytes};
  };

  feed::TimePoint get_time() const override { return read_clock(); }
  int64_t get_unix_time_ms() const override { return world_.scheduler.get_time() / 1ms; }
  void schedule_slice(feed::TimePoint time) override;
  void write_bytes(feed::Downstream& downstream, std::string_view bytes) override;
  feed::Duration get_min_round_trip_time(const feed::Downstream& downstream) const override {
    return static_cast<const Connection&>(downstream).socket->get_round_trip_time();
  }
  void handle_phase_change(feed::Downstream& /*downstream*/) override {}
  void end_output(feed::Downstream& /*downstream*/) override {}
  std::string_view get_channel_binding(const feed::Downstream& /*downstream*/) const override {
    return kChannelBinding;
  }
  Status check_relay_certificate(const feed::Downstream& /*relay*/) override { return {}; }
  Status check_own_certificate() override { return {}; }
  std::string issue_agent_credential(const feed::Identity& /*agent*/) override { return {}; }

  feed::TimePoint get_confirmation_time() const override { return confirmation_time_; }
  bool is_stale() const override { return !has_leader_ || confirmation_time_ <= read_clock() - 2s; }
  MemberId get_member_id() const override { return 0; }
  void wait_for_read_barrier(Task on_done) override;
  void read_history(const pb::HistoryQuery& query, HistoryHandler on_done) override;
  void report_attachment(const feed::SessionRecord& /*session*/) override {}
  void report_held_epoch(const feed::SessionRecord& /*daemon*/) override {}
  void report_detachment(const feed::SessionRecord& /*session*/) override {}
  void report_daemon_delays(const pb::DaemonDelays& delays) override { on_daemon_delays(delays); }
  void report_agent_statuses(const pb::AgentStatuses& /*statuses*/) override {}
  void forward_notice(const feed::SessionRecord& /*daemon*/, const pb::DaemonNotice& /*notice*/) override {}

  void end_barriers(feed::TimePoint time);

  size_t history_bytes_;
  bool has_leader_ = true;  // Only a member can tell.
  feed::TimePoint confirmation_time_ = feed::kNeverConfirmed;
  std::multimap<feed::TimePoint, Task> barriers_;  // By their start time.
  uint64_t slice_number_ = 0;
  std::list<Connection> connections_;
  std::optional<feed::Publisher> publisher_;
};

// A member's relay, with its replica: a link to the service, over which come all epochs and the read barriers.
class MemberHost final : public RelayHost {
 public:
  MemberHost(World& world, std::string name, size_t history_bytes);

  // The far end of the link to the service. Its faults leave the member's subscribers connected.
  Host peer_link;

 private:
  void start_process() override;
  void request_barrier() override;
  pb::HistoryPage find_past_epochs(EpochNumber first_epoch, uint32_t limit) const override;
  void poll_service();
  void check_leader(feed::TimePoint contact_time);
  void send_to_member(size_t byte_count, uint64_t incarnation, Task task);
  void send_epoch(const feed::VerifiedEpochPtr& epoch);

  Pipe* to_service_ = nullptr;
  Pipe* from_service_ = nullptr;
  feed::Freshness freshness_;
};

// A relay that is fed by `upstreams`, or else by the members.
class ChainedRelayHost final : public RelayHost {
 public:
  ChainedRelayHost(World& world, std::string name, size_t history_bytes, std::vector<net::Endpoint> upstreams)
      : RelayHost(world, std::move(name), history_bytes), upstreams_(std::move(upstreams)) {}

  const std::string& get_upstream_name() const { return process_->get_relay_name(); }

 private:
  void start_process() override;
  void stop_process() override;
  void request_barrier() override { process_->request_confirmation(); }

  std::vector<net::Endpoint> upstreams_;
  std::optional<SubscriberProcess> process_;
};

}  // namespace clustermap::simulation::feeds
