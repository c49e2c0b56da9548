// Runs drains and fills to their end, and judges each step by the placements that its commands really give.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "balancer/reweight_plan.h"
#include "unit/placement/map_builder.h"

namespace clustermap::balancer {
namespace {

class ReweightStepsTest : public testing::TestWithParam<uint32_t> {
 protected:
  using Placements = std::map<std::pair<PoolId, uint32_t>, map::DaemonList>;

  // Each element of `hosts` lists the weights of its daemons. Each host is a rack.
  void add_hosts(const std::vector<std::vector<uint64_t>>& hosts, uint32_t site_count = 0) {
    for (size_t index = 0; index < hosts.size(); ++index) {
      for (const uint64_t weight : hosts[index]) {
        fb::DaemonT daemon = test::make_daemon(daemons.size());
        daemon.host = daemon.rack = "host" + std::to_string(index);
        if (site_count > 0) daemon.site = "site" + std::to_string(index % site_count);
        daemon.weight *= weight;
        put_daemon(daemon);
      }
    }
  }

  void put_daemon(const fb::DaemonT& daemon) { test::put_object(records, daemons[daemon.id] = daemon); }

  void add_pool(fb::PoolT pool, float copy_bytes = 0) {
    pool.placement_version = GetParam();
    test::put_object(records, pools[pool.id] = pool);
    usage.copy_bytes[pool.id].assign(pool.pg_count, copy_bytes);
  }

  // Some seeds have a rule about sites, a split, a conversion or no data.
  void make_random_cluster(uint32_t seed) {
    std::mt19937 random_engine(seed);
    records = {};
    daemons.clear();
    std::vector<std::vector<uint64_t>> hosts(6 + random_engine() % 4);
    for (std::vector<uint64_t>& weights : hosts) {
      for (uint32_t count = 3 + random_engine() % 3; count > 0; --count) weights.push_back(1 << random_engine() % 3);
    }
    const bool has_sites = GetParam() == 2 && seed % 2 == 0;
    add_hosts(hosts, has_sites ? 3 : 0);
    for (fb::PoolT pool : {test::make_pool(1, 128, 3), test::make_pool(2, 64, 6, 4)}) {
      if (has_sites) pool.copies_per_site = pool.size / 3;
      if (seed % 5 == 1) pool.placement_pg_count = pool.pg_count / 2;
      if (seed % 5 == 2 && GetParam() == 2) pool.pinned_pg_count = pool.pg_count / 2;
      add_pool(pool, seed % 3 == 0 ? 0 : 100.0F * static_cast<float>(pool.id));
    }
  }

  // Also checks that each PG is complete and obeys its rule.
  Placements list_placements() {
    Placements placements;
    const map::Topology topology(records, "");
    for (const auto& [id, object] : pools) {
      const fb::Pool& pool = *map::find_decoded<fb::Pool>(records, map::make_pool_key(id));
      for (uint32_t pg = 0; pg < object.pg_count; ++pg) {
        std::set<std::string> hosts;
        std::map<std::string, uint32_t> site_counts;
        for (const auto daemon_id : placements[{id, pg}] = map::locate_pg(records, topology, pool, pg)->daemons) {
          hosts.insert(daemons.at(*daemon_id).host);
          if (!map::uses_version_1(pool, pg))
            EXPECT_LE(++site_counts[daemons.at(*daemon_id).site], map::get_site_limit(pool));
        }
        EXPECT_EQ(hosts.size(), object.size);
      }
    }
    return placements;
  }

  std::map<PoolId, uint64_t> count_moves(const Placements& previous, const Placements& current) {
    std::map<PoolId, uint64_t> counts;
    for (const auto& [key, ids] : current) {
      for (size_t index = 0; index < ids.size(); ++index) {
        counts[key.first] += pools.at(key.first).erasure_k == 0 ? std::ranges::count(previous.at(key), ids[index]) == 0
                                                                : previous.at(key)[index] != ids[index];
      }
    }
    return counts;
  }

