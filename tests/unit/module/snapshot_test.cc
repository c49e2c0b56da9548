#include <random>
#include <set>

#include "map/snapshots.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

json make_allocation(const char* pool = "volumes") { return {{"type", "snapshot.allocate"}, {"pool", pool}}; }

json make_removal(uint64_t first_id, uint64_t last_id) {
  return {{"type", "snapshot.remove"}, {"pool", "volumes"}, {"id", first_id}, {"last_id", last_id}};
}

json make_purge(uint64_t through_version) {
  return {{"type", "snapshot.purge"}, {"pool", "volumes"}, {"through_version", through_version}};
}

class SnapshotTest : public ModuleTest {
 protected:
  json allocate_ids(const json& body) { return json::parse(map.apply_command(body).response()).at("snapshot_ids"); }
  void skip_ids_below(uint64_t min_id) {
    json allocation = make_allocation();
    allocation["min_id"] = min_id;
    ASSERT_EQ(allocate_ids(allocation), json({min_id}));
  }
  json get_counter() { return map.run_query("/v1/snapshot-counters?pool=volumes")["items"].at(0); }
};

TEST_F(SnapshotTest, EachPoolCountsItsIdsAndARejectedBatchUsesNone) {
  EXPECT_EQ(allocate_ids(make_allocation()), json({1}));
  EXPECT_EQ(apply_json(make_batch({make_allocation(), make_allocation("absent")})), "not_found pool");
  EXPECT_EQ(allocate_ids(make_batch({make_allocation(), make_allocation("archive"), make_allocation()})),
            json({2, 1, 3}));
  skip_ids_below(100);
  json allocation = make_allocation();
  allocation["min_id"] = 50;
  EXPECT_EQ(allocate_ids(allocation), json({101}));
  allocation["if_version"] = 0;
  EXPECT_EQ(apply_json(allocation), "version_mismatch if_version");
}

TEST_F(SnapshotTest, NoIdExceedsBothTheCommandIndexAndTheClock) {
  map.command_index = map.timestamp_ms * 2000;
  map.records.put_record(map::kInitialSnapshotCounterKey,
                         map::encode_record(fb::SnapshotCounterT{.last_id = map.command_index}));
  EXPECT_EQ(apply_json(make_batch(json(100, make_allocation()))), "limit_exceeded pool");
  EXPECT_EQ(apply_json(make_allocation()), "applied");
}

TEST_F(SnapshotTest, RemovalsFormMaximalRanges) {
  constexpr uint64_t kLastId = 300;
  skip_ids_below(kLastId);
  EXPECT_EQ(apply_json(make_removal(1, kLastId + 1)), "not_found last_id");
  EXPECT_EQ(apply_json(make_removal(2, 1)), "invalid_argument last_id");
  EXPECT_EQ(apply_json(make_removal(0, 1)), "invalid_argument id");
  std::mt19937 random(1);
  std::set<uint64_t> removed_ids;
  for (int step = 0; step < 150; ++step) {
    const uint64_t first_id = 1 + random() % kLastId;
    const uint64_t last_id = std::min(kLastId, first_id + random() % (step % 10 == 0 ? 20 : 2));
    const size_t previous_count = removed_ids.size();
    for (uint64_t id = first_id; id <= last_id; ++id) removed_ids.insert(id);
    const auto result = map.apply_command(make_removal(first_id, last_id));
    ASSERT_EQ(describe_result(result), "applied");
    ASSERT_EQ(result.writes().empty(), removed_ids.size() == previous_count);
    json first_ids = json::array();
    json last_ids = json::array();
    for (const uint64_t id : removed_ids) {
      if (!removed_ids.contains(id - 1)) first_ids.push_back(id);
      if (!removed_ids.contains(id + 1)) last_ids.push_back(id);
    }
    ASSERT_EQ(list_field("/v1/removed-snapshots?pool=volumes", "first_id"), first_ids);
    ASSERT_EQ(list_field("/v1/removed-snapshots", "last_id"), last_ids);
    ASSERT_EQ(get_counter()["removed_range_count"], first_ids.size());
    const uint64_t id = 1 + random() % kLastId;
    ASSERT_EQ(list_field(fmt::format("/v1/removed-snapshots?pool=volumes&id={}", id), "pool").size(),
              removed_ids.count(id));
  }
}

TEST_F(SnapshotTest, APurgeKeepsEachRangeWithALaterRemoval) {
  skip_ids_below(10);
  map.apply_valid_command(make_removal(1, 1));
  map.apply_valid_command(make_removal(5, 6));
  const uint64_t trimmed_version = get_counter()["removal_version"];
  EXPECT_EQ(apply_json(make_purge(trimmed_version + 1)), "failed_precondition through_version");
  map.apply_valid_command(make_removal(2, 2));
  map.apply_valid_command(make_removal(9, 9));
  EXPECT_EQ(apply_json(make_purge(trimmed_version), "orchestrator"), "forbidden type");
  ASSERT_EQ(apply_json(make_purge(trimmed_version), "operator"), "applied");
  EXPECT_EQ(list_field("/v1/removed-snapshots", "first_id"), json({1, 9}));
  EXPECT_EQ(get_counter()["purged_version"], trimmed_version);
  EXPECT_EQ(get_counter()["removed_range_count"], 2);
  EXPECT_TRUE(map.apply_command(make_purge(trimmed_version)).writes().empty());
}

TEST_F(SnapshotTest, APoolThatReusesAnIdContinuesItsSnapshotIds) {
  skip_ids_below(10);
  map.apply_valid_command(make_removal(3, 4));
  map.apply_valid_command(R"({"type": "pool.delete", "name": "volumes", "confirm": "volumes", "force": true})"_json);
  EXPECT_EQ(list_field("/v1/snapshot-counters", "pool"), json::array());
  map.apply_valid_command(
      R"({"type": "pool.create", "name": "volumes", "id": 1, "pg_count": 8, "size": 3, "force": true})"_json);
  EXPECT_EQ(list_field("/v1/removed-snapshots", "pool"), json::array());
  EXPECT_EQ(allocate_ids(make_allocation()), json({11}));
}

TEST_F(SnapshotTest, ATokenIsLimitedToItsPoolsAndItsOwnIds) {
  for (auto [name, scope] : {std::pair("pool-owner", R"({"pools": ["volumes"]})"_json),
                             std::pair("tenant", R"({"client_prefix": "a-"})"_json)}) {
    scope.update(
        {{"type", "token.create"}, {"name", name}, {"role", "orchestrator"}, {"token_sha256", make_token_hash(name)}});
    map.apply_valid_command(scope);
  }
  EXPECT_EQ(apply_json(make_allocation(), "reader"), "forbidden type");
  EXPECT_EQ(apply_json(make_allocation("archive"), "pool-owner"), "forbidden pool");
  json allocation = make_allocation();
  EXPECT_EQ(apply_json(allocation, "tenant"), "applied");
  allocation["min_id"] = 10;
  EXPECT_EQ(apply_json(allocation, "tenant"), "forbidden");
  EXPECT_EQ(apply_json(make_allocation(), "pool-owner"), "applied");
  EXPECT_EQ(apply_json(make_removal(2, 2), "tenant"), "forbidden id");
  EXPECT_EQ(apply_json(make_removal(1, 1), "pool-owner"), "forbidden id");
  EXPECT_EQ(apply_json(make_removal(1, 1), "tenant"), "applied");
  EXPECT_EQ(apply_json(make_removal(2, 2), "pool-owner"), "applied");
}

}  // namespace
}  // namespace clustermap::module_support
