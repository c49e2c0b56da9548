#include <gtest/gtest.h>

#include <random>

#include "controller/past_placements.h"
#include "controller/pg_analysis.h"
#include "unit/guards/storage_model.h"

namespace clustermap::module_support {
namespace {

void apply_random_change(TestMap& map, std::mt19937& engine) {
  const DaemonId id = engine() % 24;
  const uint32_t pg = engine() % 64;
  const uint32_t sequence = map::find_acting_set(map.records, 1, pg).sequence;
  const uint32_t pg_count = map::find_decoded<fb::Pool>(map.records, map::make_pool_key(1))->pg_count();
  const std::vector<json> commands = {
      make_daemon_command("mark_down", id),
      make_daemon_command("mark_out", id),
      make_daemon_command("mark_in", id),
      make_daemon_command("mark_in", id),
      {{"type", "daemon.reweight"}, {"id", id}, {"weight", engine() % 9}},
      {{"type", "daemon.update"}, {"id", id}, {"device_class", engine() % 2 == 0 ? "hdd" : "ssd"}},
      {{"type", "override.set"}, {"pool", "volumes"}, {"pg", pg}, {"daemons", {id, (id + 4) % 24, (id + 8) % 24}}},
      {{"type", "override.remove"}, {"pool", "volumes"}, {"pg", pg}},
      {{"type", "pool.update"}, {"name", "volumes"}, {"min_size", 1 + engine() % 3}},
      {{"type", "pool.update"}, {"name", "volumes"}, {"pg_count", pg_count + engine() % 3}},
      {{"type", "pool.update"}, {"name", "archive"}, {"device_class", engine() % 2 == 0 ? "hdd" : ""}},
  };
  const size_t index = engine() % (commands.size() + 3);
  if (index < commands.size()) {
    json command = commands[index];
    command["force"] = true;
    map.apply_command(command);
  } else if (index == commands.size()) {
    const std::string changes = std::to_string(pg) + "/" + std::to_string(sequence) + "=" + std::to_string(id);
    map.apply_command({{"type", "pg.set_acting"}, {"pool_id", 1}, {"changes", changes}}, kPeeringPrincipal);
  } else {
    map.apply_command(make_daemon_boot(id, get_boot_epoch(map.records, id)), kControllerPrincipal);
  }
  ++map.epoch;
}

void expect_equal_analyses(const controller::PgAnalysis& actual, const controller::PgAnalysis& expected) {
  EXPECT_EQ(actual.oldest_needed_epoch, expected.oldest_needed_epoch);
  for (const auto& [id, pool] : expected.pools) {
    EXPECT_EQ(actual.pools.at(id).usage.SerializeAsString(), pool.usage.SerializeAsString());
    EXPECT_EQ(actual.pools.at(id).clean_epoch, pool.clean_epoch);
  }
}

TEST(AnalysisTest, IncrementalAnalysisEqualsANewOne) {
  TestMap map = make_small_map();
  map.apply_valid_command({{"type", "feature.require"}, {"feature", "acting_sets"}});
  std::mt19937 engine(1);
  StorageModel storage;
  controller::StatusTable table;
  controller::PgAnalyzer analyzer;
  for (int round = 0; round < 1000 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    for (uint32_t count = engine() % 3; count > 0; --count) apply_random_change(map, engine);
    storage.drop_down_copies(map.records);
    if (engine() % 2 == 0) storage.recover_pgs(map.records);
    const std::chrono::seconds now(round);
    for (const auto& report : storage.make_reports(map.records, map.epoch)) {
      if (engine() % 5 == 0) table.add_notice(map.records, report, now);
    }
    table.remove_expired_reports(now);
    controller::PgAnalyzer new_analyzer;
    for (controller::PgAnalyzer* target : {&analyzer, &new_analyzer}) target->set_inputs(map.records, table);
    expect_equal_analyses(analyzer.compute_analysis(), new_analyzer.compute_analysis());
    ASSERT_TRUE(analyzer.try_update_pgs());
    StorageModel::visit_pgs(map.records, [&](const fb::Pool& pool, const map::Placement& expected) {
      const map::Placement actual = analyzer.get_placements().get_pool(pool.id()).get_placement(expected.pg);
      EXPECT_EQ(std::tie(actual.daemons, actual.up, actual.primary, actual.temporary_acting),
                std::tie(expected.daemons, expected.up, expected.primary, expected.temporary_acting));
    });
  }
}

TEST(AnalysisTest, PastPlacementsAreThoseOfEveryVersion) {
  using Mapping = std::tuple<PoolId, uint32_t, map::DaemonList, map::DaemonList>;
  TestMap map = make_small_map();
  map.apply_valid_command({{"type", "feature.require"}, {"feature", "acting_sets"}});
  std::mt19937 engine(2);
  controller::PlacementHistory history;
  std::vector<std::set<Mapping>> mappings;  // By epoch.
  RecordSet previous;
  for (EpochNumber epoch = 0; epoch < 300 && !HasFailure(); ++epoch) {
    apply_random_change(map, engine);
    history.add_epoch(map.records, epoch, list_placement_changes(previous, map.records), {});
    previous = map.records;
    mappings.emplace_back();
    StorageModel::visit_pgs(map.records, [&](const fb::Pool& pool, const map::Placement& placement) {
      // The PGs from 64 on did not always exist.
      if (placement.pg < 64)
        mappings.back().emplace(pool.id(), placement.pg, placement.daemons, placement.get_acting());
    });
    const EpochNumber first_epoch = epoch - std::min<uint64_t>(epoch, engine() % 8);
    std::set<Mapping> expected;
    for (size_t index = first_epoch; index <= epoch; ++index)
      expected.insert(mappings[index].begin(), mappings[index].end());
    std::set<Mapping> actual = mappings.back();
    std::map<PoolId, std::vector<controller::PgSinceEpoch>> pgs;
    for (const Mapping& mapping : actual) pgs[std::get<0>(mapping)].push_back({std::get<1>(mapping), first_epoch});
    controller::visit_past_placements(history.copy_versions(), pgs, [&](PoolId id, const map::Placement& placement) {
      actual.emplace(id, placement.pg, placement.daemons, placement.get_acting());
    });
    EXPECT_TRUE(actual == expected) << "epochs " << first_epoch << " to " << epoch;
  }
}

TEST(AnalysisTest, PlacesOnlyThePgsThatAChangeCanAffect) {
  constexpr uint64_t kPgCount = 131'072;
  TestMap map = make_reference_map(1);
  controller::PlacementTable table;
  const auto count_placements = [&] {
    const uint64_t previous_count = table.get_computed_count();
    table.update_placements(map.records);
    return table.get_computed_count() - previous_count;
  };
  EXPECT_EQ(count_placements(), kPgCount);
  EXPECT_EQ(count_placements(), 0);
  map.apply_valid_command(make_daemon_command("mark_down", 7));
  EXPECT_LT(count_placements(), 20);  // Only the PGs whose overrides name it.
  map.apply_valid_command(make_daemon_command("mark_out", 7));
  EXPECT_LT(count_placements(), kPgCount / 20);
  map.apply_valid_command({{"type", "override.remove"}, {"pool", "pool-0"}, {"pg", 0}});
  EXPECT_EQ(count_placements(), 1);
}

}  // namespace
}  // namespace clustermap::module_support