  uint64_t count_all_moves(const Placements& previous) {
    uint64_t total_count = 0;
    for (const auto& [id, count] : count_moves(previous, list_placements())) total_count += count;
    return total_count;
  }

  std::map<DaemonId, double> sum_bytes(bool counts_copies = false) {
    std::map<DaemonId, double> bytes;
    for (const auto& [id, daemon] : daemons) bytes[id] = 0;
    for (const auto& [key, ids] : list_placements()) {
      for (const auto id : ids) bytes[*id] += counts_copies ? 1 : usage.copy_bytes.at(key.first).at(key.second);
    }
    return bytes;
  }

  void report_usage(double capacity_per_weight) {
    usage.max_ratio = 0.9;
    for (const auto& [id, bytes] : sum_bytes())
      usage.daemons[id] = {bytes, capacity_per_weight * static_cast<double>(daemons[id].weight) / test::kUnitWeight};
  }

  void apply_changes(std::span<const OverrideChange> changes) {
    for (const OverrideChange& change : changes) {
      const fb::OverrideT entry = test::make_override(change.pool_id, change.pg, change.daemons);
      change.daemons.empty() ? records.delete_record(test::make_key(entry)) : test::put_object(records, entry);
    }
  }

  // Returns the number of moved copies. Checks the step limit, and the capacity as the guard does.
  uint64_t run_steps(const std::vector<DaemonId>& ids, uint64_t weight, double step_ratio) {
    uint64_t total_count = 0;
    for (int step_count = 0; step_count < 300; ++step_count) {
      const ReweightPlan plan = *plan_reweight(records, usage, ids, weight * test::kUnitWeight, step_ratio);
      EXPECT_FALSE(plan.overflow);
      const ReweightStep& step = plan.step;
      if (step.earlier_changes.empty() && step.weight_changes.empty() && step.later_changes.empty()) return total_count;
      const Placements previous = list_placements();
      apply_changes(step.earlier_changes);
      for (const WeightChange& change : step.weight_changes) {
        daemons[change.id].weight = change.weight;
        put_daemon(daemons[change.id]);
      }
      apply_changes(step.later_changes);
      for (const auto& [id, count] : count_moves(previous, list_placements())) {
        EXPECT_LE(count, step_ratio * pools[id].pg_count * pools[id].size);
        EXPECT_EQ(count, step.movement.at(id - 1).moved_count);
        total_count += count;
      }
      for (const auto& [id, bytes] : usage.daemons.empty() ? std::map<DaemonId, double>() : sum_bytes()) {
        Usage::Daemon& daemon = usage.daemons[id];
        EXPECT_LE(bytes, std::max(daemon.projected_bytes, usage.max_ratio * daemon.capacity_bytes)) << id;
        daemon.projected_bytes = bytes;
      }
    }
    ADD_FAILURE() << "the plan did not end within 300 steps";
    return total_count;
  }

  void expect_removal_moves_nothing(const std::vector<DaemonId>& ids) {
    const Placements previous = list_placements();
    records.scan_records(map::kOverridePrefix, {}, [&](std::string_view key, std::string_view value) {
      for (const uint32_t id : *map::decode_record<fb::Override>(value)->daemons())
        EXPECT_EQ(std::ranges::count(ids, DaemonId{id}), 0) << key;
      return true;
    });
    for (const DaemonId id : ids) records.delete_record(map::make_daemon_key(id));
    EXPECT_EQ(list_placements(), previous);
  }

