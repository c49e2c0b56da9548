#include "map/placement.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>
#include <set>

#include "map/placement_filter.h"
#include "map/placement_score.h"
#include "unit/placement/map_builder.h"

namespace clustermap::map {
namespace {

using namespace test;
using Table = std::vector<DaemonList>;

constexpr uint32_t kDaemonsPerHost = 4;
constexpr uint32_t kHostsPerRack = 3;
constexpr uint32_t kDaemonsPerRack = kDaemonsPerHost * kHostsPerRack;
constexpr uint32_t kDaemonCount = 20 * kDaemonsPerRack;

fb::DaemonT make_test_daemon(DaemonId id) { return make_daemon(id, kDaemonsPerHost, kHostsPerRack); }

bool contains_daemon(const DaemonList& daemons, std::optional<DaemonId> id) {
  return std::ranges::count(daemons, id) > 0;
}

size_t count_domains(const DaemonList& daemons, uint32_t daemons_per_domain) {
  std::set<uint32_t> domains;
  for (const auto id : daemons) {
    if (id) domains.insert(*id / daemons_per_domain);
  }
  return domains.size();
}

// The parameter selects an erasure pool (4 + 2) instead of a replicated one (size 3).
class PlacementTest : public testing::TestWithParam<bool> {
 protected:
  PlacementTest() {
    update_daemons(0, kDaemonCount, [](fb::DaemonT&) {});
  }

  void update_daemons(DaemonId first_id, DaemonId end_id, const std::function<void(fb::DaemonT&)>& update) {
    for (DaemonId id = first_id; id < end_id; ++id) {
      fb::DaemonT daemon = make_test_daemon(id);
      update(daemon);
      put_object(records, daemon);
    }
  }

  void mark_out(DaemonId first_id, DaemonId end_id) {
    update_daemons(first_id, end_id, [](fb::DaemonT& daemon) { daemon.is_in = false; });
  }

  const fb::Pool& store_pool() {
    put_object(records, pool);
    return *find_decoded<fb::Pool>(records, make_key(pool));
  }

  Result<Placement> locate_test_pg(uint32_t pg) {
    return locate_pg(records, Topology(records, pool.device_class), store_pool(), pg);
  }

  Table compute_table(const Topology& topology) {
    const fb::Pool& stored_pool = store_pool();
    Table table(pool.pg_count);
    for (uint32_t pg = 0; pg < pool.pg_count; ++pg) table[pg] = *select_daemons(topology, stored_pool, pg);
    return table;
  }
  Table compute_table() { return compute_table(Topology(records, pool.device_class)); }

  // A shard that changes its index has moved; a replica has not.
  static int count_moves(const DaemonList& before, const DaemonList& after) {
    int move_count = 0;
    for (size_t index = 0; index < after.size(); ++index) {
      move_count += GetParam() ? before[index] != after[index] : !contains_daemon(before, after[index]);
    }
    return move_count;
  }

  // Checks that only the PGs that gain or lose a daemon in [first_id, end_id) change, and that they move little else.
  static void expect_minimal_movement(const Table& before, const Table& after, DaemonId first_id, DaemonId end_id) {
    const auto is_changed = [&](std::optional<DaemonId> id) { return id >= first_id && id < end_id; };
    int minimum_count = 0;
    int move_count = 0;
    for (size_t pg = 0; pg < before.size(); ++pg) {
      const bool must_move = std::ranges::any_of(before[pg], is_changed) || std::ranges::any_of(after[pg], is_changed);
      ASSERT_EQ(before[pg] != after[pg], must_move) << "pg " << pg;
      minimum_count += must_move;
      move_count += count_moves(before[pg], after[pg]);
    }
    EXPECT_GT(minimum_count, 0);
    EXPECT_LE(move_count, minimum_count * (GetParam() ? 1.4 : 1.0));
  }

