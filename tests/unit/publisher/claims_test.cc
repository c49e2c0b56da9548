// Which positions a publisher passes to its upstream as claims.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "feed/publisher/claim_collector.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/generation_records.h"
#include "unit/protocol/seal_epoch.h"
#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kGeneration = "7 0123456789abcdef0123456789abcdef";

// The map lists daemon 1, which has booted as the instance "booted".
class ClaimsTest : public PublisherFixture {
 protected:
  ClaimsTest() {
    start_publisher();
    pb::EpochDelta delta;
    fb::DaemonT daemon;
    daemon.id = 1;
    daemon.instance_id = "booted";
    std::ranges::copy(daemon_key, std::back_inserter(daemon.public_key));
    add_write(*delta.mutable_writes(), map::make_daemon_key(1), map::encode_record(daemon));
    add_generation_writes(*delta.mutable_writes(), *decode_generation(kGeneration));
    test::seal_epoch(state, delta);
    history.reset_to_epoch(state.epoch, state.hash);
  }

  void add_position(const Identity& identity, uint64_t epoch, const std::string& hash,
                    const std::string& generation = kGeneration) {
    pb::MapPosition position;
    position.set_generation(generation);
    position.set_epoch(epoch);
    position.set_hash(hash);
    collector.add_position(identity, position);
  }

  static Identity make_daemon(DaemonId id) { return {.kind = Identity::Kind::kDaemon, .daemon_id = id}; }

  std::vector<std::string> take_subscribers() {
    collector.report_claims(now += 1s);
    std::vector<std::string> subscribers;
    for (const pb::EpochClaim& claim : report.claims()) subscribers.push_back(claim.subscriber());
    last_report = std::exchange(report, {});
    return subscribers;
  }

  void report_claims(const pb::ClaimReport& claims) override { report.MergeFrom(claims); }

  const std::string daemon_key = std::string(32, 'd');
  PublisherContext context{{}, *this, *this};
  EpochHistory history{1 << 20};
  ClaimCollector collector{context, history};
  pb::ClaimReport report;
  pb::ClaimReport last_report;
};

TEST_F(ClaimsTest, OnlyAnUnknownEpochOfThisGenerationFromOtherThanAClientIsAClaim) {
  add_position(make_daemon(1), state.epoch, state.hash);
  add_position(make_daemon(2), state.epoch, "other");
  add_position(make_daemon(3), state.epoch + 1, "later");
  add_position(make_daemon(4), state.epoch + 1, "later", "8 0123456789abcdef0123456789abcdef");
  add_position(make_daemon(5), state.epoch + 1, "later", "");
  add_position({.kind = Identity::Kind::kClient, .name = "vm"}, state.epoch + 1, "later");
  add_position({.kind = Identity::Kind::kAgent, .name = "host"}, state.epoch + 1, "later");
  EXPECT_THAT(take_subscribers(), ElementsAre("daemon:2", "daemon:3", "agent:host"));
  EXPECT_THAT(take_subscribers(), IsEmpty());
}

// Any other process may hold the cache of an earlier cluster with the same id.
TEST_F(ClaimsTest, HelloWithoutAPositionHasAnAssumedGenerationUnlessItsProcessHasBooted) {
  pb::SubscriberHello hello;
  hello.set_epoch(state.epoch + 1);
  hello.set_hash("later");
  const auto send_hello = [&](DaemonId id, const std::string& instance_id) {
    Identity identity = make_daemon(id);
    identity.instance_id = instance_id;
    collector.add_position(identity, collector.get_hello_position(identity, hello));
    return take_subscribers();
  };
  ASSERT_THAT(send_hello(1, "other"), ElementsAre("daemon:1"));
  EXPECT_TRUE(last_report.claims(0).is_generation_assumed());
  ASSERT_THAT(send_hello(2, "booted"), ElementsAre("daemon:2"));
  EXPECT_TRUE(last_report.claims(0).is_generation_assumed());
  ASSERT_THAT(send_hello(1, "booted"), ElementsAre("daemon:1"));
  EXPECT_FALSE(last_report.claims(0).is_generation_assumed());
  hello.mutable_position()->set_epoch(hello.epoch());
  EXPECT_THAT(send_hello(1, "booted"), IsEmpty());
}

