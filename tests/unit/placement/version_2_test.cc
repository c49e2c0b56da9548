#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>
#include <set>

#include "map/block_draws.h"
#include "map/placement.h"
#include "map/placement_filter.h"
#include "unit/placement/map_builder.h"

namespace clustermap::map {
namespace {

using namespace test;
using Table = std::vector<DaemonList>;

constexpr uint32_t kDaemonCount = 360;
constexpr uint32_t kPgCount = 4096;

// 4 daemons in each host, 12 in each rack, and every third rack in one site.
fb::DaemonT make_site_daemon(DaemonId id) {
  fb::DaemonT daemon = make_daemon(id, 4, 3);
  daemon.site = "site" + std::to_string(id / 12 % 3);
  return daemon;
}

struct Rule {
  std::string name;
  uint32_t size;
  uint32_t erasure_k;
  fb::FailureDomain failure_domain;
  uint32_t copies_per_site = 0;
  std::vector<std::string> sites{};
  double max_movement_ratio = 1;  // To the minimum.
};

void PrintTo(const Rule& rule, std::ostream* stream) { *stream << rule.name; }

const Rule kRules[] = {
    {"Racks", 3, 0, fb::FailureDomain::Rack},
    {"OneCopyInEachSite", 3, 0, fb::FailureDomain::Site},
    {"TwoAndTwo", 4, 0, fb::FailureDomain::Rack, 2, {"site0", "site2"}},
    {"WithinOneSite", 3, 0, fb::FailureDomain::Host, 0, {"site1"}},
    {"ErasureByRack", 6, 4, fb::FailureDomain::Rack, 0, {}, 1.3},
    {"ErasureOverThreeSites", 9, 6, fb::FailureDomain::Rack, 3, {}, 2.1},
};

class Version2Test : public testing::TestWithParam<Rule> {
 protected:
  Version2Test() {
    update_daemons(0, kDaemonCount, [](fb::DaemonT&) {});
    pool.placement_version = 2;
    pool.failure_domain = GetParam().failure_domain;
    pool.copies_per_site = GetParam().copies_per_site;
    pool.sites = GetParam().sites;
  }

  void update_daemons(DaemonId first_id, DaemonId end_id, const std::function<void(fb::DaemonT&)>& update) {
    for (DaemonId id = first_id; id < end_id; ++id) {
      fb::DaemonT daemon = make_site_daemon(id);
      update(daemon);
      put_object(records, daemon);
    }
  }

  const fb::Pool& store_pool() {
    put_object(records, pool);
    return *find_decoded<fb::Pool>(records, make_key(pool));
  }

  Table compute_table(const Topology& topology) {
    const fb::Pool& stored_pool = store_pool();
    Table table(pool.pg_count);
    for (uint32_t pg = 0; pg < pool.pg_count; ++pg) table[pg] = locate_pg(records, topology, stored_pool, pg)->daemons;
    return table;
  }
  Table compute_table() { return compute_table(Topology(records, "")); }

  const fb::Daemon& get_daemon(DaemonId id) const { return *find_decoded<fb::Daemon>(records, make_daemon_key(id)); }
  // A daemon that every rule uses.
  DaemonId get_used_id() const { return pool.sites.size() == 1 ? 13 : 1; }

  // The rule of docs/placement.md, without the code under test.
  bool obeys_rule(const DaemonList& daemons) const {
    std::set<std::string> domains;
    std::map<std::string, uint32_t> site_counts;
    return std::ranges::all_of(daemons, [&](const std::optional<DaemonId>& id) {
      if (!id) return true;
      const fb::DaemonT daemon = unpack_record(get_daemon(*id));
      const std::array names{daemon.host, daemon.rack, daemon.site};
      const bool needs_site = pool.failure_domain == fb::FailureDomain::Site || pool.copies_per_site != 0;
      return daemon.is_in && daemon.weight > 0 &&
             domains.insert(names[static_cast<size_t>(pool.failure_domain)]).second &&
             (!needs_site || !daemon.site.empty()) &&
             (pool.copies_per_site == 0 || ++site_counts[daemon.site] <= pool.copies_per_site) &&
             (pool.sites.empty() || std::ranges::count(pool.sites, daemon.site) > 0);
    });
  }

