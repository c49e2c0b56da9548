// Each test corrupts a correct run in one way, and expects the check for that promise to fail.
#include "clustermap-sim/report.h"

#include <gmock/gmock.h>

#include "unit/client/epoch_builder.h"

namespace clustermap::sim {
namespace {

using enum Effect::Operation;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

constexpr TimeNs kMillisecond = 1'000'000;

// Epoch 1 has daemons 0 and 1. Epoch 2 reweights daemon 0. A later deletion of an absent record is rejected.
class ReportTest : public testing::Test {
 protected:
  ReportTest() {
    builder.put_object(daemon);
    builder.put_object(test::make_daemon(1));
    run.history.push_back(*builder.seal_snapshot());
    daemon.weight = 7;
    publish_daemon();
    run.commands.push_back({.effects = {{kPut, map::make_daemon_key(0), 7}},
                            .scheduled_time = 100 * kMillisecond,
                            .answer_time = 103 * kMillisecond,
                            .outcome = {.status = CommandStatus::kApplied, .log_index = 10, .epoch = 2}});
    run.commands.push_back(
        {.effects = {{kDelete, "a/absent"}}, .outcome = {.status = CommandStatus::kRejected, .log_index = 11}});
  }

  void publish_daemon() {
    builder.put_object(daemon);
    run.history.push_back(*builder.seal_delta());
  }

  Violations find_violations() const { return build_report({}, run)["violations"]; }

  test::EpochBuilder builder;
  fb::DaemonT daemon = test::make_daemon(0);
  RunRecord run;
};

TEST_F(ReportTest, AcceptsACorrectRun) { EXPECT_THAT(find_violations(), IsEmpty()); }

TEST_F(ReportTest, TimesTheLastSubscriberAfterCorrectingEachClock) {
  merge_measurements(run.measurements, {.arrivals = {{2, {.live = 5120 * kMillisecond}}}}, 5000 * kMillisecond);
  merge_measurements(run.measurements, {.arrivals = {{2, {.live = 100 * kMillisecond}}}}, -60 * kMillisecond);
  const auto report = build_report({}, run);
  EXPECT_EQ(report["propagation_ms"]["p99"], 60);
  EXPECT_EQ(report["commit_ms"]["p99"], 3);
}

TEST_F(ReportTest, DetectsAnUnresolvedCommand) {
  run.commands[1].outcome = {.status = CommandStatus::kUnknown, .is_unavailable = true};
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("unknown_resolves")));
}

TEST_F(ReportTest, DetectsTheRejectionOfAValidCommand) {
  run.commands[1].effects = {{kDelete, map::make_daemon_key(1)}};
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("expected_status")));
}

TEST_F(ReportTest, DetectsAFaultInACommandThatIsNotPoison) {
  run.commands[1].outcome.error_code = "fault";
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("expected_status")));
}

TEST_F(ReportTest, DetectsACommittedMalformedCommand) {
  run.commands[1].expectation = Expectation::kRefused;
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("expected_status")));
}

TEST_F(ReportTest, DetectsARepeatedLogIndex) {
  run.commands[1].outcome.log_index = 10;
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("log_order")));
}

TEST_F(ReportTest, DetectsAnAnswerThatNamesTheWrongEpoch) {
  for (const EpochNumber epoch : {1, 3}) {
    run.commands[0].outcome.epoch = epoch;
    EXPECT_THAT(find_violations(), ElementsAre(StartsWith("applied_in_map")));
  }
}

TEST_F(ReportTest, DetectsAWriteThatIsLostInALaterSnapshot) {
  builder.put_object(test::make_daemon(0));
  run.history.push_back(*builder.seal_snapshot());
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("applied_in_map")));
}

TEST_F(ReportTest, DetectsAWriteOfAFailedCommand) {
  builder.write_record(map::make_client_key(kForbiddenName), "");
  publish_daemon();
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("failed_command_writes_nothing")));
}

TEST_F(ReportTest, DetectsACommandThatIsAppliedAfterItsRefusal) {
  run.commands[0].outcome = {.status = CommandStatus::kRefused, .is_unavailable = true};
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("failed_command_writes_nothing")));
}

TEST_F(ReportTest, DetectsTwoHashesOfOneEpoch) {
  run.measurements.hashes[2] = "another hash";
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("one_hash_per_epoch")));
}

TEST_F(ReportTest, RequiresExactlyTheFailedDaemonsToGoDown) {
  daemon.up = false;
  publish_daemon();
  run.rack_daemon_ids = {0};
  EXPECT_THAT(find_violations(), IsEmpty());
  run.rack_daemon_ids = {1};
  EXPECT_THAT(find_violations(), ElementsAre(StartsWith("exactly_failed_down: running daemon 0"),
                                             StartsWith("exactly_failed_down: failed daemon 1")));
}

}  // namespace
}  // namespace clustermap::sim
