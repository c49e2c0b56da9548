#include "balancer/balancer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>
#include <set>

#include "map/placement.h"
#include "unit/placement/map_builder.h"

namespace clustermap::balancer {
namespace {

// Judges plans by the placements that their overrides really give.
class BalancerTest : public testing::Test {
 protected:
  using Placements = std::map<std::pair<PoolId, uint32_t>, map::DaemonList>;

  // Four daemons to a host, and two hosts to a rack.
  void add_daemons(uint32_t count, const std::function<void(fb::DaemonT&)>& modify = [](auto&) {}) {
    for (DaemonId id = 0; id < count; ++id) {
      modify(daemons[id] = test::make_daemon(id, 4, 2));
      test::put_object(records, daemons[id]);
    }
  }

  void add_pool(const fb::PoolT& pool) { test::put_object(records, pools[pool.id] = pool); }

  // Also checks the failure domains and the device class of every PG.
  Placements list_placements() {
    Placements placements;
    for (const auto& [id, object] : pools) {
      const fb::Pool& pool = *map::find_decoded<fb::Pool>(records, map::make_pool_key(id));
      const map::Topology topology(records, object.device_class);
      for (uint32_t pg = 0; pg < object.pg_count; ++pg) {
        std::set<std::string> racks;
        for (const auto daemon_id : placements[{id, pg}] = map::locate_pg(records, topology, pool, pg)->daemons) {
          racks.insert(daemons.at(*daemon_id).rack);
          EXPECT_TRUE(object.device_class.empty() || daemons.at(*daemon_id).device_class == object.device_class);
        }
        EXPECT_EQ(racks.size(), object.size);
      }
    }
    return placements;
  }

  std::map<DaemonId, double> compute_deviations() {
    std::map<DaemonId, double> deviations;
    for (const auto& [key, ids] : list_placements()) {
      for (const auto id : ids) ++deviations[*id];
    }
    for (const auto& [pool_id, pool] : pools) {
      const auto get_weight = [&](const fb::DaemonT& daemon) {
        const bool is_used = daemon.is_in && (pool.device_class.empty() || daemon.device_class == pool.device_class);
        return is_used ? static_cast<double>(daemon.weight) : 0;
      };
      double total_weight = 0;
      for (const auto& [id, daemon] : daemons) total_weight += get_weight(daemon);
      for (const auto& [id, daemon] : daemons)
        deviations[id] -= pool.pg_count * pool.size * get_weight(daemon) / total_weight;
    }
    return deviations;
  }

  std::map<DaemonId, double> sum_bytes() {
    std::map<DaemonId, double> bytes;
    if (usage.copy_bytes.empty()) return bytes;
    for (const auto& [key, ids] : list_placements()) {
      for (const auto id : ids) bytes[*id] += usage.copy_bytes.at(key.first).at(key.second);
    }
    return bytes;
  }

  // The sizes are exponentially distributed.
  void add_data(PoolId pool_id, double mean_bytes) {
    std::mt19937 random_engine(pool_id);
    std::exponential_distribution distribution;
    for (uint32_t pg = 0; pg < pools.at(pool_id).pg_count; ++pg)
      usage.copy_bytes[pool_id].push_back(static_cast<float>(std::floor(mean_bytes * distribution(random_engine))));
  }

  // Returns the difference between the largest and the smallest number of copies or primaries of a daemon.
  int compute_spread(PoolId pool_id, bool counts_primaries) {
    std::vector<int> counts(daemons.size());
    for (const auto& [key, ids] : list_placements()) {
      if (key.first != pool_id) continue;
      for (const auto id : std::span(ids).first(counts_primaries ? 1 : ids.size())) ++counts[*id];
    }
    return std::ranges::max(counts) - std::ranges::min(counts);
  }

