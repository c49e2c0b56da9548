#include <rapidcheck.h>

#include <set>

#include "map/placement.h"
#include "map/record_json.h"
#include "module/indexes.h"
#include "protocol/epoch_codec.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

// Each element seeds one command, so RapidCheck shrinks a failure by dropping commands.
using Seeds = std::vector<uint64_t>;

// Set RC_PARAMS to use other seeds or more cases.
void check_property(void (*property)(const Seeds&)) {
  setenv("RC_PARAMS", "seed=1 max_success=200 max_size=300", /*replace=*/0);
  EXPECT_TRUE(rc::check(
      [property] { property(*rc::gen::container<Seeds>(rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()))); }));
}

std::map<json, json> index_items(TestMap& map, std::string_view target, const char* key) {
  std::map<json, json> items;
  for (const json page = map.run_query(target); const json& item : page["items"])
    RC_ASSERT(items.emplace(item[key], item).second);
  return items;
}

// Checks the references between records through the API alone, independently of the module's invariants.
void check_references(TestMap& map) {
  const auto pools = index_items(map, "/v1/pools", "name");
  const auto daemons = index_items(map, "/v1/daemons", "id");
  std::map<json, json> racks_by_host;
  for (const auto& [id, daemon] : daemons) {
    RC_ASSERT(racks_by_host.emplace(daemon["host"], daemon["rack"]).first->second == daemon["rack"]);
  }
  for (const auto& [name, client] : index_items(map, "/v1/clients", "name")) {
    for (const auto& grant : client["pools"].items()) RC_ASSERT(pools.contains(grant.key()));
  }
  for (const json page = map.run_query("/v1/attributes"); const json& attribute : page["items"]) {
    const std::string scope = attribute["scope"];
    const std::string name = scope.substr(scope.find(':') + 1);
    if (scope.starts_with("pool:")) RC_ASSERT(pools.contains(name));
    if (scope.starts_with("host:")) RC_ASSERT(racks_by_host.contains(name));
    if (scope.starts_with("daemon:")) RC_ASSERT(daemons.contains(json::parse(name)));
  }
  for (const json page = map.run_query("/v1/overrides"); const json& entry : page["items"]) {
    const json& pool = pools.at(entry["pool"]);
    RC_ASSERT(entry["pg"] < pool["pg_count"]);
    RC_ASSERT(entry["daemons"].size() == pool["size"].get<size_t>());
    for (const json& id : entry["daemons"])
      RC_ASSERT(daemons.contains(id) || (id == -1 && pool["placement_version"] == 2));
    if (entry["pg"] < pool.value("pinned_pg_count", 0) ||
        (pool.contains("pinned_pg_count") && pool.contains("placement_pg_count")))
      continue;
    // Version 2 applies the rule when it reads an override.
    const std::string target =
        fmt::format("/v1/placement?pool={}&pg={}", entry["pool"].get<std::string>(), entry["pg"].get<int>());
    const json ids = pool["placement_version"] == 1 ? entry["daemons"] : map.run_query(target)["daemons"];
    std::set<json> domains;
    for (const json& id : ids) {
      if (id.is_null()) continue;
      RC_ASSERT(domains.insert(daemons.at(id).at(pool["failure_domain"].get<std::string>())).second);
      RC_ASSERT(pool["device_class"].is_null() || pool["device_class"] == daemons.at(id).at("device_class"));
    }
  }
}

bool has_same_records(const RecordSet& left, const RecordSet& right) {
  return get_published_digests(left) == get_published_digests(right) &&
         left.get_section_digest(Section::kSystem) == right.get_section_digest(Section::kSystem);
}

TEST(PropertyTest, GeneratorAppliesEveryCommandType) {
  std::set<json> unapplied_types;
  for (const SampleCommand& sample : make_sample_commands()) unapplied_types.insert(sample.body["type"]);
  TestMap map;
  // Each new sample shifts the draws, and a few types apply only after a rare sequence.
  for (uint64_t seed = 0; seed < (unapplied_types.empty() ? 6000 : 60'000); ++seed) {
    if (seed % 300 == 0) map = make_small_map();
    map.timestamp_ms += 1000;
    const auto [principal, body] = generate_valid_command(seed);
    const auto verdict = map.apply_command(body, principal).verdict();
    ASSERT_THAT(verdict, testing::AnyOf(pb::InvocationResult::OK, pb::InvocationResult::CONFLICT)) << body;
    if (verdict == pb::InvocationResult::OK) unapplied_types.erase(body["type"]);
  }
  EXPECT_EQ(json(unapplied_types), json::array());
}

TEST(PropertyTest, InvariantsHoldAfterEveryCommand) {
  check_property([](const Seeds& seeds) {
    TestMap map = make_small_map();
    for (const uint64_t seed : seeds) {
      map.timestamp_ms += 1000;
      const auto result = map.run_operation(abi::Operation::kApply, generate_command(seed));
      RC_ASSERT(result.error().code() != "invalid_map");
      if (result.has_error()) continue;
      RC_ASSERT(describe_result(map.check_map()) == "applied");
      check_references(map);
    }
  });
}

// Compares /v1/placement, which reads host summaries, with the placement that a subscriber computes.
void compare_placements(TestMap& map, const std::string& pool_name) {
  const fb::Pool& pool = *module::find_pool(map.records, pool_name);
  const map::Topology topology(map.records, map::to_view(pool.device_class()));
  for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
    const auto placement = map::locate_pg(map.records, topology, pool, pg);
    json expected = json::array();
    for (const auto& id : placement->daemons) expected.push_back(id ? json(*id) : json());
    RC_ASSERT(map.run_query(fmt::format("/v1/placement?pool={}&pg={}", pool_name, pg))["daemons"] == expected);
  }
}