  // Sorts every draw of every daemon, as the specification does.
  DaemonList select_exhaustively(const Topology& topology, uint32_t pg) const {
    const uint32_t shard_count = pool.erasure_k > 0 ? pool.size : 1;
    const uint64_t seed = compute_pg_seed(pool.id, pg);
    std::set<std::tuple<double, uint32_t, DaemonId>> draws;
    TopologyViews(topology).blocks.visit_blocks([&](const BlockTopologyView::Block& block) {
      const auto add_draw = [&](const Draw& draw) {
        if ((block.id_mask >> draw.offset & 1) == 0) return;
        const auto& daemon = block.get_daemon(draw.offset);
        draws.emplace(compute_draw_score(draw.time, daemon.weight), draw.shard, daemon.id);
      };
      DrawSequence sequence(seed, block.hash, shard_count);
      while (sequence.get_next_time() < DrawSequence::get_end_time(shard_count)) add_draw(sequence.take_draw());
      for (uint32_t index = 0; index < 64 * shard_count; ++index)
        add_draw(DrawSequence::compute_final_draw(seed, block.hash, shard_count, index % 64, index / 64));
    });
    DaemonList daemons(pool.erasure_k > 0 ? pool.size : 0);
    for (const auto& [score, shard, id] : draws) {
      if (pool.erasure_k > 0 ? daemons[shard].has_value() : daemons.size() == pool.size) continue;
      DaemonList extended = daemons;
      (pool.erasure_k > 0 ? extended[shard] : extended.emplace_back()) = id;
      if (obeys_rule(extended)) daemons = extended;
    }
    return daemons;
  }

  // Expects that only the PGs that gain or lose a daemon in [first_id, end_id) change, and that they move little else.
  void expect_minimal_movement(const Table& before, const Table& after, DaemonId first_id, DaemonId end_id) const {
    const auto is_changed = [&](std::optional<DaemonId> id) { return id >= first_id && id < end_id; };
    int minimum_count = 0;
    int move_count = 0;
    for (size_t pg = 0; pg < before.size(); ++pg) {
      const bool had_daemon = std::ranges::any_of(before[pg], is_changed);
      const bool has_daemon = std::ranges::any_of(after[pg], is_changed);
      ASSERT_TRUE(had_daemon || has_daemon || before[pg] == after[pg]) << "pg " << pg;
      minimum_count += had_daemon != has_daemon;
      for (size_t index = 0; index < pool.size; ++index) {
        move_count += pool.erasure_k > 0 ? before[pg][index] != after[pg][index]
                                         : std::ranges::count(before[pg], after[pg][index]) == 0;
      }
    }
    EXPECT_GT(minimum_count, 0);
    EXPECT_LE(move_count, minimum_count * GetParam().max_movement_ratio);
  }

  void update_random_daemons(std::mt19937& random, uint32_t id_count, uint32_t max_count) {
    const DaemonId first_id = random() % id_count;
    update_daemons(first_id, first_id + 1 + random() % max_count, [&](fb::DaemonT& daemon) {
      daemon.weight = daemon.weight * (random() % 4) / (random() % 8 == 0 ? 1000 : 1);
      daemon.is_in = random() % 4 != 0;
      daemon.up = random() % 4 != 0;
      if (first_id % 7 == 0 && daemon.id / 12 == 3) daemon.site.clear();
    });
  }

