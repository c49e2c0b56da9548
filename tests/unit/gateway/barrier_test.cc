#include "gateway/barrier/barrier.h"

#include <gmock/gmock.h>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr feed::Duration kStopDelay = DaemonProcesses::kStopDelay;

class BarrierTest : public testing::Test {
 protected:
  BarrierTest() {
    put_pool(1, "");
    put_pool(2, "ssd");
    processes.handle_snapshot(state, now);
  }

  void put_pool(uint32_t id, const std::string& device_class) {
    fb::PoolT pool;
    pool.id = id;
    pool.name = "pool";
    pool.device_class = device_class;
    state.records.put_record(map::make_pool_key(id), map::encode_record(pool));
  }

  void change_daemon(uint32_t id, const std::function<void(fb::DaemonT&)>& change) {
    fb::DaemonT& daemon = daemons[id];
    daemon.id = id;
    daemon.host = daemon.rack = "location";
    ++state.epoch;
    change(daemon);
    state.records.put_record(map::make_daemon_key(id), map::encode_record(daemon));
    pb::EpochDelta delta;
    delta.add_writes()->set_key(map::make_daemon_key(id));
    processes.handle_delta(state, delta, now);
  }

  void boot_daemon(uint32_t id, const std::string& instance_id, bool serves_by_peering = false) {
    change_daemon(id, [&](fb::DaemonT& daemon) {
      daemon.up = true;
      daemon.up_from_epoch = state.epoch;
      daemon.instance_id = instance_id;
      daemon.serves_by_peering = serves_by_peering;
    });
  }

  void mark_down(uint32_t id, fb::DownReason reason = fb::DownReason::Reports) {
    change_daemon(id, [&](fb::DaemonT& daemon) {
      daemon.up = false;
      daemon.down_reason = reason;
    });
  }

  void mark_lost(uint32_t id) {
    change_daemon(id, [this](fb::DaemonT& daemon) { daemon.lost_epoch = state.epoch; });
  }

  void record_held_epoch(uint32_t id, const std::string& instance_id, EpochNumber epoch) {
    pb::RelayAnswer answer;
    pb::RelayAnswer::Session& session = *answer.add_sessions();
    session.set_daemon_id(id);
    session.set_instance_id(instance_id);
    session.set_epoch(epoch);
    processes.record_held_epochs(answer, now);
  }

  feed::TimePoint now{1h};
  EpochState state;
  std::map<uint32_t, fb::DaemonT> daemons;
  DaemonProcesses processes;
};

TEST_F(BarrierTest, WaitsForNoTimeAfterAFirstBootOrAnOldFailure) {
  boot_daemon(0, "a");
  mark_down(0);
  now += kStopDelay;
  boot_daemon(1, "a");
  Barrier barrier(processes, now);
  barrier.record_confirmation(1, "other", now);
  EXPECT_THAT(barrier.list_pending_daemons(), ElementsAre(1));
  barrier.record_confirmation(1, "a", now);
  EXPECT_FALSE(barrier.has_pending_daemons());
  EXPECT_THAT(barrier.list_stopping_daemons(), IsEmpty());
  EXPECT_LE(barrier.get_stop_time(), now);
}

TEST_F(BarrierTest, NamesAndOutlastsAReplacedProcessUnlessItConfirms) {
  boot_daemon(0, "old");
  boot_daemon(0, "new");
  const feed::TimePoint replacement_time = std::exchange(now, now + 1s);
  Barrier barrier(processes, now);
  barrier.record_confirmation(0, "new", now);
  EXPECT_THAT(barrier.list_stopping_daemons(), ElementsAre(0));
  EXPECT_EQ(barrier.get_stop_time(), replacement_time + kStopDelay);
  barrier.record_confirmation(0, "old", now);
  barrier.update_processes();
  EXPECT_LE(barrier.get_stop_time(), now);
}

TEST_F(BarrierTest, OutlastsTheProcessOfARecordThatDidNotDecode) {
  state.records.put_record(map::make_daemon_key(0), "undecodable");
  processes.handle_snapshot(state, now);
  now += 1min;
  boot_daemon(0, "new");
  Barrier barrier(processes, now);
  barrier.record_confirmation(0, "new", now);
  EXPECT_EQ(barrier.get_stop_time(), now + kStopDelay);
}

