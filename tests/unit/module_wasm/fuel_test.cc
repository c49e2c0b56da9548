// No valid command may use more than a tenth of its fuel, unless it has the maximum. Then the module's own work limits
// must stop it before the host does.
#include "map/attributes.h"
#include "module/map_limits.h"
#include "module_support/sandboxed_map.h"
#include "protocol/map_budget.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using CommandFactory = std::function<json(uint32_t index)>;

// Returns the error code.
std::string expect_fuel_margin(const pb::InvocationResult& result, std::string_view description) {
  description = description.substr(0, 150);
  EXPECT_FALSE(result.error().has_fault()) << description << ": " << result.error().message();
  const bool has_maximum = result.fuel_limit() == abi::kMaxCommandFuel;
  EXPECT_LE(result.fuel_used(), result.fuel_limit() / 10 * (has_maximum ? 8 : 1)) << description;
  return result.error().code();
}

std::string apply_within_margin(SandboxedMap& map, const json& body, std::string_view principal = "admin") {
  const std::string text = body.dump();
  return expect_fuel_margin(map.apply_command(make_command(text, principal)), text);
}

// Leaves the map unchanged.
std::string admit_within_margin(SandboxedMap& map, const json& body) {
  const std::string text = body.dump();
  return expect_fuel_margin(map.run_operation(pb::Invocation::ADMIT, make_command(text)), text);
}

json generate_batch(uint32_t count, const CommandFactory& make_element) {
  json commands;
  for (uint32_t index = 0; index < count; ++index) commands.push_back(make_element(index));
  json batch = make_batch(commands);
  batch["force"] = true;
  return batch;
}

json make_pool_command(const char* type, const std::string& name) {
  return {{"type", type}, {"name", name}, {"confirm", name}, {"force", true}};
}

void apply_generated_commands(SandboxedMap& map, uint64_t first_seed, uint64_t count) {
  for (uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
    const auto [principal, body] = generate_valid_command(seed);
    apply_within_margin(map, body, principal == kControllerPrincipal ? principal : "admin");
  }
}

TEST(FuelTest, GeneratedCommands) {
  for (uint64_t first_seed = 0; first_seed < 10'000; first_seed += 200) {
    SandboxedMap map(make_small_map());
    apply_generated_commands(map, first_seed, 200);
  }
}

