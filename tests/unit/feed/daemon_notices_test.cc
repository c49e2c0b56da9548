#include "feed/daemon_notices.h"

#include <gtest/gtest.h>

#include "unit/placement/map_builder.h"

namespace clustermap::feed {
namespace {

using enum DaemonState::Phase;
using enum DaemonState::BootBlocker;

constexpr DaemonId kOwnId = 1;
constexpr DaemonId kTargetId = 2;

class DaemonNoticesTest : public testing::Test {
 protected:
  void put_daemon(DaemonId id, bool is_up, EpochNumber up_from_epoch, const std::string& instance_id,
                  uint32_t recent_down_count = 0) {
    fb::DaemonT daemon = test::make_daemon(id);
    daemon.up = is_up;
    daemon.recent_down_count = recent_down_count;
    daemon.up_from_epoch = up_from_epoch;
    daemon.instance_id = instance_id;
    test::put_object(records, daemon);
  }

  // Returns the notices sent since the previous call.
  std::vector<pb::DaemonNotice> advance_seconds(int second_count) {
    for (int second = 0; second < second_count; ++second)
      notices.repeat_notices(records, now += std::chrono::seconds(1));
    return std::exchange(sent_notices, {});
  }

  DaemonState get_state() const { return notices.get_state(records, now); }

