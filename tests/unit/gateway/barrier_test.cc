#include "gateway/barrier/barrier.h"

#include <gmock/gmock.h>

#include "feed/name_hash.h"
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

  DaemonProcesses::Confirmations record_held_epoch(uint32_t id, const std::string& instance_id, EpochNumber epoch) {
    return processes.record_held_epochs(std::array{feed::HeldEpoch{id, feed::hash_name(instance_id), epoch}}, now);
  }

  void confirm_epoch(Barrier& barrier, uint32_t id, const std::string& instance_id) {
    barrier.record_confirmations(record_held_epoch(id, instance_id, barrier.get_epoch()), now);
  }

  Barrier start_barrier(feed::TimePoint start_time) {
    processes.discard_stopped_processes(first_start_time = std::min(first_start_time, start_time));
    return {state.epoch, state.epoch, start_time};
  }

  // As in BarrierTable, so every test also checks the version.
  const ProcessSummary& summarize() const {
    if (!summary || summary->version != processes.get_version()) summary.emplace(processes);
    return *summary;
  }

  void restart_gateway() {
    summary.reset();
    processes = {};
  }

  std::vector<PoolId> list_checked_pools(const Barrier& barrier) const {
    if (summarize().find_unconfirmed(barrier.get_epoch()).hash_sum == 0) return {};
    return summarize().list_peering_pools(state.records);
  }

  feed::TimePoint first_start_time = feed::TimePoint::max();
  feed::TimePoint now{1h};
  EpochState state;
  std::map<uint32_t, fb::DaemonT> daemons;
  DaemonProcesses processes;
  mutable std::optional<ProcessSummary> summary;
};

TEST_F(BarrierTest, WaitsForNoTimeAfterAFirstBootOrAnOldFailure) {
  boot_daemon(0, "a");
  mark_down(0);
  now += kStopDelay;
  boot_daemon(1, "a");
  Barrier barrier = start_barrier(now);
  confirm_epoch(barrier, 1, "other");
  EXPECT_THAT(barrier.list_pending_daemons(summarize()), ElementsAre(1));
  confirm_epoch(barrier, 1, "a");
  EXPECT_FALSE(barrier.has_pending_daemons(summarize()));
  EXPECT_THAT(barrier.list_stopping_daemons(summarize()), IsEmpty());
  EXPECT_LE(barrier.get_stop_time(summarize()), now);
}

TEST_F(BarrierTest, ComparesItsOwnEpochWithEveryUpProcess) {
  for (const uint32_t id : {0, 1, 2}) boot_daemon(id, "a");
  const Barrier first_barrier = start_barrier(now);
  ++state.epoch;
  const Barrier second_barrier = start_barrier(now);
  record_held_epoch(0, "a", second_barrier.get_epoch());
  record_held_epoch(1, "a", first_barrier.get_epoch());
  record_held_epoch(3, "a", second_barrier.get_epoch());
  EXPECT_THAT(first_barrier.list_pending_daemons(summarize()), ElementsAre(2));
  EXPECT_THAT(second_barrier.list_pending_daemons(summarize()), ElementsAre(1, 2));
  record_held_epoch(2, "a", first_barrier.get_epoch());
  record_held_epoch(2, "a", 0);  // A relay to which it has just moved.
  EXPECT_FALSE(first_barrier.has_pending_daemons(summarize()));
  EXPECT_TRUE(second_barrier.has_pending_daemons(summarize()));
}

TEST_F(BarrierTest, CountsNoConfirmationOfAPredecessorOrFromBeforeASnapshot) {
  boot_daemon(0, "old");
  boot_daemon(1, "a");
  for (const auto& [id, instance_id] : {std::pair(0, "old"), {1, "a"}}) record_held_epoch(id, instance_id, 100);
  boot_daemon(0, "new");
  EXPECT_THAT(start_barrier(now).list_pending_daemons(summarize()), ElementsAre(0));
  processes.handle_snapshot(state, now);
  EXPECT_THAT(start_barrier(now).list_pending_daemons(summarize()), ElementsAre(0, 1));
}

TEST_F(BarrierTest, NeitherWaitsForALaterBootNorRestartsALeaseAtItsConfirmation) {
  boot_daemon(0, "a");
  const feed::TimePoint start_time = now;
  Barrier barrier = start_barrier(now);
  confirm_epoch(barrier, 0, "a");
  now += 1s;
  boot_daemon(1, "a");
  EXPECT_FALSE(barrier.has_pending_daemons(summarize()));
  barrier.record_confirmations(record_held_epoch(1, "a", state.epoch), now);
  barrier.record_confirmations(record_held_epoch(0, "a", state.epoch), now);
  EXPECT_EQ(barrier.get_lease_expiry_time(), start_time + kStopDelay);
}

