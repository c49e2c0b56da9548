#include <gmock/gmock.h>

#include <random>

#include "client/index/map_state.h"
#include "client/past/past_intervals.h"
#include "map/placement.h"
#include "unit/client/epoch_builder.h"
#include "unit/client/error_code.h"

namespace clustermap::client {
namespace {

using map::DaemonList;

// Commits changes of daemons, pools, acting sets and confirmations, and keeps the newest map.
class PgHistoryTest : public testing::Test {
 protected:
  void put_daemon(const fb::DaemonT& daemon) { builder.put_object(daemons[daemon.id] = daemon); }
  void put_pool(const fb::PoolT& pool) { builder.put_object(pools[pool.id] = pool); }

  void put_acting_set(PoolId pool_id, uint32_t pg, DaemonList acting) {
    const RecordSet& records = map.get_state().contents.records;
    const std::string key = map::make_acting_group_key(pool_id, pg);
    const map::ActingSet change{pg, map::find_acting_set(records, pool_id, pg).sequence, std::move(acting)};
    const auto group =
        map::apply_acting_changes(map::find_decoded<fb::ActingGroup>(records, key), pool_id, {&change, 1});
    if (group) builder.write_record(key, map::encode_record(*group));
  }

  void confirm_alive(DaemonId id, Epoch epoch) {
    alive_group.epochs.resize(map::kAliveGroupSize);
    alive_group.epochs.at(id) = epoch;
    builder.write_record(map::make_alive_group_key(id), map::encode_record(alive_group));
  }

  const ClusterMap& seal_epoch() { return maps.emplace_back(map = advance_map(map, builder.seal_delta())); }

  std::vector<PgInterval> list_intervals(PgId id, Epoch first_epoch) const {
    PastIntervals intervals({id}, first_epoch, map.get_epoch());
    for (Epoch epoch = first_epoch; epoch <= map.get_epoch(); ++epoch) intervals.add_map(maps.at(epoch - 1));
    return intervals.list_intervals().at(0);
  }

  // Epoch 1: daemons 0 to 2 in three racks, and one PG whose daemons are in that order.
  void create_small_cluster() {
    for (DaemonId id = 0; id < 4; ++id) {
      fb::DaemonT daemon = test::make_daemon(id, 1, 1);
      daemon.up_from_epoch = 1;
      put_daemon(daemon);
    }
    fb::PoolT pool = test::make_pool(1, 1, 3);
    pool.min_size = 2;
    pool.placement_pg_count = 1;
    put_pool(pool);
    builder.put_object(test::make_override(1, 0, {0, 1, 2}));
    seal_epoch();
  }

  void set_up(DaemonId id, bool is_up) {
    daemons[id].up = is_up;
    if (is_up) daemons[id].up_from_epoch = map.get_epoch() + 1;
    put_daemon(daemons[id]);
  }