TEST(PropertyTest, QueriedPlacementEqualsThatOfTheFullTopology) {
  check_property([](const Seeds& seeds) {
    TestMap map = make_small_map();
    DaemonId id = 100;
    for (const uint64_t seed : seeds) {
      if (seeds.size() % 4 == 0) map.run_operation(abi::Operation::kApply, generate_command(seed));
      json creation = make_daemon_creation(++id, 100 + seed % 60, seed % 10);
      creation["weight"] = seed % 7;
      creation["force"] = true;
      map.apply_valid_command(creation);
      if (seed % 11 < seeds.size() % 11) map.apply_valid_command({{"type", "daemon.mark_in"}, {"id", id}});
    }
    for (const auto& [name, pool] : index_items(map, "/v1/pools", "name")) compare_placements(map, name);
  });
}

TEST(PropertyTest, PgCountOfADaemonEqualsThatOfAllPlacements) {
  check_property([](const Seeds& seeds) {
    TestMap map = make_small_map();
    for (const uint64_t seed : seeds) map.run_operation(abi::Operation::kApply, generate_command(seed));
    std::map<std::optional<DaemonId>, uint64_t> expected_counts;
    for (const auto& [name, item] : index_items(map, "/v1/pools", "name")) {
      const fb::Pool& pool = *module::find_pool(map.records, name.get<std::string>());
      const map::Topology topology(map.records, map::to_view(pool.device_class()));
      for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
        const auto placement = map::locate_pg(map.records, topology, pool, pg);
        for (const auto& id : placement->daemons) ++expected_counts[id];
      }
    }
    for (const auto& [id, item] : index_items(map, "/v1/daemons", "id")) {
      RC_ASSERT(map.run_query("/v1/daemons/" + id.dump())["item"]["pg_count"] == expected_counts[id.get<DaemonId>()]);
    }
  });
}

TEST(PropertyTest, PreviousMapPlusMergedDeltaEqualsTheFullMap) {
  check_property([](const Seeds& seeds) {
    TestMap map = make_small_map();
    EpochState subscriber{.records = map.records};
    std::map<std::string, pb::Write> unsealed_writes;
    for (const uint64_t seed : seeds) {
      const auto result = map.run_operation(abi::Operation::kApply, generate_command(seed));
      for (const pb::Write& write : result.writes()) {
        if (contains_key(kPublishedSections, write.key())) unsealed_writes[write.key()] = write;
      }
      if (seed % 8 != 0 && seed != seeds.back()) continue;
      pb::EpochDelta delta;
      delta.set_epoch(subscriber.epoch + 1);
      delta.set_parent_hash(subscriber.hash);
      delta.set_hash(compute_epoch_hash(delta.epoch(), get_published_digests(map.records)));
      for (const auto& [key, write] : std::exchange(unsealed_writes, {})) *delta.add_writes() = write;
      RC_ASSERT(static_cast<bool>(apply_delta(subscriber, delta)));
    }
  });
}

// A batch keeps the version of a record that it returns to its initial content, which single commands cannot.
void restore_initial_versions(const RecordSet& initial_records, RecordSet& records) {
  const auto describe_content = [&](std::string_view key, std::string_view value) {
    map::JsonWriter writer;
    map::write_item(writer, initial_records, key, value);
    json item = json::parse(writer.get_text());
    item.erase("version");
    return item;
  };
  initial_records.scan_records({}, {}, [&](std::string_view key, std::string_view initial_value) {
    const auto value = records.find_record(key);
    if (value && value != initial_value && map::find_item_type(key) != nullptr &&
        describe_content(key, *value) == describe_content(key, initial_value)) {
      records.put_record(key, initial_value);
    }
    return true;
  });
}

// Applies `commands` as a batch, and to a copy one by one with the same command index.
void compare_batch_with_single_commands(TestMap& map, const json& commands, std::string_view principal) {
  const RecordSet initial_records = map.records;
  TestMap single_map = map;
  const auto batch_result = map.apply_command(make_batch(commands), principal);
  for (size_t index = 0; index < commands.size(); ++index) {
    single_map.command_index = map.command_index - 1;
    const auto result = single_map.apply_command(commands[index], principal);
    if (!result.has_error()) continue;
    RC_ASSERT(batch_result.error().message() == result.error().message());
    RC_ASSERT(batch_result.error().command_index() == index);
    map = single_map;
    return;
  }
  RC_ASSERT(!batch_result.has_error());
  if (!has_same_records(map.records, single_map.records)) restore_initial_versions(initial_records, single_map.records);
  RC_ASSERT(has_same_records(map.records, single_map.records));
}

TEST(PropertyTest, BatchBoundariesChangeNoOutcomeOfForcedCommands) {
  check_property([](const Seeds& seeds) {
    TestMap map = make_small_map();
    TestMap speculative_map = map;
    std::map<std::string_view, json> batches;
    for (const uint64_t seed : seeds) {
      SampleCommand command = generate_valid_command(seed);
      command.body["force"] = true;
      const std::string_view principal = command.principal == kControllerPrincipal ? command.principal : "admin";
      // Drops most failing commands, so that long batches succeed too.
      if (speculative_map.apply_command(command.body, principal).has_error() && seed % 11 != 0) continue;
      batches[principal].push_back(command.body);
      if (seed % 7 != 0) continue;
      compare_batch_with_single_commands(map, std::exchange(batches[principal], {}), principal);
      speculative_map = map;
    }
  });
}

}  // namespace
}  // namespace clustermap::module_support