TEST_F(BarrierTest, CountsFreshnessFromTheStartAndALeaseFromTheLastConfirmation) {
  for (const bool serves_by_peering : {false, true}) {
    now += 1min;
    for (const uint32_t id : {0, 1}) boot_daemon(id, "a", serves_by_peering);
    const feed::TimePoint start_time = now;
    Barrier barrier(processes, now);
    barrier.record_confirmation(0, "a", now += 1s);
    now += 5s;
    mark_down(1);
    barrier.update_processes();
    EXPECT_FALSE(barrier.has_pending_daemons());
    EXPECT_EQ(barrier.get_stop_time(), start_time + (serves_by_peering ? 1s : 0s) + kStopDelay);
  }
}

TEST_F(BarrierTest, OutlastsAProcessThatServesByPeeringAfterItIsDeclaredStopped) {
  boot_daemon(0, "a", /*serves_by_peering=*/true);
  mark_down(0);
  Barrier barrier(processes, now += 1min);
  now += 10s;
  change_daemon(0, [&](fb::DaemonT& daemon) { daemon.lost_epoch = state.epoch; });
  barrier.update_processes();
  EXPECT_THAT(barrier.list_stopping_daemons(), ElementsAre(0));
  EXPECT_EQ(barrier.get_stop_time(), now + kStopDelay);
  change_daemon(0, [](fb::DaemonT& daemon) { daemon.instance_id.clear(); });
  now += kStopDelay;
  EXPECT_LE(Barrier(processes, now).get_stop_time(), now);
}

TEST_F(BarrierTest, WaitsUntilEveryUpDaemonHoldsTheLostEpoch) {
  for (const uint32_t id : {0, 1, 2, 3, 4}) boot_daemon(id, "a", /*serves_by_peering=*/true);
  for (const uint32_t id : {0, 1, 2}) mark_down(id);
  mark_lost(0);
  EXPECT_THAT(Barrier(processes, now).list_daemons_without_declaration(), ElementsAre(3, 4));
  Barrier confirmed_barrier(processes, now);
  confirmed_barrier.record_confirmation(0, "a", now);
  EXPECT_THAT(confirmed_barrier.list_daemons_without_declaration(), IsEmpty());

  processes = {};  // The gateway restarts.
  processes.handle_snapshot(state, now += 1h);
  const Barrier barrier(processes, now);
  EXPECT_THAT(barrier.list_daemons_without_declaration(), ElementsAre(3, 4));
  record_held_epoch(3, "a", daemons[0].lost_epoch - 1);
  record_held_epoch(3, "other", daemons[0].lost_epoch);
  EXPECT_THAT(barrier.list_daemons_without_declaration(), ElementsAre(3, 4));
  EXPECT_THAT(barrier.list_stopping_daemons(), ElementsAre(0));
  record_held_epoch(3, "a", daemons[0].lost_epoch);
  EXPECT_THAT(barrier.list_daemons_without_declaration(), ElementsAre(4));
  mark_down(4);
  EXPECT_THAT(barrier.list_daemons_without_declaration(), IsEmpty());
}

TEST_F(BarrierTest, OutlastsTheHeartbeatAnswersOfADaemonThatGotAReplacementLate) {
  for (const uint32_t id : {0, 1}) boot_daemon(id, "a", /*serves_by_peering=*/true);
  mark_down(0);
  change_daemon(0, [](fb::DaemonT& daemon) { daemon.instance_id.clear(); });
  now += 1min;
  record_held_epoch(1, "a", state.epoch);
  EXPECT_EQ(Barrier(processes, now).get_stop_time(), now + kStopDelay);
  now += DaemonProcesses::kAnswerLifetime;
  EXPECT_GE(Barrier(processes, now - 1ms).get_stop_time(), now);
  EXPECT_LE(Barrier(processes, now).get_stop_time(), now);
}

