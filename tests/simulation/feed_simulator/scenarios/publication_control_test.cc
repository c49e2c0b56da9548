// The leader's control loop, with the relays' loops and a CPU cost for each daemon.
#include <gmock/gmock.h>

#include <algorithm>

#include "controller/slow_paths.h"
#include "feed_simulator/fleet.h"
#include "replica/publication_limiter.h"

namespace clustermap::simulation::feeds {
namespace {

using replica::PublicationLimiter;

constexpr size_t kChangeBytes = 128;
constexpr size_t kDaemonCount = 12;
constexpr size_t kRackSize = 3;
constexpr int kGuaranteedNormalRate = 200;

class PublicationControlTest : public testing::Test {
 protected:
  struct Figures {
    double bulk_rate;  // Changes per second.
    Duration max_normal_wait;
    Duration max_lag;  // Of the last daemon, and so of a fence.
  };

  // Each daemon applies about `capacity` changes per second. The first `shared_host_size` daemons have one host.
  void start_fleet(int capacity, size_t shared_host_size = 1) {
    spdlog::set_level(spdlog::level::off);
    fleet.emplace(1, FleetOptions{.member_count = 3, .daemon_count = kDaemonCount, .epochs_per_second = 0});
    for (size_t index = 0; index < kDaemonCount; ++index) {
      fb::DaemonT daemon = test::make_daemon(index, 1, kRackSize);
      if (index < shared_host_size) daemon.host = test::make_daemon(0, 1, kRackSize).host;
      const std::string key = get_signing_key().get_public_key();
      daemon.public_key.assign(key.begin(), key.end());
      fleet->service.put_object(daemon);
      fleet->subscriber_hosts[index].processor = &processors_[index];
      set_capacity(index, capacity);
    }
    for (uint32_t index = 0; index < fleet->member_hosts.size(); ++index) {
      fleet->member_hosts[index].on_daemon_delays = [this, index](const pb::DaemonDelays& delays) {
        limiter_.record_delays({index, 0}, delays, fleet->scheduler.get_time());
        pb::RoutedMessage::Address source;
        source.set_member_id(index + 1);
        slow_paths_.add_delays(source, delays, get_service_time());
      };
    }
    fleet->scheduler.run_for(3s);
  }

  void set_capacity(size_t index, int capacity) {
    fleet->subscriber_hosts[index].kib_time = Duration(1s) * 1024 / (capacity * kChangeBytes);
  }

  // One flow sends `normal_rate` changes per second, and another offers `offered_rate` in commands of `batch_size`.
  // Up to 1,000 of its changes wait for admission.
  Figures run_load(Duration duration, size_t batch_size, int offered_rate = 10'000) {
    Scheduler& scheduler = fleet->scheduler;
    Figures figures{};
    const Duration start_time = scheduler.get_time();
    Duration normal_time = start_time;
    Duration bulk_time = start_time;
    for (Duration now = start_time; now < start_time + duration; scheduler.run_for(2ms), now = scheduler.get_time()) {
      limiter_.advance_time(now);
      if ((now - start_time) % 1s == 0s) list_warnings();
      for (; normal_time <= now && try_admit(normal_flow_, 1, normal_time); normal_time += Duration(1s) / normal_rate) {
        figures.max_normal_wait = std::max(figures.max_normal_wait, now - normal_time);
      }
      const Duration change_interval = Duration(1s) / offered_rate;
      bulk_time = std::max(bulk_time, now - 1000 * change_interval);
      while (bulk_time <= now && try_admit(bulk_flow_, batch_size, bulk_time)) {
        bulk_time += change_interval * batch_size;
        figures.bulk_rate += static_cast<double>(batch_size) / std::chrono::duration<double>(duration).count();
      }
      publish_epoch();
      commit_times_.try_emplace(fleet->service.get_head()->state.epoch, now);
      for (const SubscriberHost& host : fleet->subscriber_hosts) {
        const auto missing = commit_times_.upper_bound(host.cached_epoch->state.epoch);
        if (missing != commit_times_.end()) figures.max_lag = std::max(figures.max_lag, now - missing->second);
      }
    }
    RecordProperty("bulk_rate", static_cast<int>(figures.bulk_rate));
    RecordProperty("max_lag_ms", static_cast<int>(figures.max_lag / 1ms));
    RecordProperty("max_normal_wait_ms", static_cast<int>(figures.max_normal_wait / 1ms));
    if (normal_rate == kGuaranteedNormalRate) {
      EXPECT_LE(figures.max_normal_wait, 10ms);
    }
    return figures;
  }

  // Returns the message of the controller's warning, or an empty string.
  std::string list_warnings() {
    const auto warnings = slow_paths_.list_warnings(fleet->service.get_head()->state.records, get_service_time());
    return warnings.empty() ? "" : warnings.front().message();
  }

