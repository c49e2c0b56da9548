#include "base/encoding.h"
#include "map/access.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

json make_mark(const std::string& state, DaemonId id) { return {{"type", "daemon.mark_" + state}, {"id", id}}; }
json make_reweight(DaemonId id, double weight) { return {{"type", "daemon.reweight"}, {"id", id}, {"weight", weight}}; }
json make_removal(DaemonId id) { return {{"type", "daemon.remove"}, {"id", id}}; }
json make_update(const char* field, uint32_t value) {
  return {{"type", "pool.update"}, {"name", "volumes"}, {field, value}};
}
json add_fields(json body, const json& fields) {
  body.update(fields);
  return body;
}
json make_creation(DaemonId id, const json& fields) { return add_fields(make_daemon_creation(id, id, 0), fields); }
json add_force(json body) { return add_fields(std::move(body), {{"force", true}}); }

using GuardTest = ModuleTest;

TEST_F(GuardTest, LowerPoolSettingsNeedForceUnlessTheBatchRestoresThem) {
  EXPECT_EQ(apply_json(make_batch({make_update("size", 5), make_update("size", 4)})), "applied");
  expect_force_required(make_update("size", 3), "size");
  expect_force_required(make_update("min_size", 1), "min_size");
}

TEST_F(GuardTest, ForcedCommandExcusesOnlyItself) {
  const auto result = map.apply_command(make_batch(
      {make_mark("in", 0), make_update("size", 2), make_mark("in", 1), add_force(make_update("quota_bytes", 1))}));
  EXPECT_EQ(describe_result(result), "unsafe_change size");
  EXPECT_EQ(result.error().command_index(), 1);
  EXPECT_EQ(apply_json(make_batch({add_force(make_update("size", 2)), make_update("quota_bytes", 1)})), "applied");
}

TEST_F(GuardTest, WeightOverTenTimesTheLargestOtherNeedsForce) {
  EXPECT_EQ(apply_json(make_creation(30, {{"weight", 6820}})), "unsafe_change weight");
  EXPECT_EQ(apply_json(make_batch({make_reweight(0, 6820), make_reweight(1, 6820)})), "unsafe_change weight");
  EXPECT_EQ(apply_json(make_batch({make_reweight(0, 60), make_reweight(1, 600)})), "unsafe_change weight");
  EXPECT_EQ(apply_json(make_reweight(0, 68.2)), "applied");
  expect_force_required(make_reweight(0, 6820), "weight");
  EXPECT_EQ(apply_json(make_reweight(0, 6.82)), "applied");
  EXPECT_EQ(map.run_query("/v1/health")["warnings"], json::array());
}

TEST_F(GuardTest, FirstImportIsComparedWithItself) {
  map = TestMap();
  const json small = make_creation(0, {{"weight", 0.5}});
  EXPECT_EQ(apply_json(make_batch({small, make_creation(1, {{"weight", 16}})})), "unsafe_change weight");
  EXPECT_EQ(apply_json(make_batch({small, make_creation(1, {{"weight", 16}}), make_creation(2, {{"weight", 16}})})),
            "applied");
}

TEST_F(GuardTest, DrainingCountsLikeMarkingOut) {
  json steps;
  for (DaemonId id = 0; id < 7; ++id) {
    for (const double weight : {1.0, 0.2, 0.03}) steps.push_back(make_reweight(id * 3, weight));
  }
  EXPECT_EQ(apply_json(make_batch(steps)), "unsafe_change id");
  for (DaemonId id = 0; id < 6; ++id) ASSERT_EQ(apply_json(make_reweight(id * 3, 0.000001)), "applied");
  EXPECT_EQ(apply_json(make_reweight(1, 0.000001)), "unsafe_change id");
  EXPECT_EQ(apply_json(make_mark("out", 1)), "unsafe_change id");
  EXPECT_EQ(apply_json(make_batch({make_mark("out", 1), make_reweight(0, 6.82)})), "applied");
}

TEST_F(GuardTest, GradualReweightingIsSafe) {
  for (const double weight : {3.41, 1.0, 0.7, 1.5, 12.0}) {
    for (DaemonId id = 0; id < 18; ++id) ASSERT_EQ(apply_json(make_reweight(id, weight)), "applied") << weight;
  }
}

