// What the feed's simulation does not reach: relays that break the protocol.
#include "feed/subscriber.h"

#include <gtest/gtest.h>

#include "base/generation.h"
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
    cached_epoch = builder.seal_snapshot();
    subscriber.emplace(context, hello, cached_epoch, now);
    advance_time(0s);
    subscriber->handle_connect(link_id = newest_link_id, now);
  }

  void take_effects() {
    for (const SubscriberEffect& effect : subscriber->take_effects()) {
      if (const auto* value = std::get_if<effect::OpenLink>(&effect)) {
        newest_link_id = value->link_id;
        newest_probe = value->probe;
      }
      if (const auto* value = std::get_if<effect::SendHello>(&effect)) sent_hello = value->hello;
      if (const auto* value = std::get_if<effect::SendRequest>(&effect)) sent_request = value->request;
      if (const auto* value = std::get_if<effect::ReportDisconnect>(&effect)) error = value->error;
      if (const auto* value = std::get_if<SubscriberStatus>(&effect)) status = *value;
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

  void receive_heartbeat(EpochNumber epoch) {
    receive_event([&](auto& event) { event.mutable_heartbeat()->set_epoch(epoch); });
  }

  void receive_deltas(int count) {
    for (; count > 0; --count)
      receive_event([&](auto& event) { *event.mutable_delta() = builder.seal_delta()->delta->to_message(); });
  }

  void confirm_epoch(const std::string& hash) {
    receive_event([&](auto& event) {
      event.mutable_confirmation()->set_nonce(sent_hello.nonce());
      event.mutable_confirmation()->set_epoch(cached_epoch->state.epoch);
      event.mutable_confirmation()->set_hash(hash);
      event.mutable_confirmation()->set_age_us(0);
    });
  }

  TimePoint now{100s};
  test::EpochBuilder builder;
  SubscriberContext context{RelayDirectory({{"member", 1}, {"member", 11}, {"member", 21}}),
                            std::make_unique<EpochVerifier>(), std::mt19937_64()};
  std::optional<Subscriber> subscriber;
  VerifiedEpochPtr cached_epoch;
  LinkId link_id = 0;  // The link on which events are received.
  LinkId newest_link_id = 0;
  std::optional<RelayProbe> newest_probe;
  pb::SubscriberHello sent_hello;
  pb::SubscriberRequest sent_request;
  SubscriberStatus status;
  Error error;
};

TEST_F(SubscriberTest, SendsNoHelloToARelayOfVersion1) {
  receive_greeting(0);
  EXPECT_EQ(error.code, ErrorCode::kUnsupportedVersion);
  EXPECT_FALSE(sent_hello.has_client_name());
}

TEST_F(SubscriberTest, LeavesARelayThatConfirmsAnotherHash) {
  receive_greeting(2);
  receive_heartbeat(2);
  confirm_epoch("other");
  EXPECT_EQ(error.code, ErrorCode::kHashMismatch);
  EXPECT_EQ(status, SubscriberStatus());
}

TEST_F(SubscriberTest, RequestsCarryALowerBoundOfTheRelayClock) {
  receive_greeting(2);
  receive_heartbeat(2);
  receive_event([&](auto& event) { event.mutable_confirmation()->set_clock_ns(sent_hello.nonce() + 777); });
  advance_time(2s);
  const pb::ConfirmationRequest& request = sent_request.confirmation_request();
  EXPECT_EQ(request.min_relay_clock_ns(), request.nonce() + 777);
}

TEST_F(SubscriberTest, ASnapshotVoidsTheConfirmation) {
  receive_greeting(2);
  receive_heartbeat(2);
  confirm_epoch(cached_epoch->state.hash);
  EXPECT_FALSE(status.is_stale);
  SnapshotEncoder encoder(builder.seal_snapshot()->state, kPublishedSections);
  receive_event([&](auto& event) { *event.mutable_snapshot_chunk() = encoder.encode_next_chunk(); });
  EXPECT_TRUE(status.is_connected && status.is_stale);
}

TEST_F(SubscriberTest, TriesTheNextRelayIfTheAdmissionOfAStandbyTakesSeconds) {
  receive_greeting(2);
  receive_heartbeat(2);
  while (newest_link_id == link_id) advance_time(100ms);
  subscriber->handle_connect(link_id = newest_link_id, now);
  receive_greeting(2);
  ASSERT_TRUE(sent_hello.standby());
  for (int count = 0; count < 4; ++count) {
    subscriber->handle_partial_frame(link_id, now);
    advance_time(800ms);
  }
  EXPECT_GT(newest_link_id, link_id);
}

// The parameter is whether the standby's relay admits the daemon, without confirming anything.
class FailedStandbyTest : public SubscriberTest, public testing::WithParamInterface<bool> {
 protected:
  void greet_newest_link() {
    subscriber->handle_connect(link_id = newest_link_id, now);
    receive_greeting(2);
  }

  Duration measure_time_until_next_link() {
    const TimePoint start_time = now;
    while (newest_link_id == link_id) advance_time(10ms);
    return now - start_time;
  }
};

TEST_P(FailedStandbyTest, DaemonTriesAThirdRelayBeforeItsPeersReportItsLag) {
  pb::SubscriberHello hello;
  hello.set_daemon_id(0);
  hello.set_sections(kPublishedSections);
  subscriber.emplace(context, hello, cached_epoch, now);
  advance_time(0s);
  greet_newest_link();
  receive_heartbeat(2);
  confirm_epoch(cached_epoch->state.hash);
  const Duration first_delay = measure_time_until_next_link();
  EXPECT_EQ(newest_probe.value_or(RelayProbe{.needs_overdue_epoch = true}).needs_overdue_epoch, false);
  greet_newest_link();
  if (GetParam()) receive_heartbeat(2);
  const Duration second_delay = measure_time_until_next_link();
  EXPECT_LT(first_delay + second_delay, 2s);
  // During an election no relay has such an epoch, so the attempt costs no handshake.
  EXPECT_TRUE(newest_probe.value_or(RelayProbe()).needs_overdue_epoch);
  greet_newest_link();
  EXPECT_GT(measure_time_until_next_link(), second_delay + 200ms);
}

INSTANTIATE_TEST_SUITE_P(Admission, FailedStandbyTest, testing::Bool());

// The subscriber has adopted generation 20 with a snapshot.
class GenerationOrderTest : public SubscriberTest {
 protected:
  GenerationOrderTest() {
    receive_greeting(2);
    receive_heartbeat(2);
    receive_snapshot(make_generation(20));
  }

  static std::string make_generation(uint64_t number, char random_byte = 'a') {
    return encode_generation(create_generation(0, number - 1, std::string(kGenerationIdBytes, random_byte)));
  }

  void receive_snapshot(const std::optional<std::string>& generation) {
    builder.write_record(kGenerationKeys[0], generation);
    SnapshotEncoder encoder(builder.seal_snapshot()->state, kPublishedSections);
    receive_event([&](auto& event) { *event.mutable_snapshot_chunk() = encoder.encode_next_chunk(); });
  }

  void reconnect_to_relay(const std::string& generation, bool is_restoring = false) {
    while (newest_link_id == link_id) advance_time(100ms);
    subscriber->handle_connect(link_id = newest_link_id, now);
    sent_hello.Clear();
    receive_event([&](auto& event) {
      event.mutable_greeting()->set_protocol_version(2);
      event.mutable_greeting()->set_generation(generation);
      event.mutable_greeting()->set_is_restoring(is_restoring);
    });
  }
};

TEST_F(GenerationOrderTest, RefusesAHigherEpochOfAnEarlierOrRivalGeneration) {
  for (const auto& generation :
       std::vector<std::optional<std::string>>{make_generation(19), make_generation(20, 'b'), {}}) {
    error = {};
    receive_snapshot(generation);
    EXPECT_EQ(error.code, ErrorCode::kEpochRegression);
    reconnect_to_relay("");
    EXPECT_EQ(sent_hello.position().generation(), make_generation(20));
    receive_heartbeat(2);
  }
  receive_snapshot(make_generation(21));
  EXPECT_TRUE(status.is_connected);
}

TEST_F(GenerationOrderTest, AnswersAnEarlierGenerationOnlyIfThatIsRestoring) {
  subscriber->handle_close(link_id, {ErrorCode::kConnectionClosed, ""}, now);
  reconnect_to_relay(make_generation(19));
  EXPECT_FALSE(sent_hello.has_client_name());
  reconnect_to_relay(make_generation(19), /*is_restoring=*/true);
  EXPECT_TRUE(sent_hello.has_position());
}

// The epochs 3, 4 and 5 add a record, delete it and add another.
class MergedDeltaTest : public SubscriberTest {
 protected:
  MergedDeltaTest() {
    receive_greeting(2);
    receive_heartbeat(2);
    confirm_epoch(cached_epoch->state.hash);
    for (const auto& [key, value] : {std::pair("t/a", "1"), {"t/a", nullptr}, {"t/b", "2"}}) {
      builder.write_record(key, value == nullptr ? std::nullopt : std::optional<std::string_view>(value));
      deltas_.push_back(builder.seal_delta()->delta->to_message());
    }
  }

  // The feeding relay stays silent, so the subscriber opens a standby, which then mirrors `count` epochs.
  void mirror_deltas(size_t count) {
    const LinkId feeding_id = link_id;
    receive_event([](auto& event) { event.mutable_heartbeat()->set_cannot_confirm(true); });
    while (newest_link_id == link_id) advance_time(100ms);
    subscriber->handle_connect(link_id = newest_link_id, now);
    receive_greeting(2);
    receive_heartbeat(2);
    for (size_t index = 0; index < count; ++index)
      receive_event([&](auto& event) { *event.mutable_delta() = deltas_[index]; });
    link_id = feeding_id;
  }

  void receive_merged_delta() {
    receive_event([&](auto& event) { *event.mutable_merged_delta() = deltas_.back(); });
  }

 private:
  std::vector<pb::EpochDelta> deltas_;
};

TEST_F(MergedDeltaTest, KeepsTheConfirmation) {
  receive_merged_delta();
  EXPECT_FALSE(status.is_stale);
}

TEST_F(MergedDeltaTest, IsSkippedIfTheMirrorHasPassedIt) {
  mirror_deltas(3);
  const LinkId feeding_id = std::exchange(link_id, newest_link_id);
  builder.write_record("t/c", "3");
  receive_deltas(1);
  link_id = feeding_id;
  receive_merged_delta();
  EXPECT_TRUE(status.is_connected);
  EXPECT_NE(error.code, ErrorCode::kHashMismatch);
}

TEST_F(MergedDeltaTest, IsNoHashMismatchIfTheMirrorIsWithinItsGap) {
  mirror_deltas(1);
  receive_merged_delta();
  EXPECT_TRUE(status.is_connected);
  EXPECT_NE(error.code, ErrorCode::kHashMismatch);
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