  std::optional<Fleet> fleet;
  int normal_rate = kGuaranteedNormalRate;
  size_t epoch_cost = 0;  // The fixed cost of an epoch for a daemon, in changes.

 private:
  controller::ServiceTime get_service_time() const {
    return duration_cast<controller::ServiceTime>(fleet->scheduler.get_time());
  }

  bool try_admit(PublicationLimiter::Flow& flow, size_t change_count, Duration arrival_time) {
    if (!limiter_.can_admit(flow, change_count * kChangeBytes, arrival_time)) return false;
    limiter_.charge_command(flow, change_count * kChangeBytes);
    admitted_count_ += change_count;
    return true;
  }

  void publish_epoch() {
    if (admitted_count_ == 0) return;
    std::string value((std::exchange(admitted_count_, 0) + epoch_cost) * kChangeBytes, '\0');
    std::ranges::generate(value, [this] { return static_cast<char>(fleet->scheduler.draw_number()); });
    fleet->service.put_record(fmt::format("p/load/{}", ++epoch_count_ % 1000), std::move(value));
    fleet->service.seal_epoch();
  }

  std::array<Resource, kDaemonCount> processors_;
  PublicationLimiter limiter_;
  controller::SlowPaths slow_paths_;
  PublicationLimiter::Flow normal_flow_;
  PublicationLimiter::Flow bulk_flow_;
  std::map<uint64_t, Duration> commit_times_;
  size_t admitted_count_ = 0;  // Changes since the last epoch.
  uint64_t epoch_count_ = 0;
};

TEST_F(PublicationControlTest, AdmitsAllOfABurstThatTheFleetCanApply) {
  start_fleet(100'000);
  const Figures figures = run_load(2s, 20);
  EXPECT_GT(figures.bulk_rate, 8500);
  EXPECT_LT(figures.max_lag, 50ms);
}

TEST_F(PublicationControlTest, HoldsTheDelayNearItsTargetAtTheFleetsCapacity) {
  start_fleet(3000);
  EXPECT_LT(run_load(1s, 20).max_lag, 120ms);
  const Figures figures = run_load(6s, 20);
  EXPECT_GT(figures.bulk_rate, 2000);
  EXPECT_LT(figures.max_lag, 100ms);
}

// The costs are about those of 40 agents that share three cores.
TEST_F(PublicationControlTest, AdmitsManySmallCommandsInFewEpochs) {
  start_fleet(7000);
  epoch_cost = 8;
  for (SubscriberHost& host : fleet->subscriber_hosts) host.read_time = 2ms;
  const Figures figures = run_load(8s, 1, 3000);
  EXPECT_GT(figures.bulk_rate, 2950);
  EXPECT_LT(figures.max_lag, 100ms);
}

TEST_F(PublicationControlTest, ToleratesTheNormalDelayOfASlowFleet) {
  start_fleet(100'000);
  for (SubscriberHost& host : fleet->subscriber_hosts) host.read_time = 50ms;
  run_load(5s, 1, 1);
  EXPECT_GT(run_load(4s, 1, 3000).bulk_rate, 2900);
}

TEST_F(PublicationControlTest, LearnsTheNormalDelayDuringABurst) {
  start_fleet(100'000);
  for (SubscriberHost& host : fleet->subscriber_hosts) host.read_time = 50ms;
  run_load(15s, 1, 3000);
  EXPECT_GT(run_load(4s, 1, 3000).bulk_rate, 2900);
}

TEST_F(PublicationControlTest, BoundsTheDelayOfAFleetThatIsShortOfCpu) {
  start_fleet(800);
  EXPECT_LT(run_load(8s, 1).max_lag, 1s);
}

TEST_F(PublicationControlTest, OneLargeBatchAtATimePrecedesAFence) {
  start_fleet(2000);
  EXPECT_LT(run_load(8s, 1000).max_lag, 1s);
}

TEST_F(PublicationControlTest, IgnoresTheWorstRackAndAStalledHost) {
  start_fleet(100'000);
  for (size_t index = 0; index <= kRackSize; ++index) set_capacity(index, 100);
  EXPECT_GT(run_load(2s, 20).bulk_rate, 8500);
}

TEST_F(PublicationControlTest, IgnoresAStalledRackAndAStalledHost) {
  start_fleet(100'000);
  for (size_t index = 0; index <= kRackSize; ++index) set_capacity(index, 1);
  EXPECT_GT(run_load(2s, 20).bulk_rate, 8500);
}

TEST_F(PublicationControlTest, IgnoresAStalledRackAndASlowHost) {
  start_fleet(100'000);
  for (size_t index = 0; index < kRackSize; ++index) set_capacity(index, 1);
  set_capacity(kRackSize, 100);
  EXPECT_GT(run_load(2s, 20).bulk_rate, 8500);
}

TEST_F(PublicationControlTest, IgnoresASlowHostWithMostOfItsRacksDaemons) {
  start_fleet(100'000, 2);
  for (size_t index = 0; index < 2; ++index) set_capacity(index, 2000);
  for (int period = 0; period < 2; ++period) EXPECT_GT(run_load(4s, 20).bulk_rate, 8500) << period;
  EXPECT_EQ(list_warnings(), "");
}

TEST_F(PublicationControlTest, IgnoresARackOfAnyCapacity) {
  start_fleet(100'000);
  for (const int capacity : {5000, 2000, 500, 100}) {
    for (size_t index = 0; index < kRackSize; ++index) set_capacity(index, capacity);
    EXPECT_GT(run_load(2s, 20).bulk_rate, 8500) << capacity;
  }
}

TEST_F(PublicationControlTest, IgnoresAndNamesARackWithALongRoundTrip) {
  start_fleet(100'000);
  for (size_t index = 0; index < kRackSize; ++index) fleet->subscriber_hosts[index].link_latency = 60ms;
  EXPECT_GT(run_load(9s, 20, 3000).bulk_rate, 2900);
  EXPECT_THAT(list_warnings(), testing::HasSubstr(fmt::format("rack {} get", test::make_daemon(0, 1, kRackSize).rack)));
}

TEST_F(PublicationControlTest, IgnoresAndNamesAMemberWhoseRoundTripRises) {
  start_fleet(100'000);
  fleet->member_hosts[1].link_latency = 60ms;
  EXPECT_GT(run_load(9s, 20, 3000).bulk_rate, 2900);
  EXPECT_THAT(list_warnings(), testing::HasSubstr("member 2"));
}

TEST_F(PublicationControlTest, CountsOnlyTheDelayBeyondEachPathsRoundTrip) {
  start_fleet(100'000);
  for (SubscriberHost& host : fleet->subscriber_hosts) {
    host.stop();
    host.link_latency = 60ms;
    host.start();
  }
  fleet->scheduler.run_for(3s);
  EXPECT_GT(run_load(8s, 20, 3000).bulk_rate, 2900);
  EXPECT_EQ(list_warnings(), "");
}

TEST_F(PublicationControlTest, BurstsOfAnyBatchSizeSpareASteadyFlow) {
  start_fleet(4000);
  normal_rate = 1000;
  for (const size_t batch_size : {1, 500, 1000}) {
    run_load(8s, 1, 1);
    const Figures figures = run_load(6s, batch_size);
    EXPECT_LT(figures.max_normal_wait, 50ms) << batch_size;
    EXPECT_GT(figures.bulk_rate, 500) << batch_size;
    EXPECT_LT(figures.max_lag, batch_size == 1 ? 200ms : 600ms) << batch_size;
  }
}

TEST_F(PublicationControlTest, ShortStallOfTheFleetSparesASteadyFlow) {
  start_fleet(10'000);
  normal_rate = 1000;
  run_load(8s, 1, 1);
  for (SubscriberHost& host : fleet->subscriber_hosts) host.read_time = 120ms;
  EXPECT_LT(run_load(3s, 1, 1).max_normal_wait, 50ms);
}

TEST_F(PublicationControlTest, SteadyFlowRecoversSoonAfterALongStallOfTheFleet) {
  start_fleet(10'000);
  normal_rate = 1000;
  run_load(8s, 1, 1);
  for (SubscriberHost& host : fleet->subscriber_hosts) host.read_time = 800ms;
  run_load(1s, 1, 1);
  for (SubscriberHost& host : fleet->subscriber_hosts) host.read_time = 0ms;
  EXPECT_LT(run_load(10s, 1, 1).max_normal_wait, 1500ms);
}

TEST_F(PublicationControlTest, SteadyFlowSlowsDownBeforeAFleetThatLosesCapacityTurnsStale) {
  start_fleet(10'000);
  normal_rate = 2000;
  run_load(10s, 1, 1);
  for (size_t index = 0; index < kDaemonCount; ++index) set_capacity(index, 1000);
  EXPECT_LT(run_load(10s, 1, 1).max_lag, 2s);
}

TEST_F(PublicationControlTest, IgnoresAStalledRelay) {
  start_fleet(100'000);
  fleet->member_hosts[&fleet->member_hosts[0] == fleet->service.get_leader() ? 1 : 0].pause();
  EXPECT_GT(run_load(2s, 20).bulk_rate, 8500);
}

}  // namespace
}  // namespace clustermap::simulation::feeds