TEST_F(GuardTest, SeparateSmallCutsAddUp) {
  for (const double weight : {3.0, 1.0}) {
    for (DaemonId id = 0; id < 7; ++id) ASSERT_EQ(apply_json(make_reweight(id * 3, weight)), "applied");
  }
  for (DaemonId id = 0; id < 5; ++id) ASSERT_EQ(apply_json(make_reweight(id * 3, 0.5)), "applied");
  for (const json& command : {make_reweight(18, 0.5), make_reweight(18, 0), make_mark("out", 18)})
    EXPECT_EQ(apply_json(command), "unsafe_change id") << command;
  for (DaemonId id = 0; id < 7; ++id) map.apply_valid_command(add_force(make_reweight(id * 3, 0.5)));
  for (DaemonId id = 0; id < 7; ++id) EXPECT_EQ(apply_json(make_mark("out", id * 3)), "applied");
}

TEST_F(GuardTest, CutsOfTheLargestDaemonsAddUpWhileTheyShrinkTogether) {
  for (DaemonId id = 0; id < 24; ++id) map.apply_valid_command(add_force(make_reweight(id, id % 3 == 0 ? 8 : 1)));
  for (const double weight : {4.0, 2.0, 1.0}) {
    for (DaemonId id = 0; id < 24; id += 3) ASSERT_EQ(apply_json(make_reweight(id, weight)), "applied");
  }
  // Daemon 21 was the only one of the largest weight at each of its cuts.
  EXPECT_EQ(apply_json(make_reweight(21, 0.5)), "unsafe_change id");
  EXPECT_EQ(apply_json(make_reweight(0, 0.5)), "unsafe_change id");
}

TEST_F(GuardTest, CutThatLeavesTooLittleInNeedsForce) {
  ASSERT_EQ(apply_json(make_reweight(23, 60)), "applied");
  for (DaemonId id = 0; id < 7; ++id) ASSERT_EQ(apply_json(make_mark("out", id * 3)), "applied");
  EXPECT_EQ(apply_json(make_reweight(23, 50)), "applied");
  EXPECT_EQ(apply_json(make_reweight(23, 6.82)), "unsafe_change id");
  map.apply_valid_command(add_force(make_reweight(23, 6.82)));
  EXPECT_EQ(apply_json(make_reweight(23, 6)), "applied");
}

TEST_F(GuardTest, CorrectedWeightDoesNotCountLater) {
  for (const json& command : {make_reweight(0, 68.2), make_reweight(0, 6.82), make_mark("out", 0)})
    EXPECT_EQ(apply_json(command), "applied") << command;
}

TEST_F(GuardTest, EveryChangeThatLeavesTooLittleUpNeedsForce) {
  for (DaemonId id = 0; id < 24; ++id) {
    if (id % 3 != 0) map.apply_valid_command(make_mark("down", id));
  }
  for (const json& command : {make_batch({make_mark("out", 0), make_mark("out", 3)}), make_reweight(1, 60),
                              make_batch({make_reweight(0, 0), make_reweight(3, 0)})}) {
    EXPECT_EQ(apply_json(command), "unsafe_change id") << command;
  }
  for (const DaemonId id : {0, 3, 6}) map.apply_valid_command(add_force(make_mark("down", id)));
  EXPECT_EQ(apply_json(make_mark("out", 9)), "unsafe_change id");
  EXPECT_EQ(apply_json(make_mark("out", 1)), "applied");
  // Both batches leave the ratio below 30%, but the second raises it.
  EXPECT_EQ(apply_json(make_batch({make_reweight(12, 10), make_mark("out", 9)})), "unsafe_change id");
  EXPECT_EQ(apply_json(make_batch({make_reweight(12, 16), make_mark("out", 9)})), "applied");
}

TEST_F(GuardTest, SizeAboveTheFailureDomainCountNeedsForce) {
  EXPECT_EQ(apply_json(make_update("size", 6)), "applied");
  expect_force_required(make_update("size", 7), "size");
  map = TestMap();
  map.apply_valid_command(R"({"type": "pool.create", "name": "volumes", "pg_count": 1, "size": 2})"_json);
  EXPECT_EQ(apply_json(make_update("size", 3)), "applied");
}

