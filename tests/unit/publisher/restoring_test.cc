// What a publisher collects while its generation is restoring, and who may speak for a daemon.
#include <gmock/gmock.h>

#include "feed/session_proof.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/agent.pb.h"
#include "protocol/agent_handshake.h"
#include "protocol/generation_records.h"
#include "unit/protocol/seal_epoch.h"
#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

std::string make_generation(uint64_t number) {
  return encode_generation(create_generation(0, number - 1, std::string(kGenerationIdBytes, 'a')));
}

net::SigningKey make_key(uint32_t index) { return net::SigningKey(std::string(32, static_cast<char>(index))); }

pb::PositionReport make_report(uint64_t epoch, const std::vector<DaemonId>& daemon_ids = {}) {
  pb::PositionReport report;
  report.set_restoring_generation(make_generation(20));
  pb::MapPosition& position = *report.add_answers()->mutable_position();
  position.set_generation(make_generation(10));
  position.set_epoch(epoch);
  report.mutable_reliable_daemon_ids()->Add(daemon_ids.begin(), daemon_ids.end());
  return report;
}

// Daemon N has the key N, and is on host-N in rack-N. The agent of host-1 has the key 101, and the relay is in rack-1.
class RestoringTest : public PublisherFixture {
 protected:
  RestoringTest() {
    start_publisher();
    connect_clients(1);
    pb::EpochDelta delta;
    Writes& writes = *delta.mutable_writes();
    for (const DaemonId id : {1, 2}) {
      fb::DaemonT daemon;
      daemon.id = id;
      daemon.host = "host-" + std::to_string(id);
      daemon.rack = "rack-" + std::to_string(id);
      std::ranges::copy(make_key(id).get_public_key(), std::back_inserter(daemon.public_key));
      add_write(writes, map::make_daemon_key(id), map::encode_record(daemon));
    }
    fb::AgentT agent;
    agent.host = "host-1";
    std::ranges::copy(make_key(101).get_public_key(), std::back_inserter(agent.public_key));
    add_write(writes, map::make_agent_key(agent.host), map::encode_record(agent));
    fb::RelayT relay;
    relay.name = "edge";
    relay.rack = "rack-1";
    relay.address = "192.0.2.1:1";
    add_write(writes, map::make_relay_key(relay.name), map::encode_record(relay));
    add_generation_writes(writes, *decode_generation(make_generation(20)));
    add_write(writes, kRestoringKey, "1");
    test::seal_epoch(state, delta);
    publisher->handle_snapshot();
  }

  void send_answer(pb::SubscriberHello hello, uint32_t key_index, const pb::PositionReport& report) {
    const net::SigningKey key = make_key(key_index);
    hello.set_protocol_version(kSubscriberProtocolVersion);
    hello.set_instance_id("boot");
    hello.set_public_key(key.get_public_key());
    hello.mutable_position();
    pb::SubscriberRequest request;
    pb::SignedHello& signed_hello = *request.mutable_signed_hello();
    signed_hello.set_hello(hello.SerializeAsString());
    signed_hello.set_signature(key.sign_message(make_signed_hello_message({}, signed_hello.hello())));
    Connection& connection = connections.emplace_back();
    publisher->add_downstream(connection);
    publisher->handle_request(connection, request);
    for (const pb::SubscriberRequest& part : split_report(report)) publisher->handle_request(connection, part);
    EXPECT_EQ(connection.events.back().disconnect().code(), "unavailable");
  }

  void send_daemon_answer(DaemonId id, uint32_t key_index, const pb::PositionReport& report) {
    pb::SubscriberHello hello;
    hello.set_daemon_id(id);
    send_answer(hello, key_index, report);
  }

  pb::PositionReport get_report() {
    pb::PositionReport report;
    publisher->collect_positions(report);
    return report;
  }
};

std::string make_proof(DaemonId id, uint32_t key_index) {
  pb::AttachmentRequest::Hello hello;
  hello.mutable_subscriber()->set_daemon_id(id);
  hello.mutable_subscriber()->set_public_key(make_key(id).get_public_key());
  pb::SessionProof proof;
  proof.mutable_signed_hello()->set_hello(hello.SerializeAsString());
  const std::string challenge = make_agent_challenge(make_key(101).get_public_key(), proof.nonce());
  proof.mutable_signed_hello()->set_signature(make_key(key_index).sign_message(
      make_attachment_hello_message(challenge, proof.socket_id(), proof.signed_hello().hello())));
  return proof.SerializeAsString();
}

