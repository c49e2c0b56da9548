#pragma once

#include <gtest/gtest.h>

#include <list>

#include "feed/publisher/publisher.h"
#include "net/ed25519.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {

// A publisher in virtual time, in which only writes take time. Its downstreams are clients that share one record.
class PublisherFixture : public testing::Test, public PublisherHost, public Upstream {
 protected:
  struct Connection : Downstream {
    std::string input;
    std::vector<pb::RelayEvent> events;
    EpochNumber held_epoch = 0;
    bool blocks_after_write = false;
  };

  void start_publisher(PublisherSettings settings = {});
  // Sends a hello with the newest epoch.
  Connection& send_hello();
  void connect_clients(int count);
  void publish_epoch(size_t value_bytes = 8);
  // Passes or fails the pending read barriers.
  void end_barriers(bool has_passed);
  void run_until(TimePoint end_time);

  const EpochState& get_state() const override { return state; }
  TimePoint get_confirmation_time() const override { return is_confirming ? now : confirmation_time; }
  bool is_stale() const override { return get_confirmation_time() <= now - std::chrono::seconds(2); }
  MemberId get_member_id() const override { return 1; }
  void wait_for_read_barrier(std::function<void()> on_done) override { barriers.push_back(std::move(on_done)); }
  void read_history(const pb::HistoryQuery& /*query*/, HistoryHandler /*on_done*/) override {}
  void report_attachment(const SessionRecord& /*session*/) override {}
  void report_held_epoch(const SessionRecord& /*daemon*/) override {}
  void report_detachment(const SessionRecord& /*session*/) override {}
  void report_daemon_delays(const pb::DaemonDelays& /*delays*/) override {}
  void report_agent_statuses(const pb::AgentStatuses& /*statuses*/) override {}
  void forward_notice(const SessionRecord& /*daemon*/, const pb::DaemonNotice& /*notice*/) override {}

  TimePoint get_time() const override { return now; }
  int64_t get_unix_time_ms() const override { return 0; }
  void schedule_slice(TimePoint time) override { slice_time = time; }
  void write_bytes(Downstream& downstream, std::string_view bytes) override;
  Duration get_min_round_trip_time(const Downstream& /*downstream*/) const override { return {}; }
  void handle_phase_change(Downstream& /*downstream*/) override {}
  void end_output(Downstream& /*downstream*/) override {}
  std::string_view get_channel_binding(const Downstream& /*downstream*/) const override { return {}; }
  Status check_relay_certificate(const Downstream& /*relay*/) override { return {}; }
  Status check_own_certificate() override { return {}; }
  std::string issue_agent_credential(const Identity& /*agent*/) override { return {}; }

  TimePoint now{std::chrono::hours(1)};
  TimePoint slice_time = TimePoint::max();
  Duration write_cost{};
  bool records_events = true;
  uint64_t write_count = 0;
  std::map<EpochNumber, TimePoint> delivery_times;  // To the last downstream so far.

  EpochState state;
  bool is_confirming = true;  // The upstream's confirmation has the age 0.
  TimePoint confirmation_time = kNeverConfirmed;
  std::vector<std::function<void()>> barriers;
  std::list<Connection> connections;
  std::optional<Publisher> publisher;

 private:
  const net::SigningKey key_{std::string(32, 'k')};
  pb::SubscriberHello hello_;
  pb::SubscriberRequest hello_request_;
};

}  // namespace clustermap::feed
