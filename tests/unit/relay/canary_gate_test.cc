#include "relay/canary_gate.h"

#include <gtest/gtest.h>

#include "unit/protocol/seal_epoch.h"

namespace clustermap::relay {
namespace {

using namespace std::chrono_literals;

// The replica confirms epoch N at second N.
class CanaryGateTest : public testing::Test {
 protected:
  CanaryGateTest() {
    add_epoch("a/first", "1", /*is_snapshot=*/true);
    pass_epochs(1, 1);
    EXPECT_EQ(take_events(), "snapshot 1;");
  }

  void add_epoch(std::string_view key, std::optional<std::string_view> value, bool is_snapshot = false) {
    const feed::TimePoint confirmation_time = get_replica_time();
    pb::EpochDelta delta;
    add_write(*delta.mutable_writes(), key, value);
    test::seal_epoch(state, delta);
    gate.add_epoch(state, is_snapshot ? nullptr : &delta, confirmation_time);
  }

  void pass_epochs(uint64_t base_epoch, uint64_t epoch, bool is_holding = false) {
    CanaryGate::Verdict verdict;
    verdict.set_base_epoch(base_epoch);
    verdict.set_epoch(epoch);
    verdict.set_is_holding(is_holding);
    gate.handle_verdict(verdict);
  }

  void record_event(const std::string& name) { events += name + " " + std::to_string(gate.get_state().epoch) + ";"; }
  std::string take_events() { return std::exchange(events, {}); }
  feed::TimePoint get_replica_time() const { return feed::TimePoint(uint64_t{state.epoch} * 1s); }
  int64_t get_confirmed_second() const {
    return gate.get_confirmation_time(get_replica_time()).time_since_epoch() / 1s;
  }

  EpochState state;
  std::string events;
  CanaryGate gate{{.on_snapshot = [this] { record_event("snapshot"); },
                   .on_delta = [this](const pb::EpochDelta&) { record_event("delta"); },
                   .on_gap =
                       [this](const pb::EpochDelta* delta) {
                         if (delta == nullptr) return record_event("gap");
                         for (const pb::Write& write : delta->writes()) events += write.key() + " ";
                         record_event("merged");
                       }}};
};

TEST_F(CanaryGateTest, ReleasesEpochsConfirmationsAndBarriersOnlyAfterTheVerdictInEitherOrder) {
  add_epoch("a/x", "2");
  gate.wait_for_release({}, [this] { record_event("barrier"); });
  add_epoch("a/x", "3");
  EXPECT_EQ(take_events(), "");
  EXPECT_EQ(get_confirmed_second(), 1);
  pass_epochs(1, 2);
  EXPECT_EQ(take_events(), "delta 2;barrier 2;");
  EXPECT_EQ(get_confirmed_second(), 2);
  pass_epochs(1, 4);
  add_epoch("a/x", "4");
  EXPECT_EQ(take_events(), "delta 3;delta 4;");
  EXPECT_EQ(get_confirmed_second(), 4);
}

TEST_F(CanaryGateTest, MergesTheEpochsOfAHoldWithoutTheRecordThatWasRemoved) {
  add_epoch("p/poison", "2");
  gate.wait_for_release({}, [this] { record_event("barrier"); });
  pass_epochs(0, 0, /*is_holding=*/true);
  add_epoch("a/x", "3");
  add_epoch("p/poison", std::nullopt);
  EXPECT_EQ(take_events(), "barrier 1;");
  EXPECT_EQ(get_confirmed_second(), 1);
  pass_epochs(4, 4);
  add_epoch("a/y", "5");
  pass_epochs(4, 5);
  EXPECT_EQ(take_events(), "a/x merged 4;delta 5;");
  EXPECT_FALSE(gate.has_passed_epochs(4, 5));
  EXPECT_TRUE(gate.has_passed_epochs(5, 5));
}

TEST_F(CanaryGateTest, NeverReleasesTheDeltaOfTheEpochFromWhichANewCanaryStarts) {
  add_epoch("a/x", "2");
  pass_epochs(2, 2);
  EXPECT_EQ(take_events(), "a/x merged 2;");
}

TEST_F(CanaryGateTest, AHoldWithASnapshotEndsWithoutAMergedDelta) {
  pass_epochs(0, 0, /*is_holding=*/true);
  add_epoch("a/x", "2", /*is_snapshot=*/true);
  add_epoch("a/x", "3");
  pass_epochs(3, 3);
  EXPECT_EQ(take_events(), "gap 3;");
}

TEST_F(CanaryGateTest, KeepsABoundedNumberOfEpochsForAPausedCanary) {
  for (int index = 0; index < 10'000; ++index) add_epoch("a/x", std::to_string(index));
  gate.wait_for_release({}, [this] { record_event("barrier"); });
  gate.end_waits(feed::TimePoint(1s));
  EXPECT_EQ(take_events(), "barrier 1;");
  pass_epochs(1, state.epoch);
  EXPECT_TRUE(take_events().starts_with("a/x merged "));
  EXPECT_EQ(gate.get_state().epoch, state.epoch);
}

}  // namespace
}  // namespace clustermap::relay
