#include "controller/placement_table.h"

#include <gtest/gtest.h>

#include <random>

#include "controller/score_cutoff.h"
#include "unit/placement/map_builder.h"

namespace clustermap::controller {
namespace {

// With fewer daemons, most PGs select a late draw and have no cutoff.
constexpr DaemonId kDaemonCount = 600;
constexpr uint32_t kPgCount = 512;

fb::DaemonT draw_daemon(DaemonId id, std::mt19937& engine) {
  fb::DaemonT daemon = test::make_daemon(id, 10, 4);
  daemon.weight = test::kUnitWeight * (engine() % 50 == 0 ? 40 : engine() % 5);
  daemon.is_in = engine() % 8 != 0;
  daemon.up = engine() % 8 != 0;
  if (engine() % 8 == 0) daemon.rack = "rack0";
  daemon.site = "site" + std::to_string(daemon.rack.back() % 3);  // A rack is in one site.
  daemon.device_class = engine() % 4 == 0 ? "ssd" : "hdd";
  return daemon;
}

TEST(PlacementTableTest, UpdatesByCutoffsEqualANewTable) {
  std::mt19937 engine(1);
  RecordSet records;
  for (DaemonId id = 0; id < kDaemonCount; ++id) test::put_object(records, draw_daemon(id, engine));
  std::array pools{test::make_pool(1, kPgCount, 3), test::make_pool(2, kPgCount, 6, 4), test::make_pool(3, kPgCount, 4),
                   test::make_pool(4, kPgCount, 3), test::make_pool(5, kPgCount, 3)};
  pools[2].copies_per_site = 2;
  pools[3].device_class = "hdd";
  pools[3].placement_pg_count = 300;
  pools[4].pinned_pg_count = 200;
  for (fb::PoolT& pool : pools) {
    pool.placement_version = 2;
    test::put_object(records, pool);
  }
  PlacementTable table;
  for (int round = 0; round < 150; ++round) {
    for (uint32_t count = 1 + engine() % 3; count > 0; --count) {
      const DaemonId id = engine() % (kDaemonCount + 100);
      test::put_object(records, draw_daemon(id, engine));
      if (engine() % 10 == 0) records.delete_record(map::make_daemon_key(id));
    }
    const fb::PoolT& pool = pools[engine() % pools.size()];
    fb::OverrideT entry = test::make_override(pool.id, engine() % kPgCount, {});
    entry.daemons.assign(pool.size, map::kNoDaemon);
    entry.daemons[engine() % pool.size] = engine() % kDaemonCount;
    if (engine() % 2 == 0) std::ranges::generate(entry.daemons, [&] { return engine() % kDaemonCount; });
    entry.is_pinned = engine() % 2 == 0;
    test::put_object(records, entry);

    table.update_placements(records);
    PlacementTable new_table;
    new_table.update_placements(records);
    for (const fb::PoolT& checked : pools) {
      const PoolPlacements& placements = table.get_pool(checked.id);
      ASSERT_LT(std::ranges::count(placements.cutoffs, kNoCutoff), kPgCount / 2);
      for (uint32_t pg = 0; pg < kPgCount; ++pg) {
        const map::Placement actual = placements.get_placement(pg);
        const map::Placement expected = new_table.get_pool(checked.id).get_placement(pg);
        ASSERT_EQ(std::tie(actual.daemons, actual.up), std::tie(expected.daemons, expected.up))
            << "round " << round << ", PG " << pg << " of pool " << checked.id;
      }
    }
  }
}

TEST(PlacementTableTest, PlacesFewPgsOfAPoolWithTooFewSitesAfterAReweight) {
  RecordSet records;
  const auto put_daemon = [&records](DaemonId id, uint32_t site_index, uint64_t weight) {
    fb::DaemonT daemon = test::make_daemon(id, 10, 4);
    daemon.site = "site" + std::to_string(site_index);
    daemon.weight = weight;
    test::put_object(records, daemon);
  };
  for (DaemonId id = 0; id < kDaemonCount; ++id) put_daemon(id, id / 200, test::kUnitWeight);
  for (fb::PoolT pool : {test::make_pool(1, kPgCount, 11, 8), test::make_pool(2, kPgCount, 4)}) {
    pool.placement_version = 2;
    pool.failure_domain = fb::FailureDomain::Site;
    test::put_object(records, pool);
  }
  PlacementTable table;
  table.update_placements(records);
  // Returns the number of PGs that the update has placed.
  const auto update_table = [&] {
    const uint64_t previous_count = table.get_computed_count();
    table.update_placements(records);
    PlacementTable new_table;
    new_table.update_placements(records);
    for (const PoolId id : {1, 2})
      EXPECT_TRUE(std::ranges::equal(table.get_pool(id).get_daemon_ids(), new_table.get_pool(id).get_daemon_ids()));
    return table.get_computed_count() - previous_count;
  };
  for (const uint64_t weight : {3 * test::kUnitWeight, test::kUnitWeight / 2, uint64_t{0}}) {
    put_daemon(7, 0, weight);
    EXPECT_LT(update_table(), kPgCount / 8);
  }
  put_daemon(kDaemonCount, 3, 1);
  EXPECT_EQ(update_table(), 2 * kPgCount);
  EXPECT_TRUE(table.get_pool(2).is_full(0));
}

}  // namespace
}  // namespace clustermap::controller
