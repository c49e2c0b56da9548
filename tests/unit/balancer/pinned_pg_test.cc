// Plans for an imported 4+2 pool whose pins have two shards on each of three hosts.
#include <gtest/gtest.h>

#include "balancer/balancer.h"
#include "balancer/reweight_plan.h"
#include "unit/placement/map_builder.h"

namespace clustermap::balancer {
namespace {

constexpr uint32_t kDaemonsPerHost = 4;
constexpr uint32_t kPgCount = 16;

RecordSet make_imported_map(uint32_t host_count, bool has_booted = true) {
  RecordSet records;
  for (DaemonId id = 0; id < host_count * kDaemonsPerHost; ++id) {
    fb::DaemonT daemon = test::make_daemon(id);
    daemon.host = daemon.rack = "host" + std::to_string(id / kDaemonsPerHost);
    daemon.up = has_booted;
    daemon.up_from_epoch = has_booted ? 1 : 0;
    daemon.is_imported = !has_booted;
    test::put_object(records, daemon);
  }
  fb::PoolT pool = test::make_pool(1, kPgCount, 6, 4);
  pool.placement_version = 2;
  test::put_object(records, pool);
  for (uint32_t pg = 0; pg < kPgCount; ++pg) {
    fb::OverrideT pin = test::make_override(1, pg, {});
    for (uint32_t shard = 0; shard < 6; ++shard)
      pin.daemons.push_back(shard / 2 * kDaemonsPerHost + (pg + shard) % kDaemonsPerHost);
    pin.is_pinned = true;
    test::put_object(records, pin);
  }
  return records;
}

TEST(PinnedPgTest, DrainMovesEachShardAndPutsNoMoreOnOneHost) {
  const std::pair<uint32_t, std::vector<DaemonId>> cases[] = {{3, {0, 4, 8}}, {4, {0, 1, 2, 3}}};
  for (const auto& [host_count, drained_ids] : cases) {
    const ReweightPlan plan = *plan_reweight(make_imported_map(host_count), {}, drained_ids, 0, 1);
    EXPECT_EQ(plan.step.earlier_changes.size(), kPgCount);
    for (const OverrideChange& change : plan.step.earlier_changes) {
      ASSERT_EQ(std::set(change.daemons.begin(), change.daemons.end()).size(), 6);
      std::map<uint32_t, int> shard_counts;
      for (const DaemonId id : change.daemons) {
        EXPECT_EQ(std::ranges::count(drained_ids, id), 0);
        EXPECT_LE(++shard_counts[id / kDaemonsPerHost], 2);
      }
    }
  }
}

TEST(PinnedPgTest, BalancerReleasesNoPinBeforeItsDisksHaveBooted) {
  for (const bool has_booted : {false, true})
    EXPECT_EQ(plan_balance(make_imported_map(8, has_booted), {}, {})->move_count > 0, has_booted);
}

}  // namespace
}  // namespace clustermap::balancer
