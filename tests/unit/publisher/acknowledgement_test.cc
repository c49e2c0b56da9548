// Early writes to agents behind a path that is limited in packets per second.
#include "map/keys.h"
#include "map/record_codec.h"
#include "net/ed25519.h"
#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

class AcknowledgementTest : public PublisherFixture {
 protected:
  void connect_agents(int count, bool is_local) {
    const net::SigningKey key(std::string(32, 'a'));
    const std::string public_key = key.get_public_key();
    const fb::AgentT agent{.host = "host", .public_key = {public_key.begin(), public_key.end()}};
    state.records.put_record(map::make_agent_key(agent.host), map::encode_record(agent));
    start_publisher();
    records_events = false;
    pb::SubscriberHello hello;
    hello.set_protocol_version(kSubscriberProtocolVersion);
    hello.set_agent_host(agent.host);
    hello.set_instance_id("boot");
    hello.set_public_key(public_key);
    hello.set_epoch(state.epoch);
    hello.set_hash(state.hash);
    pb::SubscriberRequest request;
    pb::SignedHello& signed_hello = *request.mutable_signed_hello();
    signed_hello.set_hello(hello.SerializeAsString());
    signed_hello.set_signature(key.sign_message(make_signed_hello_message({}, signed_hello.hello())));
    while (std::ssize(connections) < count) {
      Connection& connection = connections.emplace_back();
      connection.is_local = is_local;
      connection.held_epoch = state.epoch;
      publisher->add_downstream(connection);
      publisher->handle_request(connection, request);
    }
    end_barriers(true);
  }

  // Publishes 200 epochs per second for 2 s. Returns the longest time until the last agent has received an epoch.
  Duration measure_max_latency() {
    std::map<EpochNumber, TimePoint> publication_times;
    for (const TimePoint end_time = now + 2s; now < end_time; run_until(now + 5ms)) {
      publish_epoch();
      publication_times[state.epoch] = now;
    }
    run_until(now + 1s);
    for (const Connection& connection : connections) EXPECT_EQ(connection.held_epoch, state.epoch);
    Duration latency{};
    for (const auto& [epoch, time] : publication_times) latency = std::max(latency, receipt_times_[epoch] - time);
    return latency;
  }

  Duration packet_time{};  // Of the path that all connections share. Its queue has no limit.
  Duration acknowledgement_delay{};
  bool reports_queueing_delay = false;
  Duration max_queueing_delay{};

 private:
  void write_bytes(Downstream& downstream, std::string_view bytes) override {
    path_idle_time_ = std::max(path_idle_time_, now) + packet_time;
    max_queueing_delay = std::max(max_queueing_delay, path_idle_time_ - now);
    Duration& smoothed_delay = smoothed_delays_[downstream.id];
    smoothed_delay += (path_idle_time_ - now - smoothed_delay) / 8;
    acknowledgement_times_[downstream.id] = path_idle_time_ + acknowledgement_delay;
    for (auto epoch = static_cast<Connection&>(downstream).held_epoch; epoch < downstream.sent_epoch;) {
      receipt_times_[++epoch] = path_idle_time_;
    }
    PublisherFixture::write_bytes(downstream, bytes);
  }

  bool has_unacknowledged_bytes(const Downstream& downstream) const override {
    return now < acknowledgement_times_.at(downstream.id);
  }

  Duration measure_queueing_delay(const Downstream& downstream) const override {
    const auto entry = smoothed_delays_.find(downstream.id);
    return reports_queueing_delay && entry != smoothed_delays_.end() ? entry->second : Duration();
  }

  TimePoint path_idle_time_;
  std::map<DownstreamId, Duration> smoothed_delays_;  // As TCP smooths its round-trip time.
  std::map<DownstreamId, TimePoint> acknowledgement_times_;
  std::map<EpochNumber, TimePoint> receipt_times_;
};

TEST_F(AcknowledgementTest, ASlowPathQueuesOneWriteOfEachAgent) {
  connect_agents(300, false);
  packet_time = 50us;  // A third of the packets that a write for each epoch would need.
  EXPECT_LT(measure_max_latency(), 2 * 300 * packet_time + 2ms);
}

TEST_F(AcknowledgementTest, PacingShortensThatQueueAndTheLatency) {
  connect_agents(300, false);
  packet_time = 50us;
  const Duration unpaced_latency = measure_max_latency();
  const Duration unpaced_delay = max_queueing_delay;
  reports_queueing_delay = true;
  measure_max_latency();
  max_queueing_delay = {};
  EXPECT_LT(measure_max_latency(), unpaced_latency * 0.85);
  EXPECT_LT(max_queueing_delay, unpaced_delay * 0.6);
  EXPECT_GT(publisher->choose_seal_interval(), 0ms);
}

TEST_F(AcknowledgementTest, APromptAcknowledgementDelaysNothing) {
  connect_agents(300, false);
  acknowledgement_delay = 2ms;
  reports_queueing_delay = true;
  EXPECT_EQ(measure_max_latency(), 0ms);
}

TEST_F(AcknowledgementTest, TheIntervalBoundsTheWaitForAnAcknowledgement) {
  connect_agents(600, false);
  acknowledgement_delay = 1h;
  const Duration latency = measure_max_latency();
  EXPECT_GT(latency, PublisherSettings().client_interval - 10ms);
  EXPECT_LT(latency, PublisherSettings().client_interval + 5ms);
}

TEST_F(AcknowledgementTest, AgentsOnTheSameMachineWaitForNone) {
  connect_agents(300, true);
  acknowledgement_delay = 1h;
  EXPECT_EQ(measure_max_latency(), 0ms);
}

}  // namespace
}  // namespace clustermap::feed