TEST_F(BarrierTest, WaitsForTheDeclarationsThatASnapshotMayHide) {
  for (const uint32_t id : {0, 1}) boot_daemon(id, "a", /*serves_by_peering=*/true);
  mark_down(0);
  change_daemon(0, [](fb::DaemonT& daemon) { daemon.instance_id.clear(); });
  processes = {};  // The gateway restarts.
  processes.handle_snapshot(state, now);
  const Barrier barrier(processes, now += 1min);
  record_held_epoch(1, "a", state.epoch - 1);
  EXPECT_THAT(barrier.list_daemons_without_declaration(), ElementsAre(1));
  record_held_epoch(1, "a", state.epoch);
  EXPECT_THAT(barrier.list_daemons_without_declaration(), IsEmpty());
  EXPECT_EQ(barrier.get_stop_time(), now + DaemonProcesses::kAnswerLifetime);
}

TEST_F(BarrierTest, LaterBootsAndDeclarationsOfSupersededProcessesDoNotRestartItsWait) {
  for (const uint32_t id : {0, 1, 2, 3}) boot_daemon(id, "a", /*serves_by_peering=*/true);
  for (const uint32_t id : {0, 1, 2}) mark_down(id);
  now += 1min;
  mark_lost(0);
  const feed::TimePoint start_time = now;
  Barrier barrier(processes, now);
  barrier.record_peering(barrier.make_peering_query(state.records));
  now += 500ms;
  boot_daemon(1, "b", /*serves_by_peering=*/true);
  mark_lost(2);
  EXPECT_THAT(barrier.list_daemons_without_declaration(), ElementsAre(3));
  record_held_epoch(3, "a", daemons[0].lost_epoch);
  barrier.update_processes();
  EXPECT_THAT(barrier.list_daemons_without_declaration(), IsEmpty());
  EXPECT_EQ(barrier.get_stop_time(), start_time + kStopDelay);
  EXPECT_THAT(Barrier(processes, now).list_daemons_without_declaration(), ElementsAre(1, 3));
}

TEST_F(BarrierTest, OutlastsADownProcessThatServesByPeeringAfterItsSuccessorBoots) {
  boot_daemon(0, "old", /*serves_by_peering=*/true);
  mark_down(0);
  now += 1min;
  boot_daemon(0, "new", /*serves_by_peering=*/true);
  EXPECT_EQ(Barrier(processes, now).get_stop_time(), now + kStopDelay);
}

TEST_F(BarrierTest, OutlastsTheProcessesThatASnapshotMayHide) {
  boot_daemon(0, "a");
  processes.handle_snapshot(state, now += 1min);
  EXPECT_EQ(Barrier(processes, now).get_stop_time(), now + kStopDelay);
}

TEST_F(BarrierTest, ChecksThePoolsForAsLongAsADownDaemonMayServeByPeering) {
  const auto list_pools = [this] { return Barrier(processes, now).make_peering_query(state.records).pool_ids(); };
  for (const uint32_t id : {0, 1, 2}) boot_daemon(id, "a", /*serves_by_peering=*/id != 0);
  mark_down(0);
  mark_down(1, fb::DownReason::Shutdown);
  EXPECT_THAT(list_pools(), IsEmpty());
  mark_down(2);
  now += 1h;
  EXPECT_THAT(list_pools(), ElementsAre(1));

  Barrier barrier(processes, now);
  EXPECT_EQ(barrier.make_peering_query(state.records).epoch(), state.epoch);
  barrier.record_confirmation(2, "a", now);
  EXPECT_THAT(barrier.make_peering_query(state.records).pool_ids(), IsEmpty());
  change_daemon(2, [this](fb::DaemonT& daemon) { daemon.lost_epoch = state.epoch; });
  EXPECT_THAT(list_pools(), IsEmpty());
}

TEST_F(BarrierTest, ChecksAPoolAfterItOrItsDaemonsHaveChangedTheirClass) {
  boot_daemon(0, "a", /*serves_by_peering=*/true);
  change_daemon(0, [](fb::DaemonT& daemon) {
    daemon.device_class = "hdd";
    daemon.former_classes = {"ssd"};
  });
  mark_down(0);
  put_pool(3, "nvme");
  fb::PoolT pool;
  pool.id = 4;
  pool.name = "moved";
  pool.device_class = "nvme";
  pool.former_classes = {"hdd"};
  state.records.put_record(map::make_pool_key(pool.id), map::encode_record(pool));
  EXPECT_THAT(Barrier(processes, now).make_peering_query(state.records).pool_ids(), ElementsAre(1, 2, 4));
}

}  // namespace
}  // namespace clustermap::gateway