TEST_F(ClaimsTest, EpochThatArrivesBeforeTheReportEndsItsClaim) {
  add_position(make_daemon(1), state.epoch + 1, "later");
  history.reset_to_epoch(state.epoch + 1, "later");
  EXPECT_THAT(take_subscribers(), IsEmpty());
}

TEST_F(ClaimsTest, WholeFleetYieldsOneReportWithTheHighestEpochs) {
  constexpr DaemonId kSubscriberCount = 260'000;
  for (DaemonId id = 0; id < kSubscriberCount; ++id)
    add_position(make_daemon(id), state.epoch + 1 + id % 1000, "later");
  EXPECT_EQ(take_subscribers().size(), ClaimCollector::kMaxReportedClaims);
  for (const pb::EpochClaim& claim : last_report.claims()) EXPECT_EQ(claim.epoch(), state.epoch + 1000);
}

TEST_F(ClaimsTest, ClientsAndMarksNeedAProofAndDisplaceNoDaemon) {
  add_position(make_daemon(1), state.epoch + 1, "later");
  pb::MapPosition position;
  position.set_generation(kGeneration);
  position.set_epoch(state.epoch + 1000);
  position.set_proof("proof");
  collector.add_mark(make_daemon(1), position);
  for (int index = 0; index < 100; ++index)
    collector.add_position({.kind = Identity::Kind::kClient, .name = "vm" + std::to_string(index)}, position);
  ASSERT_EQ(take_subscribers().size(), ClaimCollector::kMaxReportedClaims);
  for (const pb::EpochClaim& claim : last_report.claims())
    EXPECT_EQ(claim.needs_proof(), claim.epoch() != state.epoch + 1) << claim.subscriber();
  EXPECT_EQ(last_report.claims(0).epoch(), state.epoch + 1);
}

// Known issue T31: a relay cannot check a proof, and ranks such claims by their epochs.
TEST_F(ClaimsTest, FalseProofsOfUnlistedKeysDisplaceNoMark) {
  pb::MapPosition position;
  position.set_epoch(state.epoch + 1);
  position.set_proof("true proof");
  collector.add_mark(make_daemon(1), position);
  position.set_generation(kGeneration);
  position.set_epoch(state.epoch + 1000);
  position.set_proof("false proof");
  for (int index = 0; index < ClaimCollector::kMaxReportedClaims; ++index) {
    collector.add_position({.kind = Identity::Kind::kClient, .name = "unlisted" + std::to_string(index)}, position,
                           /*is_authorized=*/false);
  }
  const std::vector<std::string> subscribers = take_subscribers();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(subscribers, testing::Contains("daemon:1")), "subscribers");
}

TEST_F(ClaimsTest, ForwardedClaimNeedsAKeyThatThisMapLists) {
  pb::ClaimReport forwarded;
  forwarded.set_generation(kGeneration);
  const std::vector<std::pair<std::string, std::string>> claimants = {{"daemon:1", std::string(32, 'x')},
                                                                      {"daemon:01", daemon_key},
                                                                      {"daemon:2", daemon_key},
                                                                      {"client:vm", daemon_key},
                                                                      {"agent:host", daemon_key},
                                                                      {"relay:unlisted", ""},
                                                                      {"daemon:1", daemon_key}};
  for (const auto& [subscriber, public_key] : claimants) {
    pb::EpochClaim& claim = *forwarded.add_claims();
    claim.set_subscriber(subscriber);
    claim.set_public_key(public_key);
    claim.set_epoch(state.epoch + 1);
  }
  collector.add_report({.kind = Identity::Kind::kRelay, .name = "edge"}, forwarded);
  ASSERT_THAT(take_subscribers(), ElementsAre("daemon:1"));
  EXPECT_EQ(last_report.claims(0).public_key(), daemon_key);
  EXPECT_THAT(last_report.claims(0).forwarders(), ElementsAre("relay:edge"));
}

}  // namespace
}  // namespace clustermap::feed