  RecordSet records;
  fb::PoolT pool = GetParam() ? make_pool(1, 8192, 6, 4) : make_pool(1, 8192, 3);
};

TEST_P(PlacementTest, FilterExcludesOnlyPgsThatDoNotMove) {
  std::mt19937 random(1);
  size_t excluded_count = 0;
  for (int round = 0; round < 40; ++round) {
    pool.failure_domain = round % 2 == 0 ? fb::FailureDomain::Rack : fb::FailureDomain::Host;
    const Topology previous(records, pool.device_class);
    const DaemonId first_id = random() % (kDaemonCount + kDaemonsPerRack);
    update_daemons(first_id, first_id + 1 + random() % 6, [&](fb::DaemonT& daemon) {
      daemon.weight *= random() % 4;
      daemon.is_in = random() % 4 != 0;
    });
    const Topology current(records, pool.device_class);
    const Table before = compute_table(previous);
    const Table after = compute_table(current);
    const PlacementFilter filter(previous, current);
    const fb::Pool& stored_pool = store_pool();
    for (uint32_t pg = 0; pg < pool.pg_count; ++pg) {
      if (filter.may_move_pg(stored_pool, pg)) continue;
      ++excluded_count;
      ASSERT_EQ(before[pg], after[pg]) << "round " << round << ", pg " << pg;
    }
  }
  EXPECT_GT(excluded_count, 4 * pool.pg_count);
}

INSTANTIATE_TEST_SUITE_P(Pools, PlacementTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Erasure" : "Replicated"; });

// Stored data depends on these values. A function with other results needs a new placement version.
TEST_P(PlacementTest, MatchesGoldenVectorsOfVersion1) {
  update_daemons(0, kDaemonCount, [](fb::DaemonT& daemon) {
    daemon.weight = uint64_t{1'819'000} * (1 + daemon.id % 7);
    daemon.is_in = daemon.id % 11 > 1;
  });
  const Table table = compute_table();
  uint64_t table_hash = 0;
  for (const DaemonList& daemons : table) {
    for (const auto id : daemons) table_hash = derive_hash(table_hash, *id);
  }
  EXPECT_EQ(table[0], GetParam() ? DaemonList({164, 76, 102, 41, 117, 194}) : DaemonList({236, 159, 109}));
  EXPECT_EQ(table_hash, GetParam() ? 0xe3dbbb6848e894a8U : 0xbe8452527f31f1aeU);
}

TEST_P(PlacementTest, DistributesInProportionToTheWeightThatIsIn) {
  std::map<DaemonId, double> weights;
  double total_weight = 0;
  update_daemons(0, kDaemonCount, [&](fb::DaemonT& daemon) {
    daemon.weight = kUnitWeight * (1 + daemon.id % 7);
    daemon.is_in = daemon.id % 9 > 2;
    if (daemon.is_in) total_weight += weights[daemon.id] = static_cast<double>(daemon.weight);
  });
  pool.size = 1;
  pool.pg_count = 200'000;
  std::map<DaemonId, int> pg_counts;
  for (const DaemonList& daemons : compute_table()) ++pg_counts[*daemons[0]];
  ASSERT_EQ(pg_counts.size(), weights.size());
  double chi_squared = 0;
  for (const auto& [id, weight] : weights) {
    const double expected = pool.pg_count * weight / total_weight;
    chi_squared += std::pow(pg_counts[id] - expected, 2) / expected;
  }
  // Four standard deviations above the mean of the chi-squared distribution.
  const auto mean = static_cast<double>(weights.size() - 1);
  EXPECT_LT(chi_squared, mean + 4 * std::sqrt(2 * mean));
}

TEST_P(PlacementTest, AddingHostMovesDataOnlyInItsPgs) {
  const Table before = compute_table();
  update_daemons(kDaemonCount, kDaemonCount + kDaemonsPerHost, [](fb::DaemonT& daemon) { daemon.rack = "rack7"; });
  expect_minimal_movement(before, compute_table(), kDaemonCount, kDaemonCount + kDaemonsPerHost);
}

TEST_P(PlacementTest, MarkingDaemonOutMovesOnlyItsData) {
  for (DaemonId id = 0; id < kDaemonsPerHost; ++id) {
    const Table before = compute_table();
    mark_out(id, id + 1);
    const Table after = compute_table();
    for (size_t pg = 0; pg < before.size(); ++pg) {
      ASSERT_EQ(count_moves(before[pg], after[pg]), contains_daemon(before[pg], id) ? 1 : 0) << "pg " << pg;
    }
  }
}

TEST_P(PlacementTest, DownDaemonKeepsItsDataAndLosesThePrimaryRole) {
  const Placement before = *locate_test_pg(0);
  EXPECT_EQ(before.primary, before.daemons[0]);
  update_daemons(*before.primary, *before.primary + 1, [](fb::DaemonT& daemon) { daemon.up = false; });
  const Placement after = *locate_test_pg(0);
  DaemonList expected_up = before.daemons;
  expected_up[0].reset();
  EXPECT_EQ(after.daemons, before.daemons);
  EXPECT_EQ(after.up, expected_up);
  EXPECT_EQ(after.primary, before.daemons[1]);
}

TEST_P(PlacementTest, OverrideReplacesOnlyDaemonThatIsOut) {
  std::vector<DaemonId> ids = {60, 0, 24, 12, 48, 36};
  ids.resize(pool.size);
  put_object(records, make_override(pool.id, 5, ids));
  DaemonList expected(ids.begin(), ids.end());
  EXPECT_EQ(locate_test_pg(5)->daemons, expected);
  EXPECT_EQ(locate_test_pg(6)->daemons, compute_table()[6]);

  // Daemon 61 shares the rack of daemon 60, which leaves daemon 200 as the only valid replacement.
  update_daemons(0, kDaemonCount, [&](fb::DaemonT& daemon) {
    daemon.is_in = daemon.id == 61 || daemon.id == 200 || (daemon.id != 0 && contains_daemon(expected, daemon.id));
  });
  expected[1] = 200;
  EXPECT_EQ(locate_test_pg(5)->daemons, expected);
}

TEST_P(PlacementTest, ReportsUnusableRecords) {
  records.put_record(make_override_key(pool.id, 1), "malformed");
  records.put_record(make_daemon_key(3), "malformed");
  EXPECT_EQ(locate_test_pg(0)->daemons.size(), pool.size);
  EXPECT_EQ(locate_test_pg(1).error().code, ErrorCode::kMalformedRecord);
  EXPECT_EQ(locate_test_pg(pool.pg_count).error().field, "pg");
  pool.size = UINT32_MAX;
  EXPECT_EQ(locate_test_pg(0).error().code, ErrorCode::kMalformedRecord);
  pool.placement_version = kLatestPlacementVersion + 1;
  EXPECT_EQ(locate_test_pg(0).error().code, ErrorCode::kUnsupportedVersion);
}

// Random updates with extreme weights take the pool between satisfiable and unsatisfiable.
TEST_P(PlacementTest, FillsEveryAvailableDomainAfterRandomUpdates) {
  std::mt19937_64 random(1);
  records = {};
  pool.pg_count = 16;
  pool.device_class = "ssd";
  Topology topology("ssd");
  DaemonList eligible_ids;
  for (int iteration = 0; iteration < 3000; ++iteration) {
    fb::DaemonT daemon = make_test_daemon(random() % 100);
    daemon.weight = random() >> 1 >> (iteration % 64);
    daemon.is_in = random() % 3 == 0;
    daemon.device_class = random() % 2 == 0 ? "ssd" : "hdd";
    const std::string key = make_key(daemon);
    const RecordSet previous_records = records;
    put_object(records, daemon);
    std::erase(eligible_ids, daemon.id);
    if (random() % 4 == 0) {
      records.delete_record(key);
    } else if (daemon.is_in && daemon.weight > 0 && daemon.device_class == "ssd") {
      eligible_ids.emplace_back(daemon.id);
    }
    pool.size = 1 + random() % 10;
    pool.failure_domain = static_cast<fb::FailureDomain>(random() % 2);

    const Topology previous_topology = topology;
    topology.update_daemon(find_decoded<fb::Daemon>(previous_records, key), find_decoded<fb::Daemon>(records, key));
    ASSERT_EQ(compute_table(previous_topology), compute_table(Topology(previous_records, "ssd")));
    ASSERT_EQ(compute_table(topology), compute_table());

    const uint32_t domain_size = pool.failure_domain == fb::FailureDomain::Rack ? kDaemonsPerRack : kDaemonsPerHost;
    const size_t domain_count = count_domains(eligible_ids, domain_size);
    ASSERT_EQ(topology.count_domains(pool.failure_domain), domain_count);
    const size_t expected_count = std::min<size_t>(pool.size, domain_count);
    for (DaemonList& daemons : compute_table(topology)) {
      ASSERT_EQ(daemons.size(), GetParam() ? pool.size : expected_count);
      std::erase(daemons, std::nullopt);
      ASSERT_EQ(daemons.size(), expected_count);
      ASSERT_EQ(count_domains(daemons, domain_size), expected_count);
      for (const auto id : daemons) ASSERT_TRUE(contains_daemon(eligible_ids, id));
    }
  }
}

TEST(PgTest, MatchesGoldenVectorsOfVersion1) {
  // The XXH64 of the empty string is 0xef46db3751d8e999.
  EXPECT_EQ(compute_pg("", 4096), 0x999U);
  EXPECT_EQ(compute_pg("", 0x999), 0x199U);
  EXPECT_EQ(compute_pg("", UINT32_MAX), 0x51d8e999U);
  EXPECT_EQ(compute_pg("", 0), 0U);
}

TEST(PgTest, EachNewPgSplitsOneParent) {
  for (uint32_t new_pg = 1; new_pg < 100; ++new_pg) {
    std::set<uint32_t> parents;
    for (int index = 0; index < 5000; ++index) {
      const uint32_t before = compute_pg(std::to_string(index), new_pg);
      const uint32_t after = compute_pg(std::to_string(index), new_pg + 1);
      ASSERT_TRUE(before < new_pg && (after == before || after == new_pg));
      if (after == new_pg) parents.insert(before);
    }
    EXPECT_EQ(parents.size(), 1U) << "pg " << new_pg;
  }
}

TEST(ScoreTest, ApproximatesLogarithmAndRespectsBound) {
  for (uint64_t uniform = 0; uniform < (1 << 26); uniform += 1024) {
    const uint64_t hash = uniform << 38;
    const double expected = -std::log1p(-std::ldexp(uniform, -26));
    ASSERT_NEAR(std::ldexp(compute_score(1, hash, 1), -58), expected, expected * 0.002);
    for (const uint64_t weight : {uint64_t{1}, uint64_t{6'820'000}, uint64_t{1} << 40}) {
      ASSERT_LE(compute_score_bound(1, make_item(hash, weight)), compute_score(1, hash, weight));
    }
  }
  EXPECT_LT(compute_score(1, UINT64_MAX, 1), uint64_t{1} << 63);
}

}  // namespace
}  // namespace clustermap::map