TEST_F(BarrierTest, TakesAConfirmedStopForADeclaration) {
  for (const uint32_t id : {0, 1}) boot_daemon(id, "a", /*serves_by_peering=*/true);
  mark_down(0);
  now += 1min;
  change_daemon(0, [](fb::DaemonT& daemon) { daemon.stopped_boot_epoch = daemon.up_from_epoch; });
  const Barrier barrier = start_barrier(now);
  EXPECT_THAT(list_checked_pools(barrier), IsEmpty());
  EXPECT_THAT(barrier.list_daemons_without_declaration(summarize()), ElementsAre(1));
  EXPECT_EQ(barrier.get_stop_time(summarize()), now + kStopDelay);
}

TEST_F(BarrierTest, NamesAndOutlastsAReplacedProcessUnlessItConfirms) {
  boot_daemon(0, "old");
  boot_daemon(0, "new");
  const feed::TimePoint replacement_time = std::exchange(now, now + 1s);
  Barrier barrier = start_barrier(now);
  confirm_epoch(barrier, 0, "new");
  EXPECT_THAT(barrier.list_stopping_daemons(summarize()), ElementsAre(0));
  EXPECT_EQ(barrier.get_stop_time(summarize()), replacement_time + kStopDelay);
  confirm_epoch(barrier, 0, "old");
  EXPECT_LE(barrier.get_stop_time(summarize()), now);
}

TEST_F(BarrierTest, OutlastsTheProcessOfARecordThatDidNotDecode) {
  state.records.put_record(map::make_daemon_key(0), "undecodable");
  processes.handle_snapshot(state, now);
  now += 1min;
  boot_daemon(0, "new");
  Barrier barrier = start_barrier(now);
  confirm_epoch(barrier, 0, "new");
  EXPECT_EQ(barrier.get_stop_time(summarize()), now + kStopDelay);
}

TEST_F(BarrierTest, CountsFreshnessFromTheStartAndALeaseFromTheLastConfirmation) {
  for (const bool serves_by_peering : {false, true}) {
    now += 1min;
    for (const uint32_t id : {0, 1}) boot_daemon(id, "a", serves_by_peering);
    const feed::TimePoint start_time = now;
    Barrier barrier = start_barrier(now);
    now += 1s;
    confirm_epoch(barrier, 0, "a");
    now += 5s;
    mark_down(1);
    EXPECT_FALSE(barrier.has_pending_daemons(summarize()));
    EXPECT_EQ(barrier.get_stop_time(summarize()), start_time + (serves_by_peering ? 1s : 0s) + kStopDelay);
  }
}

TEST_F(BarrierTest, OutlastsAProcessThatServesByPeeringAfterItIsDeclaredStopped) {
  boot_daemon(0, "a", /*serves_by_peering=*/true);
  mark_down(0);
  Barrier barrier = start_barrier(now += 1min);
  now += 10s;
  change_daemon(0, [&](fb::DaemonT& daemon) { daemon.lost_epoch = state.epoch; });
  EXPECT_THAT(barrier.list_stopping_daemons(summarize()), ElementsAre(0));
  EXPECT_EQ(barrier.get_stop_time(summarize()), now + kStopDelay);
  change_daemon(0, [](fb::DaemonT& daemon) { daemon.instance_id.clear(); });
  now += kStopDelay;
  EXPECT_LE(start_barrier(now).get_stop_time(summarize()), now);
}

TEST_F(BarrierTest, WaitsUntilEveryUpDaemonHoldsTheLostEpoch) {
  for (const uint32_t id : {0, 1, 2, 3, 4}) boot_daemon(id, "a", /*serves_by_peering=*/true);
  for (const uint32_t id : {0, 1, 2}) mark_down(id);
  mark_lost(0);
  EXPECT_THAT(start_barrier(now).list_daemons_without_declaration(summarize()), ElementsAre(3, 4));
  Barrier confirmed_barrier = start_barrier(now);
  confirm_epoch(confirmed_barrier, 0, "a");
  EXPECT_THAT(confirmed_barrier.list_daemons_without_declaration(summarize()), IsEmpty());

  restart_gateway();
  processes.handle_snapshot(state, now += 1h);
  const Barrier barrier = start_barrier(now);
  EXPECT_THAT(barrier.list_daemons_without_declaration(summarize()), ElementsAre(3, 4));
  record_held_epoch(3, "a", daemons[0].lost_epoch - 1);
  record_held_epoch(3, "other", daemons[0].lost_epoch);
  EXPECT_THAT(barrier.list_daemons_without_declaration(summarize()), ElementsAre(3, 4));
  EXPECT_THAT(barrier.list_stopping_daemons(summarize()), ElementsAre(0));
  record_held_epoch(3, "a", daemons[0].lost_epoch);
  EXPECT_THAT(barrier.list_daemons_without_declaration(summarize()), ElementsAre(4));
  mark_down(4);
  EXPECT_THAT(barrier.list_daemons_without_declaration(summarize()), IsEmpty());
}