  // Returns the number of copies that changed their daemon, summed over the steps.
  size_t apply_steps(double step_ratio) {
    size_t total_count = 0;
    for (Placements before = list_placements();;) {
      const BalancePlan plan = *plan_balance(records, usage, {step_ratio, goal, pool_name});
      if (plan.step_changes.empty()) return total_count;
      for (const OverrideChange& change : plan.step_changes) {
        const fb::OverrideT entry{
            .pool_id = change.pool_id, .pg = change.pg, .daemons = {change.daemons.begin(), change.daemons.end()}};
        change.daemons.empty() ? records.delete_record(test::make_key(entry)) : test::put_object(records, entry);
      }
      size_t count = 0;
      const Placements after = list_placements();
      for (const auto& [key, ids] : after) {
        for (size_t index = 0; index < ids.size(); ++index) {
          count += pools.at(key.first).erasure_k == 0 ? std::ranges::count(before[key], ids[index]) == 0
                                                      : before[key][index] != ids[index];
        }
      }
      EXPECT_LE(count, step_ratio * static_cast<double>(plan.copy_count));
      total_count += count;
      before = after;
      for (auto& [id, bytes] : sum_bytes()) {
        if (!usage.daemons.contains(id)) continue;
        Usage::Daemon& daemon = usage.daemons[id];
        EXPECT_LE(bytes, std::max(daemon.projected_bytes, usage.max_ratio * daemon.capacity_bytes)) << id;
        daemon.projected_bytes = bytes;
      }
    }
  }

  void expect_balance() {
    for (const auto& [id, deviation] : compute_deviations()) EXPECT_LE(std::abs(deviation), 1.001) << id;
  }