  test::EpochBuilder builder;
  std::map<DaemonId, fb::DaemonT> daemons;
  std::map<PoolId, fb::PoolT> pools;
  fb::AliveGroupT alive_group;
  ClusterMap map;
  std::deque<ClusterMap> maps;
};

auto match_interval(Epoch first_epoch, Epoch last_epoch, uint32_t pg, const DaemonList& acting, bool may_have_served) {
  return testing::FieldsAre(
      first_epoch, last_epoch,
      testing::AllOf(testing::Field(&PgMapping::pg, pg), testing::Field(&PgMapping::acting, acting)), 2,
      may_have_served);
}

TEST_F(PgHistoryTest, IntervalServesOnlyWithMinSizeAndAConfirmationWithinIt) {
  create_small_cluster();
  confirm_alive(0, 1);
  seal_epoch();
  set_up(0, false);
  seal_epoch();  // 3: daemon 1 is the primary, but has stopped too.
  set_up(1, false);
  confirm_alive(1, 3);  // Too late for that interval.
  confirm_alive(2, 4);
  seal_epoch();
  set_up(0, true);
  seal_epoch();
  confirm_alive(0, 5);
  seal_epoch();
  set_up(2, true);  // 7: another process boots without a mark-down.
  seal_epoch();
  const auto none = std::nullopt;
  EXPECT_THAT(
      list_intervals({1, 0}, 1),
      testing::ElementsAre(match_interval(1, 2, 0, {0, 1, 2}, true), match_interval(3, 3, 0, {none, 1, 2}, false),
                           match_interval(4, 4, 0, {none, none, 2}, false), match_interval(5, 6, 0, {0, none, 2}, true),
                           match_interval(7, 7, 0, {0, none, 2}, false)));
  // The confirmation of epoch 1 covers an interval whose start is outside the range.
  EXPECT_THAT(list_intervals({1, 0}, 2).at(0), match_interval(2, 2, 0, {0, 1, 2}, true));
}

TEST_F(PgHistoryTest, TimeBeforeAnImportMayHaveServedUntilADiskBootsOrIsLost) {
  for (DaemonId id = 0; id < 4; ++id) {
    fb::DaemonT daemon = test::make_daemon(id, 1, 1);
    daemon.up = false;
    daemon.up_from_epoch = 0;
    put_daemon(daemon);
  }
  fb::PoolT pool = test::make_pool(1, 2, 3);
  pool.min_size = 2;
  pool.placement_version = 2;
  put_pool(pool);
  for (uint32_t pg = 0; pg < 2; ++pg) {
    fb::OverrideT pin = test::make_override(1, pg, {0, 1, 2 + pg});
    pin.is_pinned = true;
    builder.put_object(pin);
  }
  seal_epoch();
  set_up(2, true);
  seal_epoch();
  daemons[3].lost_epoch = 3;
  put_daemon(daemons[3]);
  seal_epoch();
  const auto none = std::nullopt;
  EXPECT_THAT(list_intervals({1, 0}, 1), testing::ElementsAre(match_interval(1, 1, 0, {0, 1, 2}, true),
                                                              match_interval(2, 3, 0, {none, none, 2}, false)));
  EXPECT_THAT(list_intervals({1, 1}, 1), testing::ElementsAre(match_interval(1, 2, 1, {0, 1, 3}, true),
                                                              match_interval(3, 3, 1, {none, none, none}, false)));
}

TEST_F(PgHistoryTest, IntervalsFollowAncestorsAndActingSets) {
  create_small_cluster();
  for (const uint32_t pg_count : {2, 3, 4}) {
    pools[1].pg_count = pg_count;
    put_pool(pools[1]);
    seal_epoch();
  }
  put_acting_set(1, 3, {3, 1});
  seal_epoch();
  confirm_alive(3, 5);
  seal_epoch();
  // PG 2 splits from PG 0 in epoch 3, which leaves PG 1 as it is.
  EXPECT_THAT(list_intervals({1, 3}, 1),
              testing::ElementsAre(match_interval(1, 1, 0, {0, 1, 2}, false), match_interval(2, 3, 1, {0, 1, 2}, false),
                                   match_interval(4, 4, 3, {0, 1, 2}, false), match_interval(5, 6, 3, {3, 1}, true)));
  EXPECT_THAT(list_intervals({1, 0}, 1), testing::SizeIs(3));
  EXPECT_EQ(test::catch_error_code([&] { list_intervals({1, 4}, 1); }), "invalid_argument");
  EXPECT_EQ(test::catch_error_code([&] { list_intervals({2, 0}, 1); }), "not_found");
  EXPECT_EQ(test::catch_error_code([&] { list_intervals({1, 0}, 0); }), "invalid_argument");
}

TEST_F(PgHistoryTest, DaemonPgsAreKeptIfAPoolCannotBePlaced) {
  create_small_cluster();
  DaemonPgs pgs(0);
  pgs.update_map(map);
  pools[1].placement_version = map::kLatestPlacementVersion + 1;
  put_pool(pools[1]);
  seal_epoch();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(test::catch_error_code([&] { pgs.update_map(map); }), "unsupported_version");
  }
  EXPECT_THAT(pgs.list_pgs(), testing::ElementsAre(PgId{1, 0}));
}

TEST_F(PgHistoryTest, DaemonPgsReportAnIntervalThatEndedWithinAGap) {
  create_small_cluster();
  DaemonPgs pgs(0);
  pgs.update_map(map);
  for (const bool is_up : {false, true}) {
    daemons[0].up = is_up;
    put_daemon(daemons[0]);
    seal_epoch();
  }
  EXPECT_THAT(pgs.update_map(map).changed, testing::ElementsAre(PgId{1, 0}));
  EXPECT_THAT(pgs.update_map(map).changed, testing::IsEmpty());
}

class RandomPgHistoryTest : public PgHistoryTest, public testing::WithParamInterface<uint32_t> {
 protected:
  uint32_t draw_number(size_t count) { return random() % count; }
  // Half of the changes concern the hosts of the observed daemons.
  DaemonId draw_daemon() { return draw_number(draw_number(2) == 0 ? 2 * daemons_per_host : daemon_count); }

