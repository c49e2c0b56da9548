// What the feed's simulation does not reach: relays of version 1, and relays that break the protocol.
#include "feed/subscriber.h"

#include <gtest/gtest.h>

#include "unit/client/epoch_builder.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

class SubscriberTest : public testing::Test {
 protected:
  SubscriberTest() {
    pb::SubscriberHello hello;
    hello.set_client_name("vm");
    hello.set_sections(kPublishedSections);
    builder.seal_delta();
    subscriber.emplace(context, hello, builder.seal_snapshot(), now);
    advance_time(0s);
    subscriber->handle_connect(link_id, now);
  }

  void take_effects() {
    for (const SubscriberEffect& effect : subscriber->take_effects()) {
      if (const auto* value = std::get_if<effect::OpenLink>(&effect)) link_id = link_id == 0 ? value->link_id : link_id;
      if (const auto* value = std::get_if<effect::SendHello>(&effect)) sent_hello = value->hello;
      if (const auto* value = std::get_if<effect::SendRequest>(&effect)) requests.push_back(value->request);
      if (const auto* value = std::get_if<effect::ReportDisconnect>(&effect)) error = value->error;
      if (const auto* value = std::get_if<SubscriberStatus>(&effect)) status = *value;
      event_count += std::holds_alternative<effect::DeliverEvent>(effect) ? 1 : 0;
    }
  }

  void advance_time(Duration duration) {
    const TimePoint end_time = now + duration;
    while (subscriber->get_deadline() <= end_time)
      subscriber->handle_timer(now = std::max(now, subscriber->get_deadline()));
    now = end_time;
    take_effects();
  }

  void receive_event(const std::function<void(pb::RelayEvent&)>& set_fields) {
    pb::RelayEvent event;
    set_fields(event);
    subscriber->handle_frame(link_id, event.SerializeAsString(), now);
    advance_time(0s);
  }

  void receive_greeting(uint32_t protocol_version) {
    receive_event([&](auto& event) { event.mutable_greeting()->set_protocol_version(protocol_version); });
  }

  void receive_heartbeat(EpochNumber epoch, bool is_stale = false) {
    receive_event([&](auto& event) {
      event.mutable_heartbeat()->set_epoch(epoch);
      event.mutable_heartbeat()->set_stale(is_stale);
    });
  }

  void receive_deltas(int count) {
    for (; count > 0; --count)
      receive_event([&](auto& event) { *event.mutable_delta() = *builder.seal_delta()->delta; });
  }

  void answer_past_epoch(bool exists) {
    receive_event([&, epoch = requests.back().get_past_epoch()](auto& event) {
      event.mutable_past_epoch()->set_epoch(epoch);
      if (exists) event.mutable_past_epoch()->mutable_delta()->set_epoch(epoch);
    });
  }

  TimePoint now{100s};
  test::EpochBuilder builder;
  SubscriberContext context{RelayDirectory({{"member", 1}}), std::make_unique<EpochVerifier>(), std::mt19937_64()};
  std::optional<Subscriber> subscriber;
  LinkId link_id = 0;
  pb::SubscriberHello sent_hello;
  std::vector<pb::SubscriberRequest> requests;
  SubscriberStatus status;
  Error error;
  int event_count = 0;
};

TEST_F(SubscriberTest, Version1IsFreshOnlyAfterItsReplicaHasLackedTheNextEpoch) {
  receive_greeting(0);
  EXPECT_EQ(sent_hello.protocol_version(), 1);
  receive_heartbeat(2);
  EXPECT_TRUE(status.has_caught_up && status.is_stale);
  EXPECT_EQ(requests.at(0).get_past_epoch(), 3);
  const TimePoint request_time = now;
  advance_time(1s);
  answer_past_epoch(false);
  EXPECT_EQ(status.confirmation_time, request_time - 500ms);
  EXPECT_EQ(event_count, 0);

  // Heartbeats and deltas may have been in transit for any time.
  advance_time(1s);
  receive_heartbeat(2);
  receive_deltas(1);
  answer_past_epoch(true);
  advance_time(500ms);
  EXPECT_TRUE(status.is_stale);
}

TEST_F(SubscriberTest, Version1LooksAheadUnderLoad) {
  receive_greeting(0);
  receive_heartbeat(2);
  answer_past_epoch(true);
  receive_deltas(40);
  advance_time(400ms);
  EXPECT_EQ(requests.back().get_past_epoch(), 63);
  answer_past_epoch(false);
  receive_deltas(19);
  EXPECT_TRUE(status.is_stale);
  receive_deltas(1);
  EXPECT_FALSE(status.is_stale);
}

TEST_F(SubscriberTest, Version1ConfirmsNothingWhileItIsStaleOrBehind) {
  receive_greeting(0);
  receive_heartbeat(1);
  advance_time(1s);
  receive_heartbeat(2, true);
  advance_time(1s);
  EXPECT_TRUE(requests.empty());
  receive_heartbeat(2);
  receive_heartbeat(2, true);
  answer_past_epoch(false);
  EXPECT_TRUE(status.is_stale);
}

TEST_F(SubscriberTest, LeavesARelayThatConfirmsAnotherHash) {
  receive_greeting(2);
  receive_heartbeat(2);
  receive_event([&](auto& event) {
    event.mutable_confirmation()->set_nonce(sent_hello.nonce());
    event.mutable_confirmation()->set_epoch(2);
    event.mutable_confirmation()->set_hash("other");
    event.mutable_confirmation()->set_age_us(0);
  });
  EXPECT_EQ(error.code, ErrorCode::kHashMismatch);
  EXPECT_EQ(status, SubscriberStatus());
}

TEST_F(SubscriberTest, ASnapshotVoidsTheConfirmation) {
  receive_greeting(0);
  receive_heartbeat(2);
  answer_past_epoch(false);
  EXPECT_FALSE(status.is_stale);
  SnapshotEncoder encoder(builder.seal_snapshot()->state, kPublishedSections);
  receive_event([&](auto& event) { *event.mutable_snapshot_chunk() = encoder.encode_next_chunk(); });
  EXPECT_TRUE(status.is_connected && status.is_stale);
}

TEST_F(SubscriberTest, RefusesADeltaBeforeItsAdmission) {
  receive_greeting(2);
  receive_deltas(1);
  EXPECT_EQ(error.code, ErrorCode::kMalformed);
}

TEST_F(SubscriberTest, RefusesASnapshotOfAnEarlierEpoch) {
  receive_greeting(2);
  receive_heartbeat(2);
  SnapshotEncoder encoder(test::EpochBuilder().seal_snapshot()->state, kPublishedSections);
  receive_event([&](auto& event) { *event.mutable_snapshot_chunk() = encoder.encode_next_chunk(); });
  EXPECT_EQ(error.code, ErrorCode::kEpochRegression);
}

}  // namespace
}  // namespace clustermap::feed