TEST_F(RestoringTest, FeedsNobodyUntilTheRestoreIsFinished) {
  send_hello();
  end_barriers(true);
  run_until(now + 1s);
  for (const Connection& connection : connections) {
    EXPECT_TRUE(std::ranges::none_of(connection.events, &pb::RelayEvent::has_snapshot_chunk));
    EXPECT_EQ(connection.events.back().disconnect().code(), "unavailable");
  }
  EXPECT_TRUE(connections.back().events.front().greeting().is_restoring());
  EXPECT_EQ(get_report().answers(0).position().epoch(), state.epoch);

  pb::EpochDelta delta;
  add_write(*delta.mutable_writes(), kRestoringKey, std::nullopt);
  test::seal_epoch(state, delta);
  publisher->handle_delta(delta);
  connect_clients(1);
  EXPECT_EQ(connections.back().phase, Downstream::Phase::kAdmitted);
}

TEST_F(RestoringTest, AnUnknownDaemonShowsItsEpochAndConfirmsNothing) {
  send_daemon_answer(2, 99, make_report(7, {2}));
  ASSERT_EQ(get_report().answers_size(), 1);
  EXPECT_TRUE(get_report().answers(0).is_unknown());
  EXPECT_THAT(get_report().reliable_daemon_ids(), IsEmpty());
}

TEST_F(RestoringTest, ADaemonSpeaksOnlyForItselfAndOnlyToThisGeneration) {
  pb::PositionReport earlier_report = make_report(7, {2});
  earlier_report.set_restoring_generation(make_generation(15));
  send_daemon_answer(2, 2, earlier_report);
  send_daemon_answer(1, 1, make_report(7, {1, 2}));
  EXPECT_THAT(get_report().reliable_daemon_ids(), ElementsAre(1));
  EXPECT_THAT(get_report().answers(0).host(), testing::StartsWith("host-1"));
}

TEST_F(RestoringTest, AnAgentNeedsTheProofOfADaemonOnItsHost) {
  pb::SubscriberHello hello;
  hello.set_agent_host("host-1");
  pb::PositionReport report = make_report(7, {1});
  report.add_daemon_proofs(make_proof(1, 99));
  report.add_daemon_proofs(make_proof(2, 2));
  send_answer(hello, 101, report);
  EXPECT_THAT(get_report().reliable_daemon_ids(), IsEmpty());
  report.add_daemon_proofs(make_proof(1, 1));
  send_answer(hello, 101, report);
  EXPECT_THAT(get_report().reliable_daemon_ids(), ElementsAre(1));
}

TEST_F(RestoringTest, TheRelayOfARackSpeaksOnlyForThatRack) {
  pb::SubscriberHello hello;
  hello.set_relay_name("edge");
  send_answer(hello, 0, make_report(7, {1, 2, 3}));
  EXPECT_THAT(get_report().reliable_daemon_ids(), ElementsAre(1));
}

TEST(PositionTableTest, ACellFitsInAFewFramesAndStrangersDisplaceNoKnownAnswer) {
  PositionTable table;
  for (uint64_t index = 1; index <= 260'000; index += 13) {
    pb::PositionReport::Answer answer = make_report(index).answers(0);
    answer.set_host(std::string(1000, 'h'));
    answer.set_subscriber(std::string(1000, 's'));
    answer.mutable_position()->set_highest_pool_id(index == 1 ? 77 : 1);
    answer.set_is_unknown(index > 200'000);
    if (answer.is_unknown()) answer.mutable_position()->set_generation(make_generation(index));
    table.add_answer(answer);
  }
  for (DaemonId id = 0; id < 40'000; ++id) table.add_reliable_daemon(UINT32_MAX - id);
  pb::PositionReport report;
  table.append_to_report(report);
  EXPECT_EQ(report.answers_size(), PositionTable::kMaxAnswerCount);
  EXPECT_EQ(report.answers(0).position().epoch(), 199'993);
  EXPECT_EQ(report.answers(0).position().highest_pool_id(), 77);
  const std::vector<pb::SubscriberRequest> requests = split_report(report);
  EXPECT_EQ(requests.size(), 7);
  for (const pb::SubscriberRequest& request : requests) EXPECT_LE(request.ByteSizeLong(), kMaxDownstreamReportBytes);
}

}  // namespace
}  // namespace clustermap::feed