TEST_F(BarrierTest, OutlastsTheHeartbeatAnswersOfADaemonThatGotAReplacementLate) {
  for (const uint32_t id : {0, 1}) boot_daemon(id, "a", /*serves_by_peering=*/true);
  mark_down(0);
  change_daemon(0, [](fb::DaemonT& daemon) { daemon.instance_id.clear(); });
  now += 1min;
  record_held_epoch(1, "a", state.epoch);
  EXPECT_EQ(start_barrier(now).get_stop_time(summarize()), now + kStopDelay);
  now += DaemonProcesses::kAnswerLifetime;
  EXPECT_GE(start_barrier(now - 1ms).get_stop_time(summarize()), now);
  EXPECT_LE(start_barrier(now).get_stop_time(summarize()), now);
}

TEST_F(BarrierTest, WaitsForTheDeclarationsThatASnapshotMayHide) {
  for (const uint32_t id : {0, 1}) boot_daemon(id, "a", /*serves_by_peering=*/true);
  mark_down(0);
  change_daemon(0, [](fb::DaemonT& daemon) { daemon.instance_id.clear(); });
  restart_gateway();
  processes.handle_snapshot(state, now);
  const Barrier barrier = start_barrier(now += 1min);
  record_held_epoch(1, "a", state.epoch - 1);
  EXPECT_THAT(barrier.list_daemons_without_declaration(summarize()), ElementsAre(1));
  record_held_epoch(1, "a", state.epoch);
  EXPECT_THAT(barrier.list_daemons_without_declaration(summarize()), IsEmpty());
  EXPECT_EQ(barrier.get_stop_time(summarize()), now + DaemonProcesses::kAnswerLifetime);
}

TEST_F(BarrierTest, LaterBootsAndDeclarationsOfSupersededProcessesDoNotRestartItsWait) {
  for (const uint32_t id : {0, 1, 2, 3}) boot_daemon(id, "a", /*serves_by_peering=*/true);
  for (const uint32_t id : {0, 1, 2}) mark_down(id);
  now += 1min;
  mark_lost(0);
  const feed::TimePoint start_time = now;
  Barrier barrier = start_barrier(now);
  barrier.record_peering(summarize(), state.epoch);
  now += 500ms;
  boot_daemon(1, "b", /*serves_by_peering=*/true);
  mark_lost(2);
  EXPECT_THAT(barrier.list_daemons_without_declaration(summarize()), ElementsAre(3));
  record_held_epoch(3, "a", daemons[0].lost_epoch);
  EXPECT_THAT(barrier.list_daemons_without_declaration(summarize()), IsEmpty());
  EXPECT_EQ(barrier.get_stop_time(summarize()), start_time + kStopDelay);
  EXPECT_THAT(start_barrier(now).list_daemons_without_declaration(summarize()), ElementsAre(1, 3));
}

TEST_F(BarrierTest, OutlastsADownProcessThatServesByPeeringAfterItsSuccessorBoots) {
  boot_daemon(0, "old", /*serves_by_peering=*/true);
  mark_down(0);
  now += 1min;
  boot_daemon(0, "new", /*serves_by_peering=*/true);
  EXPECT_EQ(start_barrier(now).get_stop_time(summarize()), now + kStopDelay);
}

TEST_F(BarrierTest, OutlastsTheProcessesThatASnapshotMayHide) {
  boot_daemon(0, "a");
  processes.handle_snapshot(state, now += 1min);
  EXPECT_EQ(start_barrier(now).get_stop_time(summarize()), now + kStopDelay);
}

TEST_F(BarrierTest, ChecksThePoolsForAsLongAsADownDaemonMayServeByPeering) {
  const auto list_pools = [this] { return list_checked_pools(start_barrier(now)); };
  for (const uint32_t id : {0, 1, 2}) boot_daemon(id, "a", /*serves_by_peering=*/id != 0);
  mark_down(0);
  mark_down(1, fb::DownReason::Shutdown);
  EXPECT_THAT(list_pools(), IsEmpty());
  mark_down(2);
  now += 1h;
  EXPECT_THAT(list_pools(), ElementsAre(1));

  Barrier barrier = start_barrier(now);
  EXPECT_EQ(summarize().make_peering_query(barrier.get_epoch()).epoch(), state.epoch);
  confirm_epoch(barrier, 2, "a");
  EXPECT_THAT(list_checked_pools(barrier), IsEmpty());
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
  EXPECT_THAT(list_checked_pools(start_barrier(now)), ElementsAre(1, 2, 4));
}

}  // namespace
}  // namespace clustermap::gateway