  RecordSet records;
  fb::PoolT pool = make_pool(1, kPgCount, GetParam().size, GetParam().erasure_k);
};

INSTANTIATE_TEST_SUITE_P(Rules, Version2Test, testing::ValuesIn(kRules), testing::PrintToStringParamName());

TEST_P(Version2Test, MatchesGoldenVectors) {
  const std::map<std::string, std::pair<std::vector<uint32_t>, uint64_t>> expected = {
      {"Racks", {{257, 38, 26}, 8946079403115683241U}},
      {"OneCopyInEachSite", {{257, 26, 124}, 10785062877152651081U}},
      {"TwoAndTwo", {{257, 38, 26, 209}, 14332136647813252045U}},
      {"WithinOneSite", {{124, 167, 343}, 1661356642954285076U}},
      {"ErasureByRack", {{1, 257, 116, 209, 38, 26}, 2669866185115186204U}},
      {"ErasureOverThreeSites", {{1, 277, 257, 125, 167, 209, 38, 343, 26}, 16746408531110338490U}},
  };
  update_daemons(0, kDaemonCount, [](fb::DaemonT& daemon) { daemon.weight *= 1 + daemon.id % 3; });
  const Table table = compute_table();
  std::vector<uint32_t> first_ids;
  std::ranges::transform(table[0], std::back_inserter(first_ids), encode_daemon_id);
  uint64_t digest = 0;
  for (const DaemonList& daemons : table) {
    for (const auto& id : daemons) digest = derive_hash(digest, encode_daemon_id(id));
  }
  EXPECT_EQ(std::pair(first_ids, digest), expected.at(GetParam().name));
}

TEST_P(Version2Test, EqualsAnExhaustiveSearchAfterRandomUpdates) {
  std::mt19937 random(1);
  pool.pg_count = 6;
  for (int round = 0; round < 40; ++round) {
    update_random_daemons(random, round % 4 == 0 ? 20'000 : kDaemonCount, 30);
    // The last rounds have too few failure domains.
    if (round >= 30) update_daemons(5 * (40 - round), 20'100, [](fb::DaemonT& daemon) { daemon.is_in = false; });
    const Topology topology(records, "");
    const Table table = compute_table(topology);
    for (uint32_t pg = 0; pg < pool.pg_count; ++pg)
      ASSERT_EQ(table[pg], select_exhaustively(topology, pg)) << "round " << round;
  }
}

TEST_P(Version2Test, ObeysTheRuleAndFollowsTheWeights) {
  pool.pg_count = 8 * kPgCount;
  update_daemons(0, kDaemonCount, [](fb::DaemonT& daemon) { daemon.weight *= 1 + daemon.id % 4; });
  std::map<DaemonId, double> counts;
  for (const DaemonList& daemons : compute_table()) {
    ASSERT_EQ(daemons.size(), pool.size);
    for (const auto& id : daemons) ++counts[id.value()];
  }
  pool.pg_count = kPgCount / 4;
  for (const DaemonList& daemons : compute_table()) ASSERT_TRUE(obeys_rule(daemons));
  ASSERT_EQ(counts.size(), pool.sites.empty() ? kDaemonCount : kDaemonCount / 3 * pool.sites.size());
  const double copies_per_weight = 8.0 * kPgCount * pool.size / (2.5 * static_cast<double>(counts.size()));
  double chi_square = 0;
  for (const auto& [id, count] : counts) {
    const double expected_count = copies_per_weight * (1 + id % 4);
    chi_square += std::pow(count - expected_count, 2) / expected_count;
  }
  EXPECT_LT(chi_square / static_cast<double>(counts.size()), 1.3);
}

TEST_P(Version2Test, AChangeMovesCloseToTheMinimum) {
  const DaemonId id = get_used_id();
  const Table initial = compute_table();
  update_daemons(id, id + 1, [](fb::DaemonT& daemon) { daemon.is_in = false; });
  expect_minimal_movement(initial, compute_table(), id, id + 1);
  update_daemons(id, id + 1, [](fb::DaemonT& daemon) { daemon.weight *= 3; });
  expect_minimal_movement(initial, compute_table(), id, id + 1);
  update_daemons(id, id + 1, [](fb::DaemonT&) {});
  const DaemonId first_id = kDaemonCount + id - 1;
  update_daemons(first_id, first_id + 4, [](fb::DaemonT&) {});
  expect_minimal_movement(initial, compute_table(), first_id, first_id + 4);
}

TEST_P(Version2Test, AChangeOfADaemonThatIsOutMovesNothing) {
  const DaemonId id = get_used_id();
  update_daemons(id, id + 1, [](fb::DaemonT& daemon) { daemon.is_in = false; });
  const Table initial = compute_table();
  records.delete_record(make_daemon_key(id));
  update_daemons(kDaemonCount, 2 * kDaemonCount, [](fb::DaemonT& daemon) {
    daemon.host = "host0";
    daemon.rack = "rack0";
    daemon.is_in = false;
  });
  EXPECT_EQ(compute_table(), initial);
}

TEST_P(Version2Test, AnOverrideCannotBreakTheRule) {
  pool.pg_count = 64;
  const Table initial = compute_table();
  std::mt19937 random(1);
  for (uint32_t pg = 0; pg < pool.pg_count; ++pg) {
    std::vector<DaemonId> ids;
    for (const auto& id : initial[(pg + 1) % pool.pg_count])
      ids.emplace_back(pg % 2 == 0 ? uint32_t{*id} : random() % 40);
    put_object(records, make_override(pool.id, pg, ids));
  }
  const Table table = compute_table();
  for (uint32_t pg = 0; pg < pool.pg_count; ++pg) {
    EXPECT_TRUE(obeys_rule(table[pg]));
    EXPECT_EQ(std::ranges::count_if(table[pg], [](const auto& id) { return id.has_value(); }), pool.size);
    if (pg % 2 == 0) EXPECT_EQ(table[pg], initial[pg + 1]);
  }
}

TEST_P(Version2Test, APinnedOverrideKeepsItsDaemonsThatAreIn) {
  pool.pg_count = 1;
  update_daemons(0, 1, [](fb::DaemonT& daemon) { daemon.is_in = false; });
  update_daemons(1, 2, [](fb::DaemonT& daemon) { daemon.device_class = "other"; });
  fb::OverrideT entry = make_override(pool.id, 0, {});
  while (entry.daemons.size() < pool.size) entry.daemons.push_back(entry.daemons.size());
  entry.is_pinned = true;
  put_object(records, entry);
  const DaemonList daemons = compute_table()[0];
  for (uint32_t index = 1; index < pool.size; ++index) EXPECT_EQ(daemons[index], index);
  EXPECT_GE(daemons[0], 12U);
}

// The PGs are those of Ceph's osdmaptool.
TEST(ObjectHashTest, RjenkinsAssignsObjectsAsCephDoes) {
  const std::tuple<std::string_view, uint32_t, uint32_t> cases[] = {
      {"rbd_data.1f2a3b4c5d6e.0000000000000abc", 32768, 0x33ca},
      {"a", 32768, 0x4818},
      {"elevenchars", 32768, 0x464c},
      {"twelve-chars", 32768, 0x1082},
      {"thirteen-char", 16384, 0x1841},
      {"größe", 8192, 0x870},
      {"exactly-twenty-four-char", 8192, 0xf28},
      {"rbd_header.1f2a", 8192, 0x126c},
  };
  for (const auto& [name, pg_count, pg] : cases)
    EXPECT_EQ(compute_pg(name, pg_count, fb::ObjectHash::Rjenkins), pg) << name;
}

TEST_P(Version2Test, APinnedPgAndItsChildrenStayWhereVersion1PlacesThem) {
  pool.placement_pg_count = kPgCount / 2;
  const Table converted = compute_table();
  fb::PoolT pinned_pool = std::exchange(pool, make_pool(1, kPgCount, pool.size, pool.erasure_k));
  pool.placement_pg_count = kPgCount / 2;
  const Table initial = compute_table();
  pinned_pool.pinned_pg_count = 1000;
  pinned_pool.pinned_failure_domain = pool.failure_domain;
  pool = pinned_pool;
  const Table table = compute_table();
  for (uint32_t pg = 0; pg < kPgCount; ++pg)
    ASSERT_EQ(table[pg], pg % (kPgCount / 2) < 1000 ? initial[pg] : converted[pg]);
}

TEST_P(Version2Test, FilterExcludesOnlyPgsThatDoNotChange) {
  std::mt19937 random(1);
  pool.pg_count = 1024;
  pool.pinned_pg_count = 100;
  size_t excluded_count = 0;
  for (int round = 0; round < 40; ++round) {
    const Topology previous(records, "");
    update_random_daemons(random, kDaemonCount + 12, 6);
    const Topology current(records, "");
    const PlacementFilter filter(previous, current);
    const fb::Pool& stored_pool = store_pool();
    for (uint32_t pg = 0; pg < pool.pg_count; ++pg) {
      if (filter.may_move_pg(stored_pool, pg)) continue;
      ++excluded_count;
      const Placement before = *locate_pg(records, previous, stored_pool, pg);
      const Placement after = *locate_pg(records, current, stored_pool, pg);
      ASSERT_EQ(std::tie(before.daemons, before.up), std::tie(after.daemons, after.up))
          << "round " << round << ", pg " << pg;
    }
  }
  EXPECT_GT(excluded_count, pool.erasure_k > 0 ? 0 : 20 * pool.pg_count);
}

TEST_P(Version2Test, UpdatesOfATopologyEqualARebuildAndSpareItsCopies) {
  std::mt19937 random(1);
  pool.pg_count = 64;
  Topology topology(records, "");
  for (int round = 0; round < 30; ++round) {
    const RecordSet previous = records;
    const Topology copy = topology;
    const Table previous_table = compute_table(copy);
    update_random_daemons(random, round % 2 == 0 ? 9000 : kDaemonCount, 100);
    for (DaemonId id = 9100; id-- > 0;) {
      const std::string key = make_daemon_key(id);
      if (previous.find_record(key) != records.find_record(key))
        topology.update_daemon(find_decoded<fb::Daemon>(previous, key), find_decoded<fb::Daemon>(records, key));
    }
    ASSERT_EQ(compute_table(topology), compute_table());
    ASSERT_EQ(compute_table(copy), previous_table);
  }
}

}  // namespace
}  // namespace clustermap::map