  TimePoint now;
  RecordSet records;
  std::vector<pb::DaemonNotice> sent_notices;
  DaemonNotices notices{kOwnId, "own", [this](const pb::DaemonNotice& notice) { sent_notices.push_back(notice); }};
};

TEST_F(DaemonNoticesTest, BootsUntilUpAndAgainAfterBeingMarkedDown) {
  put_daemon(kOwnId, true, 5, "crashed");
  EXPECT_TRUE(advance_seconds(20).empty());
  notices.request_boot({"10.0.0.1:6800"});
  EXPECT_FALSE(notices.is_up(records));
  EXPECT_EQ(advance_seconds(3).at(2).boot().previous_up_from_epoch(), 5);

  put_daemon(kOwnId, true, 9, "own");
  EXPECT_TRUE(notices.is_up(records));
  const auto beacons = advance_seconds(20);
  ASSERT_EQ(beacons.size(), 2);
  EXPECT_TRUE(beacons[0].beacon());

  put_daemon(kOwnId, false, 9, "own");
  EXPECT_EQ(advance_seconds(1).at(0).boot().previous_up_from_epoch(), 9);
}

TEST_F(DaemonNoticesTest, YieldsToALaterInstance) {
  notices.request_boot({"10.0.0.1:6800"});
  put_daemon(kOwnId, true, 9, "own");
  advance_seconds(1);
  put_daemon(kOwnId, true, 12, "later");
  EXPECT_EQ(get_state(), (DaemonState{.phase = kReplaced, .other_instance_id = "later"}));
  EXPECT_TRUE(advance_seconds(20).empty());
  put_daemon(kOwnId, true, 5, "earlier");
  EXPECT_TRUE(advance_seconds(20).empty());
  notices.request_shutdown();
  EXPECT_TRUE(advance_seconds(20).empty());
}

TEST_F(DaemonNoticesTest, YieldsAfterTwoOtherBootsButNotAfterTheLateOneOfItsPredecessor) {
  put_daemon(kOwnId, false, 5, "predecessor");
  notices.request_boot({"10.0.0.1:6800"});
  advance_seconds(1);
  put_daemon(kOwnId, true, 7, "predecessor");
  EXPECT_EQ(advance_seconds(1).at(0).boot().previous_up_from_epoch(), 7);
  fb::DaemonT daemon = test::make_daemon(kOwnId);
  daemon.instance_id = "third";
  daemon.up_from_epoch = 12;
  daemon.replaced_up_from_epoch = 10;
  test::put_object(records, daemon);
  EXPECT_EQ(get_state().phase, kReplaced);
}

TEST_F(DaemonNoticesTest, ReplacesAnEarlierInstanceInARestoredMap) {
  notices.request_boot({"10.0.0.1:6800"});
  put_daemon(kOwnId, true, 9, "own");
  advance_seconds(1);
  put_daemon(kOwnId, true, 5, "earlier");
  EXPECT_EQ(advance_seconds(1).at(0).boot().previous_up_from_epoch(), 5);
}

TEST_F(DaemonNoticesTest, RepeatsShutdownUntilDown) {
  notices.request_boot({"10.0.0.1:6800"});
  put_daemon(kOwnId, true, 9, "own");
  notices.request_shutdown();
  EXPECT_TRUE(advance_seconds(2).at(1).shutdown());
  put_daemon(kOwnId, false, 9, "own");
  EXPECT_TRUE(advance_seconds(20).empty());
}

TEST_F(DaemonNoticesTest, ShutdownCompletesAPendingBootFirst) {
  put_daemon(kOwnId, false, 5, "earlier");
  notices.request_boot({"10.0.0.1:6800"});
  advance_seconds(1);
  notices.request_shutdown();
  EXPECT_TRUE(advance_seconds(30).at(29).has_boot());
  EXPECT_EQ(get_state().phase, kShuttingDown);
  put_daemon(kOwnId, true, 9, "own");
  EXPECT_TRUE(advance_seconds(1).at(0).shutdown());
  EXPECT_EQ(get_state().phase, kShuttingDown);
  put_daemon(kOwnId, false, 9, "own");
  EXPECT_EQ(get_state().phase, kDown);
}

TEST_F(DaemonNoticesTest, ShutdownCancelsABlockedBootOrWaitsUntilItHasExpired) {
  put_daemon(kOwnId, false, 5, "earlier", 3);
  notices.request_boot({"10.0.0.1:6800"});
  EXPECT_TRUE(advance_seconds(1).at(0).has_boot());
  EXPECT_EQ(get_state(), (DaemonState{kBooting, kFlapDamping}));
  notices.request_shutdown();
  const auto cancellations = advance_seconds(12);
  EXPECT_EQ(cancellations.size(), 12);
  for (const pb::DaemonNotice& notice : cancellations) EXPECT_EQ(notice.cancel_boot(), 5);
  EXPECT_EQ(get_state().phase, kShuttingDown);
  advance_seconds(1);
  EXPECT_EQ(get_state().phase, kDown);
  EXPECT_EQ(notices.get_state(records, kNeverConfirmed).phase, kShuttingDown);
  put_daemon(kOwnId, false, 6, "earlier", 3);
  EXPECT_EQ(notices.get_state(records, kNeverConfirmed).phase, kDown);
}

TEST_F(DaemonNoticesTest, SendsNoBootUnderNoup) {
  notices.request_boot({"10.0.0.1:6800"});
  EXPECT_EQ(get_state(), (DaemonState{kBooting, kNotInMap}));
  put_daemon(kOwnId, false, 5, "earlier");
  records.put_record(map::make_flag_key("noup", "cluster"), "");
  EXPECT_TRUE(advance_seconds(3).empty());
  EXPECT_EQ(get_state(), (DaemonState{kBooting, kNoupFlag}));
  notices.request_shutdown();
  EXPECT_EQ(get_state().phase, kDown);
}

TEST_F(DaemonNoticesTest, IsIsolatedWhileItReportsUpDaemonsOnTwoHosts) {
  notices.request_boot({"10.0.0.1:6800"});
  put_daemon(kOwnId, false, 5, "own");
  for (const DaemonId target_id : {100, 200}) {
    EXPECT_EQ(get_state(), DaemonState{kBooting});
    put_daemon(target_id, true, 7, "target");
    notices.report_failure(records, target_id, {});
  }
  EXPECT_EQ(get_state(), (DaemonState{kBooting, kIsolated}));
  notices.withdraw_report(100);
  EXPECT_EQ(get_state(), DaemonState{kBooting});
}

TEST_F(DaemonNoticesTest, StaysDownWithoutAutomaticBootUntilTheNextRequest) {
  notices.set_automatic_boot(false);
  put_daemon(kOwnId, false, 5, "earlier");
  for (const EpochNumber up_from_epoch : {9, 12}) {
    notices.request_boot({"10.0.0.1:6800"});
    EXPECT_EQ(get_state().phase, kBooting);
    EXPECT_TRUE(advance_seconds(1).at(0).has_boot());
    put_daemon(kOwnId, false, up_from_epoch, "own");
    EXPECT_EQ(get_state().phase, kMarkedDown);
    if (up_from_epoch == 12) EXPECT_TRUE(advance_seconds(20).empty());
  }
}

TEST_F(DaemonNoticesTest, RepeatsAReportUntilThatBootOfTheTargetEnds) {
  for (const bool has_target_rebooted : {false, true}) {
    put_daemon(kTargetId, true, 7, "target");
    notices.report_failure(records, kTargetId, {});
    EXPECT_EQ(advance_seconds(2).at(2).failure_report().target_up_from_epoch(), 7);
    put_daemon(kTargetId, has_target_rebooted, has_target_rebooted ? 8 : 7, "target");
    EXPECT_TRUE(advance_seconds(2).empty());
  }
}

TEST_F(DaemonNoticesTest, RepeatsAWithdrawalAFixedNumberOfTimes) {
  put_daemon(kTargetId, true, 7, "target");
  notices.report_failure(records, kTargetId, {});
  advance_seconds(1);
  notices.withdraw_report(kTargetId);
  const auto withdrawals = advance_seconds(20);
  EXPECT_EQ(withdrawals.size(), DaemonNotices::kWithdrawalSendCount);
  for (const pb::DaemonNotice& notice : withdrawals) EXPECT_TRUE(notice.failure_report().withdrawn());
}

}  // namespace
}  // namespace clustermap::feed