  fb::DaemonT make_daemon(DaemonId id) {
    fb::DaemonT daemon = test::make_daemon(id, daemons_per_host, 4);
    daemon.device_class = id % 3 == 2 ? "hdd" : "ssd";
    daemon.site = "site" + std::to_string(id / daemons_per_host / 4 % 3);
    return daemon;
  }

  void create_pool() {
    const bool is_erasure = draw_number(3) == 0;
    fb::PoolT pool = test::make_pool(++last_pool_id, 100 + draw_number(100), 3 + draw_number(2), is_erasure ? 2 : 0);
    pool.failure_domain = draw_number(2) == 0 ? fb::FailureDomain::Host : fb::FailureDomain::Rack;
    pool.device_class = draw_number(2) == 0 ? "" : "ssd";
    if (has_version_2_pools) convert_pool(pool);
    put_pool(pool);
  }

  void convert_pool(fb::PoolT& pool) {
    pool.placement_version = 2;
    pool.pinned_pg_count = draw_number(2) * 60;
    pool.pinned_failure_domain = pool.failure_domain;
    pool.copies_per_site = draw_number(3);
    if (draw_number(3) == 0) pool.sites = {"site0", "site1"};
  }

  void change_daemon() {
    const DaemonId id = draw_daemon();
    fb::DaemonT daemon = daemons.contains(id) ? daemons[id] : make_daemon(id);
    switch (draw_number(12)) {
      case 0:
        daemons.erase(id);
        return builder.write_record(map::make_daemon_key(id), std::nullopt);
      case 1:
        daemon.is_in = draw_number(3) > 0;
        break;
      case 2:
        daemon.weight = draw_number(4) * test::kUnitWeight;
        break;
      case 3:
        daemon.up = !daemon.up;
        break;
      case 4:
        ++daemon.up_from_epoch;
        break;
      case 5:
        daemon.device_class = daemon.device_class == "ssd" ? "hdd" : "ssd";
        break;
      case 6:
        for (auto& [other_id, other] : daemons) {
          if (other.host != daemon.host) continue;
          other.rack = "rack" + std::to_string(map.get_epoch() % 7);
          other.site = "site" + std::to_string(map.get_epoch() % 7 % 3);
          builder.put_object(other);
        }
        return;
      default:
        daemon.weight = daemon.weight * (85 + draw_number(31)) / 100;
    }
    put_daemon(daemon);
  }

  void change_pool() {
    fb::PoolT pool = std::next(pools.begin(), draw_number(pools.size()))->second;
    const uint32_t pg = draw_number(pool.pg_count);
    switch (draw_number(12)) {
      case 0:
        if (pool.placement_pg_count == 0) pool.placement_pg_count = pool.pg_count;
        pool.pg_count = std::min(pool.pg_count + draw_number(250), 600U);
        return put_pool(pool);
      case 1:
        pool.pinned_pg_count /= 2;
        if (pool.placement_pg_count > 0)
          pool.placement_pg_count = std::min(pool.placement_pg_count + 20, pool.pg_count);
        return put_pool(pool);
      case 2:
        pool.min_size = 1 + draw_number(3);
        if (pool.erasure_k == 0) pool.size = 2 + draw_number(3);
        pool.device_class = draw_number(2) == 0 ? "" : "ssd";
        return put_pool(pool);
      case 3:
        if (draw_number(4) > 0) return;
        builder.write_record(map::make_pool_key(pool.id), std::nullopt);
        pools.erase(pool.id);
        return create_pool();
      case 4:
      case 5:
        return builder.write_record(map::make_override_key(pool.id, pg % 8), std::nullopt);
      case 6:
      case 7:
        return put_acting_set(pool.id, pg % 16, draw_number(3) == 0 ? DaemonList{} : DaemonList{draw_daemon()});
      default:
        return builder.put_object(test::make_override(pool.id, draw_number(2) == 0 ? pg : pg % 8, {draw_daemon()}));
    }
  }

  std::map<PgId, IntervalState> place_all_pgs() const {
    std::map<PgId, IntervalState> states;
    for (const PoolInfo& pool : map.list_pools()) {
      for (uint32_t pg = 0; pg < pool.pg_count; ++pg) {
        states[{pool.id, pg}] = make_interval_state(map, map.get_pg_mapping(pool.id, pg));
      }
    }
    return states;
  }