  RecordSet records;
  Usage usage;
  std::map<DaemonId, fb::DaemonT> daemons;
  std::map<PoolId, fb::PoolT> pools;
};

TEST_P(ReweightStepsTest, DrainAndFillOfRandomClustersMoveOnlyTheCopiesOfTheirDaemons) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    make_random_cluster(seed);
    // The overrides of the first drain name the daemons of the second.
    for (const std::vector<DaemonId>& ids : {std::vector<DaemonId>{DaemonId(daemons.size() - 1)}, {0, 1}}) {
      uint64_t copy_count = 0;
      for (const DaemonId id : ids) copy_count += static_cast<uint64_t>(sum_bytes(true)[id]);
      EXPECT_EQ(run_steps(ids, 0, 0.03), copy_count);
      expect_removal_moves_nothing(ids);
    }
    put_daemon(daemons[0]);
    const Placements previous = list_placements();
    const uint64_t moved_count = run_steps({0}, 4, 0.03);
    EXPECT_EQ(daemons[0].weight, 4 * test::kUnitWeight);
    EXPECT_GT(sum_bytes(true)[0], 10);
    EXPECT_LE(moved_count, 1.2 * sum_bytes(true)[0]);
    EXPECT_LE(count_all_moves(previous), moved_count);
  }
}

TEST_P(ReweightStepsTest, DrainUsesTheLastFreeSpaceOfFewUnevenHosts) {
  add_hosts({{8, 8, 2}, {4, 4, 1, 1}, {16}, {2, 2, 2, 4}});
  add_pool(test::make_pool(1, 256, 3), 100);
  // The other 12 daemons have a weight of 50, which at 90% holds the 768 copies with about 3% to spare.
  report_usage(1760);
  run_steps({3}, 0, 0.02);
  expect_removal_moves_nothing({3});
}

TEST_P(ReweightStepsTest, DrainMakesRoomByMovingCopiesOfAnotherPool) {
  add_hosts({{1, 1}, {1, 1}, {1, 1}, {}});
  add_pool(test::make_pool(1, 32, 3), 100);
  add_pool(test::make_pool(2, 96, 1), 100);
  report_usage(100'000);
  // Only daemon 1 can take the copies of pool 1, and it has room for nothing else.
  usage.daemons[1].capacity_bytes = std::max(usage.daemons[1].projected_bytes, 3200.0) / 0.9 + 1;
  const double copy_count = sum_bytes(true)[0];
  EXPECT_GT(run_steps({0}, 0, 0.1), copy_count);
  expect_removal_moves_nothing({0});
}

TEST_P(ReweightStepsTest, DrainWithoutTheCapacityNamesTheFullestDaemon) {
  add_hosts({{1, 1}, {1, 1}, {1, 1}});
  add_pool(test::make_pool(1, 64, 3), 100);
  report_usage(5000);
  const std::vector<DaemonId> ids{0};
  const auto overflow = plan_reweight(records, usage, ids, 0, 0.05)->overflow;
  ASSERT_TRUE(overflow);
  EXPECT_EQ(overflow->id, 1);
  EXPECT_NEAR(overflow->used_ratio, 1.28, 1e-9);
}

TEST_P(ReweightStepsTest, FillOfAnOversizedHostStopsAtOneCopyOfEachPgAndSharesThemByWeight) {
  add_hosts({{2, 2}, {2, 2}, {2, 2}, {1, 0, 0}});
  add_pool(test::make_pool(1, 340, 3));
  run_steps({7, 8}, 8, 0.05);
  for (const DaemonId id : {7, 8}) EXPECT_NEAR(sum_bytes(true)[id], 160, 1);
}

TEST_P(ReweightStepsTest, DrainOfADaemonOfWeightZeroRewritesItsOverridesWithoutAMove) {
  add_hosts({{0, 1}, {1, 1}, {1, 1}, {1, 1}});
  add_pool(test::make_pool(1, 32, 3));
  for (uint32_t pg = 0; pg < 32; ++pg) test::put_object(records, test::make_override(1, pg, {0, 2, 4}));
  EXPECT_EQ(run_steps({0}, 0, 0.05), 0);
  expect_removal_moves_nothing({0});
}

INSTANTIATE_TEST_SUITE_P(PlacementVersions, ReweightStepsTest, testing::Values(1, 2));

}  // namespace
}  // namespace clustermap::balancer