TEST_F(GuardTest, RatiosAreByWeight) {
  for (DaemonId id = 0; id < 8; ++id) ASSERT_EQ(apply_json(make_reweight(id * 3, 60)), "applied");
  for (DaemonId id = 0; id < 8; ++id) ASSERT_EQ(apply_json(make_mark("out", id * 3 + 1)), "applied");
  ASSERT_EQ(apply_json(make_mark("out", 0)), "applied");
  EXPECT_EQ(apply_json(make_mark("out", 3)), "unsafe_change id");
  for (DaemonId id = 1; id < 6; ++id) ASSERT_EQ(apply_json(make_mark("down", id * 3)), "applied");
  EXPECT_EQ(apply_json(make_mark("down", 18)), "unsafe_change id");
  EXPECT_EQ(apply_json(make_mark("down", 0)), "applied");
}

TEST_F(GuardTest, DaemonsWithoutDataDoNotCount) {
  map.apply_valid_command(R"({"type": "flag.set", "flag": "noin", "scope": "cluster"})"_json);
  for (DaemonId id = 100; id < 200; ++id) map.apply_valid_command(make_daemon_creation(id, id, 0));
  for (DaemonId id = 100; id < 120; ++id) map.apply_valid_command(make_daemon_boot(id), kControllerPrincipal);
  for (DaemonId id = 120; id < 140; ++id) map.apply_valid_command(make_mark("out", id));
  EXPECT_EQ(list_field("/v1/health", "code", "warnings"), json::array({"flag_set"}));
  for (const char* body : {R"({"type": "daemon.fail", "id": 0, "up_from_epoch": 1, "reason": "reports"})",
                           R"({"type": "daemon.auto_out", "id": 0, "up_from_epoch": 1})"}) {
    EXPECT_EQ(apply_text(body, kControllerPrincipal), "applied");
  }
}

TEST_F(GuardTest, BatchCannotRetireADaemonInOneStep) {
  json commands;
  for (const DaemonId id : {0, 4, 8}) {
    for (const json& command : {make_mark("down", id), make_mark("out", id), make_removal(id)}) commands += command;
  }
  EXPECT_EQ(apply_json(make_batch({add_force(commands[0]), add_force(commands[1]), commands[2]})), "unsafe_change id");
  EXPECT_EQ(apply_json(make_batch({make_creation(30, json::object()), make_removal(30)})), "applied");
  expect_force_required(make_batch(commands), "id");
}

TEST_F(GuardTest, BatchCannotHideThatAPoolHadGrants) {
  expect_force_required(make_batch(R"([{"type": "pool.revoke_grants", "name": "volumes", "confirm": "volumes"},
                                       {"type": "pool.delete", "name": "volumes", "confirm": "volumes"}])"_json),
                        "name");
}

TEST_F(GuardTest, EmptyingAFailureDomainThatAPoolNeedsNeedsForce) {
  map.apply_valid_command(make_update("size", 6));
  const auto make_move = [](const char* host) {
    return json{{"type", "host.move"}, {"host", host}, {"rack", "rack-1"}};
  };
  ASSERT_EQ(apply_json(make_move("host-0")), "applied");
  EXPECT_EQ(apply_json(make_move("host-1")), "unsafe_change");
  ASSERT_EQ(apply_json(make_mark("out", 2)), "applied");
  EXPECT_EQ(apply_json(make_reweight(3, 0)), "unsafe_change");

  map.apply_valid_command(R"({"type": "pool.create", "name": "fast", "pg_count": 1, "erasure": {"k": 10, "m": 2},
                              "device_class": "ssd"})"_json);
  EXPECT_EQ(apply_json(make_mark("out", 8)), "applied");
  EXPECT_EQ(apply_json(make_mark("out", 11)), "unsafe_change");
}

TEST_F(GuardTest, NameThatDiffersOnlyInCaseNeedsForce) {
  EXPECT_EQ(apply_text(R"({"type": "host.move", "host": "host-0", "rack": "Rack-1"})"), "unsafe_change rack");
  EXPECT_EQ(apply_text(R"({"type": "pool.create", "name": "a", "pg_count": 1, "size": 3, "device_class": "SSD"})"),
            "unsafe_change device_class");
  EXPECT_EQ(apply_json({{"type", "agent.add"}, {"host", "Host-1"}, {"public_key", make_public_key(1)}}),
            "unsafe_change host");
  EXPECT_EQ(apply_json(make_batch({make_creation(30, {{"rack", "new"}}), make_creation(31, {{"rack", "New"}})})),
            "unsafe_change rack");
  EXPECT_EQ(apply_json(make_creation(30, {{"device_class", "ssd."}})), "unsafe_change device_class");
  expect_force_required(make_creation(30, {{"host", "HOST-1"}}), "host");
  expect_force_required(make_creation(31, {{"device_class", "Ssd"}}), "device_class");
  expect_force_required(make_creation(32, {{"rack", "Rack-1"}}), "rack");
  EXPECT_EQ(apply_json(make_creation(33, {{"rack", "Rack-1"}})), "applied");
}

