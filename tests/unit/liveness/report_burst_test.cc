// A rack of 200 among 4,000 daemons fails, and three daemons of other racks report each within 2 s.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "map/keys.h"
#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;

constexpr DaemonId kRackSize = 200;
constexpr ServiceTime kTick = 10ms;

struct BurstResult {
  int epoch_count = 0;
  ServiceTime max_delay{};  // From the arrival of a daemon's third report until its batch.
  ServiceTime end_time{};   // From the first report until the last batch.
};

// Each report arrives up to `max_notice_delay` late, and is then repeated every second.
BurstResult run_burst(uint64_t seed, bool has_proofs, ServiceTime max_notice_delay) {
  static const SimulatedFleet fleet({.racks_per_site = 20, .hosts_per_rack = 10, .daemons_per_host = 20}, 1);
  RecordSet records = fleet.records;
  std::mt19937_64 engine(seed);
  const DaemonId first_id = engine() % 20 * kRackSize;
  const map::WitnessSet witnesses(fleet.records);
  const map::WitnessMask mask = witnesses.get_full_mask() & ~witnesses.get_mask(*map::find_decoded<fb::Daemon>(
                                                                records, map::make_daemon_key(first_id)));
  std::multimap<ServiceTime, pb::DaemonNoticeBatch::Entry> reports;
  std::map<DaemonId, ServiceTime> third_report_times;
  for (DaemonId target_id = first_id; target_id < first_id + kRackSize; ++target_id) {
    for (std::set<DaemonId> racks{first_id / kRackSize}; racks.size() <= 3;) {
      pb::DaemonNoticeBatch::Entry entry;
      entry.set_daemon_id(engine() % fleet.daemons.size());
      if (!racks.insert(entry.daemon_id() / kRackSize).second) continue;
      entry.set_instance_id("instance");
      pb::DaemonNotice& notice = *entry.mutable_notice();
      notice.mutable_failure_report()->set_target_id(target_id);
      notice.mutable_failure_report()->set_target_up_from_epoch(1);
      if (has_proofs) {
        notice.mutable_failure_report()->set_proof_mask(mask);
        notice.mutable_witness_status()->set_sequence(1);
        notice.mutable_witness_status()->set_answered_mask(mask);
      }
      ServiceTime time = engine() % (2s / kTick) * kTick;
      time += engine() % (max_notice_delay / kTick + 1) * kTick;
      third_report_times[target_id] = std::max(third_report_times[target_id], time);
      for (; time < 10s; time += 1s) reports.emplace(time, entry);
    }
  }
  controller::LivenessTracker tracker(records, {});
  controller::BatchSchedule schedule;
  tracker.scan_daemons({});
  BurstResult result;
  for (ServiceTime now{}; now < 10s && !third_report_times.empty(); now += kTick) {
    for (auto [entry, end] = reports.equal_range(now); entry != end; ++entry) tracker.add_notice(entry->second, now);
    const controller::CommandBodies failures = tracker.list_failures(now);
    const controller::CommandBodies batch = schedule.select_batch(failures, now, tracker.get_failure_evidence());
    tracker.take_beacon_requests(now);
    result.epoch_count += batch.empty() ? 0 : 1;
    for (const std::string& body : batch) {
      fb::DaemonT daemon = fleet.daemons[nlohmann::json::parse(body)["id"]].record;
      daemon.up = false;
      records.put_record(map::make_daemon_key(daemon.id), map::encode_record(daemon));
      result.max_delay = std::max(result.max_delay, now - third_report_times.extract(daemon.id).mapped());
      result.end_time = now - reports.begin()->first;
    }
  }
  EXPECT_TRUE(third_report_times.empty()) << "seed " << seed;
  return result;
}

BurstResult find_worst_burst(bool has_proofs, ServiceTime max_notice_delay) {
  BurstResult worst;
  for (uint64_t seed = 0; seed < 5; ++seed) {
    const BurstResult result = run_burst(seed, has_proofs, max_notice_delay);
    worst = {std::max(worst.epoch_count, result.epoch_count), std::max(worst.max_delay, result.max_delay),
             std::max(worst.end_time, result.end_time)};
  }
  std::cout << worst.epoch_count << " epochs, " << worst.max_delay << " after the third report, " << worst.end_time
            << " in all\n";
  return worst;
}

TEST(ReportBurst, WithProofsEndsWithTheThirdBatchOfTheSchedule) {
  const BurstResult worst = find_worst_burst(true, 0s);
  EXPECT_LE(worst.epoch_count, 3);
  EXPECT_LE(worst.end_time, 2400ms);
}

TEST(ReportBurst, WithProofsAndDelaysMakesAtMostFourEpochs) {
  EXPECT_LE(find_worst_burst(true, 2800ms).epoch_count, 4);
}

TEST(ReportBurst, WithoutProofsEndsWithTheSilenceOfTheRack) {
  const BurstResult worst = find_worst_burst(false, 0s);
  EXPECT_EQ(worst.epoch_count, 1);
  EXPECT_LE(worst.end_time, 3100ms);
}

TEST(ReportBurst, WithoutProofsAndWithDelaysMakesAtMostFourEpochs) {
  EXPECT_LE(find_worst_burst(false, 2800ms).epoch_count, 4);
}

}  // namespace
}  // namespace clustermap::test