  RecordSet records;
  std::map<DaemonId, fb::DaemonT> daemons;
  std::map<PoolId, fb::PoolT> pools;
  Usage usage;
  BalanceOptions::Goal goal = BalanceOptions::Goal::kBytes;
  std::optional<std::string> pool_name;
};

// A step that the capacity guard holds needs room, which only a balanced pool has.
TEST_F(BalancerTest, BalancesAPoolDuringAConversionOrASplit) {
  add_daemons(48);
  fb::PoolT converting_pool = test::make_pool(1, 1024, 3);
  converting_pool.placement_version = 2;
  converting_pool.pinned_pg_count = 870;
  converting_pool.pinned_failure_domain = fb::FailureDomain::Rack;
  add_pool(converting_pool);
  EXPECT_GT(apply_steps(0.05), 0);
  expect_balance();

  fb::PoolT splitting_pool = test::make_pool(2, 1024, 3);
  splitting_pool.placement_pg_count = 560;
  add_pool(splitting_pool);
  EXPECT_GT(apply_steps(0.05), 0);
  expect_balance();
}

TEST_F(BalancerTest, ReachesTheWeightedMeanWithTheFewestMovesInBoundedSteps) {
  add_daemons(160, [](fb::DaemonT& daemon) {
    daemon.weight *= 1 + daemon.id % 3;
    daemon.is_in = daemon.id != 5;
  });
  add_pool(test::make_pool(1, 2048, 3));
  add_pool(test::make_pool(2, 1024, 6, 4));
  double excess = 0;
  double deficit = 0;
  for (const auto& [id, deviation] : compute_deviations()) {
    (deviation > 0 ? excess : deficit) += std::max(0.0, std::ceil(std::abs(deviation) - 1));
  }
  const BalancePlan plan = *plan_balance(records, usage, {0.01});
  EXPECT_GT(plan.deviation, 10);
  EXPECT_LE(plan.final_deviation, 1);
  EXPECT_EQ(plan.move_count, std::max(excess, deficit));
  EXPECT_EQ(apply_steps(0.01), plan.move_count);
  expect_balance();
}

TEST_F(BalancerTest, ReachesEveryShareInRandomClustersWhereNoRackHasOverAThirdOfTheWeight) {
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random_engine(seed);
    records = {};
    daemons.clear();
    std::map<std::string, uint64_t> rack_weights;
    uint64_t total_weight = 0;
    add_daemons(8 + random_engine() % 8, [&](fb::DaemonT& daemon) {
      daemon.host = "host" + std::to_string(daemon.id);
      daemon.rack = "rack" + std::to_string(random_engine() % 5);
      daemon.weight <<= random_engine() % 3;
      rack_weights[daemon.rack] += daemon.weight;
      total_weight += daemon.weight;
    });
    if (std::ranges::any_of(rack_weights, [&](const auto& item) { return 3 * item.second > total_weight; })) continue;
    add_pool(test::make_pool(1, 64, 3));
    apply_steps(seed % 2 == 0 ? 1 : 0.03);
    expect_balance();
  }
}

TEST_F(BalancerTest, ObeysTheRuleAboutSitesAndEvensOutEachSite) {
  // Site 0 has half of the weight, but only one copy of each PG.
  add_daemons(96, [](fb::DaemonT& daemon) { daemon.site = std::to_string(daemon.id / 24 % 3); });
  fb::PoolT pool = test::make_pool(1, 1536, 3);
  pool.placement_version = 2;
  pool.copies_per_site = 1;
  add_pool(pool);
  EXPECT_GT(apply_steps(0.05), 0);
  std::map<DaemonId, int> counts;
  for (const auto& [key, ids] : list_placements()) {
    std::set<std::string> sites;
    for (const auto id : ids) {
      sites.insert(daemons.at(*id).site);
      ++counts[*id];
    }
    EXPECT_EQ(sites.size(), 3);
  }
  for (const auto& [id, count] : counts) EXPECT_NEAR(count, daemons.at(id).site == "0" ? 32 : 64, 1) << id;
  EXPECT_LE(plan_balance(records, usage, {1})->deviation, 1.001);
}

TEST_F(BalancerTest, MovesOneCopyOfAPgWhileOtherPgsCanMove) {
  add_daemons(160);
  add_pool(test::make_pool(1, 4096, 3));
  const BalancePlan plan = *plan_balance(records, usage, {0.05});
  EXPECT_GT(plan.step_move_count, 100);
  EXPECT_EQ(plan.step_changes.size(), plan.step_move_count);
}

TEST_F(BalancerTest, KeepsEachPoolOnItsDeviceClass) {
  add_daemons(80, [](fb::DaemonT& daemon) { daemon.device_class = daemon.id % 4 == 0 ? "ssd" : "hdd"; });
  for (const auto& [id, device_class] : std::map<PoolId, std::string>{{1, "ssd"}, {2, "hdd"}, {3, ""}}) {
    fb::PoolT pool = test::make_pool(id, 512, 3);
    pool.device_class = device_class;
    add_pool(pool);
  }
  apply_steps(0.05);
  expect_balance();
}

TEST_F(BalancerTest, EvensOutEachRackWhenTheirWeightsPermitNoMore) {
  add_daemons(24, [](fb::DaemonT& daemon) { daemon.weight *= daemon.id < 8 ? 3 : 1; });
  add_pool(test::make_pool(1, 1024, 3));
  EXPECT_LE(plan_balance(records, usage, {1})->final_deviation, 1.001);
  apply_steps(1);
  std::map<DaemonId, int> counts;
  for (const auto& [key, ids] : list_placements()) {
    for (const auto id : ids) ++counts[*id];
  }
  for (const auto& [id, count] : counts) EXPECT_NEAR(count, 128, 1) << id;
}

TEST_F(BalancerTest, MovesNothingToAFullOrFailedDaemonAndNoDegradedPg) {
  add_daemons(40, [](fb::DaemonT& daemon) {
    daemon.up_from_epoch = 1;
    daemon.up = daemon.id % 10 != 0;
    daemon.fullness = daemon.id % 10 == 1 ? fb::Fullness::Full : fb::Fullness::Available;
  });
  add_pool(test::make_pool(1, 2048, 3));
  const Placements before = list_placements();
  EXPECT_GT(apply_steps(1), 0);
  for (const auto& [key, ids] : list_placements()) {
    const map::DaemonList& previous_ids = before.at(key);
    if (std::ranges::any_of(previous_ids, [](auto id) { return *id % 10 == 0; })) EXPECT_EQ(ids, previous_ids);
    for (const auto id : ids) EXPECT_TRUE(*id % 10 > 1 || std::ranges::count(previous_ids, id) > 0);
  }
}

TEST_F(BalancerTest, RemovesAnOverrideThatCausesTheImbalance) {
  add_daemons(24);
  add_pool(test::make_pool(1, 256, 3));
  for (uint32_t pg = 0; pg < 128; ++pg) {
    map::DaemonList ids = list_placements().at({1, pg});
    std::ranges::replace_if(ids, [](auto id) { return *id < 8; }, DaemonId{0});
    test::put_object(records, test::make_override(1, pg, {*ids[0], *ids[1], *ids[2]}));
  }
  const BalancePlan plan = *plan_balance(records, usage, {1});
  EXPECT_GT(std::ranges::count_if(plan.step_changes, [](const auto& change) { return change.daemons.empty(); }), 64);
  apply_steps(1);
  expect_balance();
}

TEST_F(BalancerTest, EvensOutBytesOfUnevenPgsAndTheCountsOfAnEmptyPool) {
  add_daemons(80, [](fb::DaemonT& daemon) { daemon.weight *= 1 + daemon.id % 2; });
  for (const auto& [id, mean_bytes] : std::map<PoolId, double>{{1, 1000}, {2, 200}, {3, 0}}) {
    add_pool(test::make_pool(id, 1024, 3));
    add_data(id, mean_bytes);
  }
  const BalancePlan plan = *plan_balance(records, usage, {0.05});
  EXPECT_TRUE(plan.counts_bytes);
  EXPECT_GT(plan.deviation, 10);
  apply_steps(0.05);
  const std::map<DaemonId, double> bytes = sum_bytes();
  double bytes_per_weight = 0;
  for (const auto& [id, byte_count] : bytes) bytes_per_weight += byte_count / 120;
  for (const auto& [id, byte_count] : bytes) EXPECT_NEAR(byte_count, bytes_per_weight * (1 + id % 2), 1000) << id;
  EXPECT_LE(plan_balance(records, usage, {.goal = BalanceOptions::Goal::kPgs, .pool_name = "pool3"})->deviation, 1.001);
  EXPECT_GT(plan_balance(records, usage, {.goal = BalanceOptions::Goal::kPgs})->deviation, 2);
}

TEST_F(BalancerTest, EvensOutOnePoolAndLeavesTheOthers) {
  add_daemons(48);
  for (PoolId id = 1; id <= 2; ++id) add_pool(test::make_pool(id, 512, 3));
  const Placements before = list_placements();
  pool_name = "pool2";
  apply_steps(0.05);
  EXPECT_LE(compute_spread(2, false), 2);
  for (const auto& [key, ids] : list_placements()) EXPECT_TRUE(key.first == 2 || ids == before.at(key));
  EXPECT_EQ(plan_balance(records, usage, {.pool_name = "pool3"}).error().code, ErrorCode::kNotFound);
}

TEST_F(BalancerTest, EvensOutPrimariesWithoutMovingData) {
  add_daemons(96);
  add_pool(test::make_pool(1, 3072, 3));
  EXPECT_GT(compute_spread(1, true), 15);
  goal = BalanceOptions::Goal::kPrimaries;
  const BalancePlan plan = *plan_balance(records, usage, {0.02, goal});
  EXPECT_GT(plan.primary_deviation, 5);
  EXPECT_LE(plan.step_changes.size(), 0.02 * 3072);
  EXPECT_EQ(apply_steps(0.02), 0);
  EXPECT_LE(plan_balance(records, usage, {1, goal})->primary_deviation, 1.001);
  goal = BalanceOptions::Goal::kBytes;
  apply_steps(0.05);
  EXPECT_LE(compute_spread(1, true), 2);
}

TEST_F(BalancerTest, ReleasesPinsInBoundedStepsAndFillsNoDaemonAboveTheLimit) {
  add_daemons(48);
  fb::PoolT pool = test::make_pool(1, 512, 3);
  pool.placement_version = 2;
  add_pool(pool);
  usage.copy_bytes[1].assign(512, 100);
  // Each daemon has 32 copies and room for 34, which the computed placement exceeds.
  for (uint32_t pg = 0; pg < 512; ++pg) {
    fb::OverrideT entry = test::make_override(1, pg, {pg % 16, 16 + pg % 16, 32 + pg % 16});
    entry.is_pinned = true;
    test::put_object(records, entry);
  }
  for (const auto& [id, bytes] : sum_bytes()) usage.daemons[id] = {bytes, 3400};
  EXPECT_EQ(plan_balance(records, usage, {.max_step_change_count = 7})->step_changes.size(), 7);
  EXPECT_GT(apply_steps(0.05), 1000);
  records.scan_records(map::kOverridePrefix, {}, [](std::string_view key, std::string_view value) {
    EXPECT_FALSE(map::decode_record<fb::Override>(value)->is_pinned()) << key;
    return true;
  });
  expect_balance();
}

TEST_F(BalancerTest, HandlesAnEmptyMapAndRefusesTooManyPgs) {
  EXPECT_EQ(plan_balance(records, usage, {1})->move_count, 0);
  for (PoolId id = 1; id <= 3; ++id) add_pool(test::make_pool(id, 1 << 20, 3));
  EXPECT_EQ(plan_balance(records, usage, {1}).error().code, ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace clustermap::balancer