TEST(FuelTest, MapOfTenTimesTheReferenceSize) {
  SandboxedMap map(make_reference_map(10));
  const auto check_result = map.check_map();
  EXPECT_EQ(check_result.error().message(), "");
  // The default budget admits this map without a warning.
  EXPECT_LT(map.records.get_size().record_count, kDefaultMapBudget.record_count / 100 * kBudgetWarningPercent);
  EXPECT_LT(map.records.get_size().byte_count, kDefaultMapBudget.byte_count / 100 * kBudgetWarningPercent);

  const std::pair<CommandFactory, const char*> factories[] = {
      {[](uint32_t index) { return make_daemon_creation(50'000 + index, 0, 0); }, ""},
      {[](uint32_t index) { return json{{"type", "daemon.mark_out"}, {"id", index}}; }, ""},
      {[](uint32_t index) { return json{{"type", "daemon.remove"}, {"id", index}}; }, ""},
      {[](uint32_t index) { return json{{"type", "client.revoke"}, {"name", fmt::format("vm-{}", index)}}; }, ""},
      {[](uint32_t index) {
         return json{{"type", "host.move"}, {"host", fmt::format("host-{}", index)}, {"rack", "rack-1"}};
       },
       "limit_exceeded"},
      {[](uint32_t index) {
         return json{{"type", "pool.update"}, {"name", fmt::format("pool-{}", index % 16)}, {"size", 4}};
       },
       ""},
      {[](uint32_t) { return make_pool_command("pool.revoke_grants", "pool-0"); }, "limit_exceeded"},
  };
  for (const auto& [make_element, full_batch_error] : factories) {
    EXPECT_EQ(admit_within_margin(map, generate_batch(1, make_element)), "");
    EXPECT_EQ(admit_within_margin(map, generate_batch(module::kMaxBatchSize, make_element)), full_batch_error);
  }
  EXPECT_EQ(admit_within_margin(map, make_pool_command("pool.delete", "pool-0")), "");

  const CommandFactory guarded_factories[] = {
      [](uint32_t index) { return make_daemon_creation(50'000 + index, 50'000 + index, 0); },
      [](uint32_t index) { return json{{"type", "daemon.mark_out"}, {"id", index}}; },
      [](uint32_t index) { return json{{"type", "daemon.reweight"}, {"id", index}, {"weight", 8}}; },
      [](uint32_t index) { return json{{"type", "daemon.reweight"}, {"id", index % 500}, {"weight", 0.01}}; },
  };
  for (const CommandFactory& make_element : guarded_factories) {
    for (const uint32_t count : {1, 20, 1000}) {
      json batch = generate_batch(count, make_element);
      batch.erase("force");
      EXPECT_EQ(admit_within_margin(map, batch), "");
    }
  }

  EXPECT_EQ(apply_within_margin(map, R"({"type": "pool.update", "name": "pool-0", "new_name": "volumes"})"_json), "");
  for (const std::string& target : make_sample_queries()) {
    expect_fuel_margin(map.run_operation(pb::Invocation::QUERY, make_command(target)), target);
  }
  const pb::Command mark_out = make_command(R"({"type": "daemon.mark_out", "id": 0})");
  EXPECT_EQ(expect_fuel_margin(map.run_operation(pb::Invocation::PREVIEW, mark_out), "preview"), "");
  apply_generated_commands(map, 0, 1000);
}

TEST(FuelTest, ClientsWithTheMostGrantsAndKeys) {
  SandboxedMap map(make_small_map());
  json grant = {{"type", "client.grant"}};
  const auto make_creation = [&grant](uint32_t index) -> json {
    grant["pools"][std::to_string(index)] = "r";
    if (index < module::kMaxClientKeyCount) grant["public_keys"].push_back(make_public_key(index));
    return {{"type", "pool.create"}, {"name", std::to_string(index)}, {"pg_count", 1}, {"size", 3}};
  };
  ASSERT_EQ(apply_within_margin(map, generate_batch(module::kMaxGrantCount, make_creation)), "");
  for (int index = 0; index < 1500; ++index) {
    grant["name"] = fmt::format("{:0128}", index);
    ASSERT_EQ(apply_within_margin(map, grant), "");
    if (index == 10) EXPECT_EQ(admit_within_margin(map, make_pool_command("pool.delete", "0")), "");
  }
  EXPECT_EQ(admit_within_margin(map, {{"type", "client.revoke"}, {"name", grant["name"]}}), "");
  EXPECT_EQ(admit_within_margin(map, make_pool_command("pool.delete", "0")), "");
  EXPECT_EQ(apply_within_margin(map, make_pool_command("pool.revoke_grants", "0")), "");
  EXPECT_EQ(apply_within_margin(map, make_pool_command("pool.delete", "0")), "");
}

TEST(FuelTest, DaemonsWithTheLongestNamesInTheWidestOverrides) {
  SandboxedMap map{TestMap()};
  json daemon_ids;
  for (DaemonId id = 0; id < module::kMaxShardCount; ++id) {
    json creation = make_daemon_creation(id, 0, 0);
    creation["host"] = creation["rack"] = creation["device_class"] = fmt::format("{:0128}", id);
    json boot = make_daemon_boot(id);
    for (size_t index = 0; index < module::kMaxDaemonAddressCount; ++index) {
      boot["addresses"][index] = fmt::format("[2001:db8:1111:2222:3333:4444:{}:{}]:6800", id, index);
    }
    ASSERT_EQ(apply_within_margin(map, creation), "");
    ASSERT_EQ(apply_within_margin(map, boot, kControllerPrincipal), "");
    daemon_ids.push_back(id);
  }
  ASSERT_EQ(apply_within_margin(map, R"({"type": "pool.create", "name": "a", "pg_count": 4096, "failure_domain": "rack",
                                         "erasure": {"k": 24, "m": 8}, "force": true})"_json),
            "");
  const json commands = {
      {{"type", "override.remove"}, {"pool", "a"}, {"pg", 0}},
      {{"type", "daemon.mark_down"}, {"id", 0}},
      {{"type", "daemon.remove"}, {"id", 0}, {"force", true}},
      {{"type", "host.move"}, {"host", std::string(128, '0')}, {"rack", "a"}},
      {{"type", "pool.update"}, {"name", "a"}, {"min_size", 24}},
      {{"type", "pool.update"}, {"name", "a"}, {"failure_domain", "host"}, {"force", true}},
      {{"type", "pool.update"}, {"name", "a"}, {"device_class", "a"}, {"force", true}},
      {{"type", "daemon.update"}, {"id", 0}, {"device_class", "a"}},
      {{"type", "daemon.update"}, {"id", 0}, {"host", std::string(128, 'a')}, {"rack", std::string(128, 'a')}},
      {{"type", "pool.create"}, {"name", "b"}, {"pg_count", 1}, {"size", 10}},
      {{"type", "pool.create"}, {"name", "b"}, {"pg_count", 1}, {"size", 10}, {"device_class", "absent"}},
      {{"type", "blocklist.add"}, {"address", "::1"}},
      make_pool_command("pool.delete", "a"),
  };
  for (uint32_t pg = 0; pg < 4096; ++pg) {
    ASSERT_EQ(apply_within_margin(map, {{"type", "override.set"}, {"pool", "a"}, {"pg", pg}, {"daemons", daemon_ids}}),
              "");
    if (pg != 0 && pg != 50 && pg != 4095) continue;
    for (const json& command : commands) admit_within_margin(map, command);
  }
}

TEST(FuelTest, VacatedDomainWithTheMostPools) {
  SandboxedMap map(make_small_map());
  const auto make_creation = [](uint32_t index) -> json {
    return {{"type", "pool.create"}, {"name", std::to_string(index)}, {"pg_count", 1}, {"size", 1 + index % 10}};
  };
  ASSERT_EQ(apply_within_margin(map, generate_batch(module::kMaxPoolCount - 2, make_creation)), "");
  ASSERT_EQ(apply_within_margin(map, {{"type", "daemon.mark_out"}, {"id", 0}}), "");
  EXPECT_EQ(apply_within_margin(map, {{"type", "daemon.mark_out"}, {"id", 1}}), "");
}

TEST(FuelTest, ScopesWithTheMostAndLargestAttributes) {
  SandboxedMap map(make_small_map());
  const auto fill_scope = [&map](const std::string& scope) {
    for (size_t index = 0; index < module::kMaxAttributeCount; ++index) {
      const json attribute = {{"type", "attribute.set"},
                              {"scope", scope},
                              {"key", fmt::format("{:0128}", index)},
                              {"value", std::string(map::kMaxAttributeValueBytes, 'a')}};
      ASSERT_EQ(apply_within_margin(map, attribute), "");
    }
  };
  for (DaemonId id = 0; id < 24; ++id) fill_scope(fmt::format("daemon:{}", id));
  fill_scope("host:host-0");
  fill_scope("pool:archive");
  const auto make_removal = [](uint32_t index) { return json{{"type", "daemon.remove"}, {"id", index}}; };
  EXPECT_EQ(admit_within_margin(map, generate_batch(2, make_removal)), "");
  EXPECT_EQ(admit_within_margin(map, generate_batch(24, make_removal)), "limit_exceeded");
  EXPECT_EQ(apply_within_margin(map, make_pool_command("pool.delete", "archive")), "");
  expect_fuel_margin(map.run_operation(pb::Invocation::QUERY, make_command("/v1/attributes?limit=10000")), "list");
}

TEST(FuelTest, TokensUpToTheirLimit) {
  SandboxedMap map{TestMap()};
  const auto make_creation = [](uint32_t index) -> json {
    const std::string name = fmt::format("{:0128}", index);
    return {{"type", "token.create"}, {"name", name}, {"role", "reader"}, {"token_sha256", make_token_hash(name)}};
  };
  EXPECT_EQ(apply_within_margin(map, generate_batch(module::kMaxTokenCount - 1, make_creation)), "");
  EXPECT_EQ(apply_within_margin(map, make_creation(module::kMaxTokenCount)), "limit_exceeded");
}

}  // namespace
}  // namespace clustermap::module_support