TEST_F(GuardTest, RangeWithASourceAddressNeedsForce) {
  const auto set_source = [this](const char* address) {
    map.apply_valid_command({{"type", "daemon.set_source"}, {"id", 1}, {"source_address", address}},
                            kControllerPrincipal);
  };
  const auto make_fence = [](const char* range) { return json{{"type", "blocklist.add"}, {"address", range}}; };
  set_source("172.16.3.4");
  EXPECT_EQ(apply_json(make_fence("172.16.0.0/16")), "unsafe_change address");
  EXPECT_EQ(apply_json(make_fence("172.16.2.0/24")), "applied");
  set_source("172.17.3.4");
  EXPECT_EQ(apply_json(make_fence("172.16.0.0/16")), "applied");
  EXPECT_EQ(apply_json(make_fence("172.17.3.4")), "unsafe_change address");
  map.apply_valid_command(add_force(make_removal(1)));
  EXPECT_EQ(apply_json(make_fence("172.17.3.4")), "applied");
}

TEST_F(GuardTest, RepeatedFenceKeepsTheLaterExpiryUnlessForced) {
  const auto add_fence = [this](const json& fields) {
    map.apply_valid_command(add_fields({{"type", "blocklist.add"}, {"address", "192.0.2.1"}}, fields));
    return list_field("/v1/blocklist", "expires_at_ms")[0];
  };
  EXPECT_EQ(add_fence({{"ttl_seconds", 60}}), map.timestamp_ms + 60'000);
  EXPECT_EQ(add_fence({{"ttl_seconds", 1}}), map.timestamp_ms + 60'000);
  EXPECT_EQ(add_fence({{"ttl_seconds", 90}}), map.timestamp_ms + 90'000);
  EXPECT_EQ(add_fence(json::object()), nullptr);
  EXPECT_EQ(add_fence({{"ttl_seconds", 1}}), nullptr);
  EXPECT_EQ(add_fence({{"ttl_seconds", 1}, {"force", true}}), map.timestamp_ms + 1000);
}

TEST_F(GuardTest, OnlyTheIdOfALostPoolIsReusedWithoutForce) {
  const auto make_pool = [](PoolId id) {
    return json{{"type", "pool.create"}, {"name", fmt::format("p{}", id)}, {"pg_count", 1}, {"size", 3}, {"id", id}};
  };
  EXPECT_EQ(apply_json(make_pool(1)), "already_exists id");
  EXPECT_EQ(apply_json(make_pool(3)), "unsafe_change id");
  EXPECT_EQ(apply_json(add_fields(make_pool(10'003), {{"force", true}})), "failed_precondition id");
  const json deletion = R"({"type": "pool.delete", "name": "archive", "confirm": "archive"})"_json;
  map.apply_valid_command(deletion);
  expect_force_required(make_pool(2), "id");
  map.apply_valid_command(add_fields(deletion, {{"name", "p2"}, {"confirm", "p2"}}));
  map.records.put_record(std::string(map::kLostPoolIdsPrefix) + map::format_key_number(2), map::format_key_number(2));
  EXPECT_EQ(apply_json(make_pool(2)), "applied");
  expect_force_required(make_pool(9), "id");
}

TEST_F(GuardTest, KeyOfSmallOrderIsRefusedAndAuthenticatesNoOne) {
  for (const char* hex : {"0000000000000000000000000000000000000000000000000000000000000080",
                          "0100000000000000000000000000000000000000000000000000000000000000",
                          "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
                          "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
                          "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff"}) {
    const std::string key = *decode_hex(hex);
    EXPECT_EQ(apply_json(make_creation(30, {{"public_key", encode_base64(key)}})), "invalid_argument public_key");
    fb::ClientT client;
    client.name = "stored";
    client.public_keys.assign(key.begin(), key.end());
    map.records.put_record(map::make_client_key(client.name), map::encode_record(client));
    EXPECT_FALSE(map::is_client_key(map.records, client.name, "1", key));
  }
}

}  // namespace
}  // namespace clustermap::module_support
