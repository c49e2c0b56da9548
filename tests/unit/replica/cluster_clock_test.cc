#include "replica/cluster_clock.h"

#include <gtest/gtest.h>

#include <deque>

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kTwoHoursMs = 7'200'000;

struct ClockHost : Host {
  int64_t get_unix_time_ms() override { return time_ms; }
  void send_to_peer(MemberId, const pb::PeerMessage&) override {}
  void invoke(pb::Invocation) override {}
  void refresh_records(CommandIndex) override {}
  void discard_speculative_writes() override {}
  void reload_records() override {}
  void publish_update(Stage, const pb::StateUpdate&) override {}
  void publish_snapshot(Stage) override {}

  int64_t time_ms = 0;
};

// Five members, of which the first `running_count` exchange readings. Those to member 1 take `delay`.
class Clocks {
 public:
  Clocks(std::array<int64_t, 5> offsets_ms, MemberId running_count, std::chrono::milliseconds delay) {
    for (MemberId id = 1; id <= hosts_.size(); ++id) {
      configuration.add_members()->set_id(id);
      hosts_[id - 1].time_ms = true_time_ms + offsets_ms[id - 1];
      clocks.emplace_back(id, hosts_[id - 1]);
    }
    for (int round = 0; round < 2; ++round) {
      for (MemberId id = 2; id <= running_count; ++id) clocks[id - 1].record_status(1, make_status(1));
      std::vector<pb::MemberStatus> statuses;
      for (MemberId id = 2; id <= running_count; ++id) statuses.push_back(make_status(id));
      advance_time(delay);
      for (MemberId id = 2; id <= running_count; ++id) clocks[0].record_status(id, statuses[id - 2]);
    }
    advance_time(70ms);
  }

  // Member 1 receives a reading of each peer before it has noticed its pause.
  void pause_first_member(std::chrono::milliseconds duration) {
    true_time_ms += duration.count();
    for (ClockHost& host : hosts_) host.time_ms += duration.count();
    for (MemberId id = 2; id <= clocks.size(); ++id) {
      clocks[id - 1].advance_time(duration);
      clocks[0].record_status(id, make_status(id));
    }
  }

  int64_t true_time_ms = 1'800'000'000'000;
  pb::PaxosConfiguration configuration;
  std::deque<ClusterClock> clocks;

 private:
  pb::MemberStatus make_status(MemberId id) const {
    pb::MemberStatus status;
    *status.mutable_clock() = clocks[id - 1].make_reading();
    return status;
  }

  void advance_time(std::chrono::milliseconds duration) {
    true_time_ms += duration.count();
    for (ClockHost& host : hosts_) host.time_ms += duration.count();
    for (ClusterClock& clock : clocks) clock.advance_time(duration);
  }

  std::array<ClockHost, 5> hosts_;
};

TEST(ClusterClock, NoTwoWrongClocksShortenATimeToLive) {
  for (int combination = 0; combination < 243; ++combination) {
    std::array<int64_t, 5> offsets_ms{};
    for (int index = 0, digits = combination; index < 5; ++index, digits /= 3) {
      offsets_ms[index] = (digits % 3 - 1) * kTwoHoursMs;
    }
    if (std::ranges::count(offsets_ms, 0) < 3) continue;
    for (const MemberId running_count : {3, 4, 5}) {
      for (const auto delay : {1ms, 60'000ms}) {
        const Clocks cluster(offsets_ms, running_count, delay);
        const int64_t timestamp_ms = cluster.clocks[0].get_timestamp_ms(cluster.configuration).value();
        const int64_t expiry_time_ms = cluster.clocks[0].get_expiry_time_ms(cluster.configuration).value();
        EXPECT_GE(timestamp_ms, cluster.true_time_ms - ClusterClock::kToleranceMs);
        EXPECT_LE(expiry_time_ms, cluster.true_time_ms - ClusterClock::kToleranceMs);
        if (running_count == 5 && delay == 1ms) {
          EXPECT_LE(timestamp_ms - expiry_time_ms, 2 * ClusterClock::kToleranceMs);
        }
      }
    }
  }
}

TEST(ClusterClock, PauseIsNotAddedToLaterReadings) {
  Clocks cluster({}, 5, 1ms);
  cluster.pause_first_member(60s);
  EXPECT_TRUE(cluster.clocks[0].is_outdated());
  cluster.clocks[0].advance_time(60s);
  EXPECT_FALSE(cluster.clocks[0].is_outdated());
  EXPECT_LT(cluster.clocks[0].get_expiry_time_ms(cluster.configuration).value(), cluster.true_time_ms);
}

TEST(ClusterClock, KnowsNoTimeWithoutAMajority) {
  const Clocks cluster({}, 2, 1ms);
  EXPECT_FALSE(cluster.clocks[0].get_timestamp_ms(cluster.configuration));
  EXPECT_FALSE(cluster.clocks[0].get_expiry_time_ms(cluster.configuration));
}

TEST(ClusterClock, NamesAWrongClockButNoSlowLink) {
  const Clocks skewed({0, 0, -kTwoHoursMs, 0, 0}, 5, 1ms);
  const auto skews = skewed.clocks[0].list_skews(skewed.configuration);
  ASSERT_EQ(skews.size(), 1);
  EXPECT_EQ(skews[0].member_id, 3);
  EXPECT_NEAR(skews[0].offset_ms, -kTwoHoursMs, 10);
  const Clocks delayed({}, 5, 60s);
  EXPECT_TRUE(delayed.clocks[0].list_skews(delayed.configuration).empty());
}

}  // namespace
}  // namespace clustermap::replica
