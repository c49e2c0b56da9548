#include "controller/weight_ranges.h"

#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "controller/score_cutoff.h"
#include "unit/placement/map_builder.h"

namespace clustermap::controller {
namespace {

constexpr uint32_t kPgCount = 128;

// Each daemon has a range of weights, some of which include 0. A third of the PGs have an override, which may break
// the rule.
class RangedMap {
 public:
  RangedMap(uint32_t seed, DaemonId daemon_count) : random_(seed) {
    for (DaemonId id = 0; id < daemon_count; ++id) {
      fb::DaemonT& daemon = daemons_.emplace_back(test::make_daemon(id, daemon_count / 12, 2));
      daemon.site = "site" + std::to_string(id * 3 / daemon_count);
      daemon.device_class = id % 4 == 0 ? "hdd" : "ssd";
      const uint64_t min_weight = random_() % 5 == 0 ? 0 : 500'000 + random_() % 500'000;
      const std::string value = map::encode_record(daemon);
      ranges_.set_daemon(id, {map::hash_domains(*map::decode_record<fb::Daemon>(value)), daemon.device_class,
                              min_weight, test::kUnitWeight + random_() % 500'000});
    }
    fb::PoolT pool = test::make_pool(1, kPgCount, 3 + seed % 2);
    pool.placement_version = 2;
    pool.failure_domain = static_cast<fb::FailureDomain>(seed % 3);
    pool.copies_per_site = seed % 5 < 2 && pool.failure_domain != fb::FailureDomain::Site ? 2 : 0;
    pool.device_class = seed % 7 < 2 ? "ssd" : "";
    pool_value_ = map::encode_record(pool);
    for (uint32_t pg = 0; pg < kPgCount; pg += 3) {
      fb::OverrideT entry = test::make_override(1, pg, std::vector<DaemonId>(pool.size));
      std::ranges::sample(std::views::iota(0U, daemon_count), entry.daemons.begin(), pool.size, random_);
      entry.is_pinned = pg % 2 == 0;
      test::put_object(records_, entry);
    }
  }

  std::set<DaemonId> list_candidates(uint32_t pg) {
    const auto ids =
        ranges_
            .list_candidates(get_pool(), compute_seed(get_pool(), pg), *map::find_pg_override(records_, get_pool(), pg))
            .ids;
    return {ids.begin(), ids.end()};
  }

  // `get_share` returns where in its range a daemon's weight is, from 0 to 1. Returns the daemons of each PG.
  std::vector<map::DaemonList> place_pgs(const std::function<double(DaemonId)>& get_share) {
    for (fb::DaemonT& daemon : daemons_) {
      const WeightRanges::Daemon& range = ranges_.get_daemon(daemon.id);
      daemon.weight =
          range.min_weight +
          static_cast<uint64_t>(get_share(daemon.id) * static_cast<double>(range.max_weight - range.min_weight));
      test::put_object(records_, daemon);
    }
    const map::Topology topology(records_, map::to_view(get_pool().device_class()));
    std::vector<map::DaemonList> placements;
    placements.reserve(kPgCount);
    for (uint32_t pg = 0; pg < kPgCount; ++pg)
      placements.push_back(map::locate_pg(records_, topology, get_pool(), pg)->daemons);
    return placements;
  }

  double draw_share() { return std::clamp(static_cast<double>(random_() % 9) / 4 - 0.5, 0.0, 1.0); }

 private:
  const fb::Pool& get_pool() const { return *map::decode_record<fb::Pool>(pool_value_); }

  std::mt19937 random_;
  std::vector<fb::DaemonT> daemons_;
  std::string pool_value_;
  RecordSet records_;
  WeightRanges ranges_;
};

TEST(WeightRangesTest, EveryCombinationOfWeightsSelectsOnlyCandidates) {
  for (uint32_t seed = 0; seed < 30; ++seed) {
    RangedMap map(seed, seed < 15 ? 24 : 480);
    std::vector<std::set<DaemonId>> candidates;
    candidates.reserve(kPgCount);
    for (uint32_t pg = 0; pg < kPgCount; ++pg) candidates.push_back(map.list_candidates(pg));
    for (int round = 0; round < 20; ++round) {
      const auto placements = map.place_pgs([&](DaemonId) { return map.draw_share(); });
      for (uint32_t pg = 0; pg < kPgCount; ++pg) {
        for (const auto id : placements[pg])
          ASSERT_TRUE(candidates[pg].contains(*id)) << seed << " " << pg << " " << *id;
      }
    }
  }
}

TEST(WeightRangesTest, EveryCandidateIsSelectedAtItsHighestWeight) {
  constexpr DaemonId kDaemonCount = 48;
  for (uint32_t seed = 0; seed < 10; ++seed) {
    RangedMap map(seed, kDaemonCount);
    std::vector<std::set<DaemonId>> selected_ids(kPgCount);
    for (DaemonId id = 0; id < kDaemonCount; ++id) {
      const auto placements = map.place_pgs([id](DaemonId other_id) { return other_id == id ? 1 : 0; });
      for (uint32_t pg = 0; pg < kPgCount; ++pg) {
        if (std::ranges::count(placements[pg], std::optional(id)) > 0) selected_ids[pg].insert(id);
      }
    }
    for (uint32_t pg = 0; pg < kPgCount; ++pg)
      ASSERT_EQ(map.list_candidates(pg), selected_ids[pg]) << seed << " " << pg;
  }
}

}  // namespace
}  // namespace clustermap::controller