  std::mt19937 random{GetParam()};
  const bool has_version_2_pools = GetParam() >= 6;
  const uint32_t daemons_per_host = 1 + GetParam() % 3 * 2;
  // Version 2 excludes PGs only among hundreds of daemons.
  const uint32_t daemon_count = daemons_per_host * (GetParam() % 2 == 0 ? 48 : 12) * (has_version_2_pools ? 5 : 1);
  PoolId last_pool_id = 0;
};

// Returns `map` as an attached subscriber holds it: its delta has only keys.
ClusterMap remove_delta_values(const ClusterMap& map) {
  pb::EpochDelta delta = map.get_state().delta->to_message();
  for (auto& write : *delta.mutable_writes()) write.clear_value();
  return make_map(map.get_state().contents, Delta(delta));
}

std::vector<PgId> select_pgs(const std::map<PgId, IntervalState>& states, DaemonId id) {
  std::vector<PgId> pgs;
  for (const auto& [pg, state] : states) {
    if (std::ranges::count(state.mapping.daemons, id) + std::ranges::count(state.mapping.acting, id) > 0) {
      pgs.push_back(pg);
    }
  }
  return pgs;
}

TEST_P(RandomPgHistoryTest, DaemonPgsEqualTheFullComputation) {
  for (DaemonId id = 0; id < daemon_count; ++id) put_daemon(make_daemon(id));
  for (int count = 0; count < 3; ++count) create_pool();
  std::array trackers{DaemonPgs(0), DaemonPgs(1), DaemonPgs(2), DaemonPgs(3), DaemonPgs(4), DaemonPgs(5)};
  std::map<PgId, IntervalState> previous_states;
  size_t change_count = 0;
  for (int step = 0; step < 300; ++step) {
    const Epoch previous_epoch = map.get_epoch();
    // Some epochs are skipped.
    do {
      for (uint32_t count = draw_number(3); count > 0; --count) draw_number(3) == 0 ? change_pool() : change_daemon();
      builder.write_record("a/other", std::to_string(step));
      seal_epoch();
    } while (draw_number(8) == 0);
    std::map<PgId, IntervalState> states = place_all_pgs();
    for (DaemonId id = 0; id < trackers.size(); ++id) {
      const std::vector<PgId> previous_pgs = select_pgs(previous_states, id);
      const std::vector<PgId> pgs = select_pgs(states, id);
      PgChanges expected;
      std::ranges::set_difference(pgs, previous_pgs, std::back_inserter(expected.added));
      std::ranges::set_difference(previous_pgs, pgs, std::back_inserter(expected.removed));
      std::ranges::set_intersection(previous_pgs, pgs, std::back_inserter(expected.changed));
      std::erase_if(expected.changed, [&](PgId pg) {
        return map.get_epoch() == previous_epoch + 1 && states.at(pg).is_same_interval(previous_states.at(pg));
      });
      const ClusterMap tracked_map = id % 2 == 0 ? map : remove_delta_values(map);
      ASSERT_THAT(trackers[id].update_map(tracked_map),
                  testing::FieldsAre(expected.added, expected.removed, expected.changed))
          << "daemon " << id << ", epoch " << map.get_epoch();
      ASSERT_EQ(trackers[id].list_pgs(), pgs);
      change_count += std::min({expected.added.size(), expected.removed.size(), expected.changed.size()});
    }
    previous_states = std::move(states);
  }
  EXPECT_GT(change_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPgHistoryTest, testing::Range(0U, 12U));

TEST(QuarantinedIntervalsTest, ContinueThroughAWithheldEpochUnlessADaemonHasConfirmedIt) {
  for (const bool is_confirmed : {false, true}) {
    test::EpochBuilder builder;
    builder.put_object(test::make_daemon(0));
    builder.put_object(test::make_pool(1, 1, 1));
    client::PastIntervals intervals({{1, 0}}, 1, 4);
    const auto add_epoch = [&](const std::vector<std::string>& quarantined_keys) {
      intervals.add_map(client::advance_map({}, builder.seal_delta()), quarantined_keys);
    };
    add_epoch({});
    builder.put_object(test::make_daemon(1));
    add_epoch({map::make_daemon_key(1)});
    const fb::AliveGroupT group{.epochs = {is_confirmed ? 2U : 1U}};
    builder.write_record(map::make_alive_group_key(0), map::encode_record(group));
    add_epoch({map::make_daemon_key(1)});
    builder.write_record(map::make_daemon_key(1), std::nullopt);
    add_epoch({});
    if (is_confirmed) {
      EXPECT_THROW(intervals.list_intervals(), ClientError);
    } else {
      EXPECT_EQ(intervals.list_intervals().at(0).size(), 1);
    }
  }
}

}  // namespace
}  // namespace clustermap::client
