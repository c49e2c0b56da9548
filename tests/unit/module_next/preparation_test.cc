// The current module applies commands while the next one, which adds an index of the clients, is prepared.
#include "module/preparation.h"

#include <random>

#include "base/generation.h"
#include "map/keys.h"
#include "os/files.h"
#include "protocol/map_budget.h"
#include "protocol/preparation_record.h"
#include "sandbox/invoker.h"
#include "sandbox/module_directory.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using Action = pb::Command::PreparationAction;

constexpr int kClientCount = 12'000;

json make_grant(uint64_t client_index, json pools) {
  return {{"type", "client.grant"},
          {"name", fmt::format("vm-{}", client_index)},
          {"public_keys", {make_public_key(client_index)}},
          {"pools", std::move(pools)}};
}

class PreparationTest : public testing::Test {
 protected:
  void SetUp() override {
    static const std::string wasm = os::read_file(WASM_DIRECTORY "/module/module.wasm");
    static const std::string shared_object = os::read_file(WASM_DIRECTORY "/module/module.so");
    ASSERT_TRUE(invoker.add_native_module({wasm, shared_object}));
    ASSERT_TRUE(invoker.add_native_module(sandbox::get_embedded_module()));
    // Counting the index entries of four grants for each client takes more than one step.
    for (const char* name : {"third", "fourth"}) {
      map.apply_valid_command({{"type", "pool.create"}, {"name", name}, {"pg_count", 8}, {"size", 3}});
    }
    for (int first_index = 0; first_index < kClientCount; first_index += 500) {
      json grants;
      for (int index = first_index; index < first_index + 500; ++index) {
        grants.push_back(make_grant(index, {{"volumes", "rw"}, {"archive", "r"}, {"third", "r"}, {"fourth", "r"}}));
      }
      map.apply_valid_command(make_batch(grants));
    }
    map.records.put_record(kModuleCodeKey, wasm);
    map.records.put_record(kModuleHashKey, sandbox::compute_module_hash(wasm));
    // A map that this module runs has a generation. Otherwise each activation would create one from its own index.
    const std::string generation = encode_generation(create_generation(1, 0, std::string(32, 'g')));
    for (const std::string_view key : kGenerationKeys) map.records.put_record(key, generation);
  }

  pb::InvocationResult apply_command(pb::Command command, Action action = pb::Command::TRACK) {
    command.set_preparation_action(action);
    sandbox::SpeculativeRecords records(map.records);
    pb::InvocationResult result = invoker.run_invocation(records, map.make_invocation(pb::Invocation::APPLY, command));
    apply_writes(map.records, result.writes());
    return result;
  }

  pb::InvocationResult apply_operation(pb::Command::Kind kind, Action action, std::string_view body = {}) {
    pb::Command command = make_command(body, kLocalPrincipal);
    command.set_kind(kind);
    return apply_command(command, action);
  }

  void repair_record(std::string_view key, std::optional<std::string_view> value) {
    pb::WriteSet write_set;
    add_write(*write_set.mutable_writes(), key, value);
    ASSERT_EQ(describe_result(apply_operation(pb::Command::REPAIR, pb::Command::TRACK, write_set.SerializeAsString())),
              "applied");
  }

  pb::Preparation::Phase get_phase() const { return read_preparation(map.records).phase(); }

  void run_step(Action action) {
    const std::string_view body = action == pb::Command::START ? sandbox::get_embedded_module().wasm : "";
    ASSERT_EQ(describe_result(apply_operation(pb::Command::CONTINUE_MIGRATION, action, body)), "applied");
  }

  pb::Preparation::Phase run_preparation() {
    for (run_step(pb::Command::START); get_phase() == pb::Preparation::RUNNING;) run_step(pb::Command::ADVANCE);
    return get_phase();
  }

  pb::InvocationResult activate_module(Action action) {
    pb::InvocationResult result =
        apply_operation(pb::Command::ACTIVATE_MODULE, action, sandbox::get_embedded_module().wasm);
    while (map.records.find_record(kMigrationKey)) run_step(pb::Command::NONE);
    // It records the size of the map, which included the preparation's own records.
    map.records.delete_record(kMapBudgetKey);
    return result;
  }

  void discard_preparation() {
    while (map.records.find_record(kPreparationKey)) run_step(pb::Command::DISCARD);
  }

  // Expects the same outcome and records as without the preparation. Returns the ratio of the two activations' fuel.
  double compare_activations(std::string_view expected_outcome = "applied") {
    const TestMap prepared_map = map;
    discard_preparation();
    const pb::InvocationResult expected = activate_module(pb::Command::NONE);
    const RecordSet expected_records = std::exchange(map, prepared_map).records;
    const pb::InvocationResult result = activate_module(pb::Command::TRACK);
    if (result.has_error()) discard_preparation();
    EXPECT_EQ(describe_result(result), expected_outcome);
    EXPECT_EQ(result.error().message(), expected.error().message());
    EXPECT_EQ(get_published_digests(map.records), get_published_digests(expected_records));
    EXPECT_EQ(map.records.get_section_digest(Section::kSystem), expected_records.get_section_digest(Section::kSystem));
    return static_cast<double>(result.fuel_used()) / static_cast<double>(expected.fuel_used());
  }

  TestMap map = make_small_map();
  sandbox::Invoker invoker;
};

TEST_F(PreparationTest, RandomCommandsBetweenTheStepsLeaveLittleForTheActivation) {
  std::mt19937_64 engine(1);
  int step_count = 0;
  for (run_step(pb::Command::START); get_phase() == pb::Preparation::RUNNING; ++step_count) {
    run_step(pb::Command::ADVANCE);
    for (int index = 0; index < 60; ++index) {
      map.timestamp_ms += 1000;
      apply_command(generate_command(engine()));
      const json grant = make_grant(engine() % (uint64_t{2} * kClientCount), {{"third", "rw"}});
      ASSERT_EQ(describe_result(apply_command(make_command(grant.dump()))), "applied");
      apply_command(make_command(fmt::format(R"({{"type":"client.revoke","name":"vm-{}"}})", engine() % kClientCount)));
    }
  }
  EXPECT_GT(step_count, 5);
  EXPECT_EQ(get_phase(), pb::Preparation::COMPLETE);
  EXPECT_LT(compare_activations(), 0.05);
}

TEST_F(PreparationTest, DiscardingRestoresTheRecords) {
  map.records.put_record("s/x/format/3/entry", "a/client/vm-0");
  const RecordSet initial_records = map.records;
  ASSERT_EQ(run_preparation(), pb::Preparation::COMPLETE);
  EXPECT_EQ(map.records.get_record_count(), initial_records.get_record_count() + kClientCount + 2);
  discard_preparation();
  EXPECT_EQ(get_published_digests(map.records), get_published_digests(initial_records));
  EXPECT_EQ(map.records.get_section_digest(Section::kSystem), initial_records.get_section_digest(Section::kSystem));
}

TEST_F(PreparationTest, DamageBeforeOrAfterTheStepsHasTheOutcomeOfAnUnpreparedActivation) {
  using Repairs = std::vector<std::pair<std::string, std::optional<std::string_view>>>;
  const std::pair<Repairs, const char*> cases[] = {
      {{{"s/i/grant/1/stale", "a/client/stale"}}, "applied"},
      {{{"s/i/grant/1/vm-1", "a/client/vm-2"}}, "applied"},
      // The number of index entries stays the same.
      {{{"s/i/grant/1/vm-1", std::nullopt}, {"s/i/grant/1/stale", "a/client/stale"}}, "applied"},
      {{{"s/x/format/7/stale", "a/client/stale"}, {"s/x/format/7/vm-1", std::nullopt}}, "applied"},
      {{{"a/client/vm-1", std::nullopt}}, "applied"},
      {{{"a/client/vm-1", "text"}}, "fault"},
      {{{map::make_pool_key(3), "text"}}, "fault"},
      {{{map::make_daemon_key(4), "text"}}, "fault"},
      // The migration deletes the references to a missing record.
      {{{map::make_pool_key(3), std::nullopt}}, "applied"},
      {{{map::make_daemon_key(4), std::nullopt}}, "applied"},
  };
  const TestMap initial_map = map;
  for (const auto& [repairs, expected_outcome] : cases) {
    for (const bool is_prepared_first : {false, true}) {
      SCOPED_TRACE(fmt::format("key {}, is_prepared_first {}", repairs.front().first, is_prepared_first));
      map = initial_map;
      if (is_prepared_first) run_preparation();
      for (const auto& [key, value] : repairs) repair_record(key, value);
      if (!is_prepared_first) run_preparation();
      compare_activations(expected_outcome);
    }
  }
}

TEST_F(PreparationTest, UnmarkedActivationIgnoresAPreparationThatHasMissedCommands) {
  ASSERT_EQ(run_preparation(), pb::Preparation::COMPLETE);
  apply_command(make_command(make_grant(kClientCount, json::object()).dump()), pb::Command::NONE);
  apply_command(make_command(R"({"type":"client.revoke","name":"vm-1"})"), pb::Command::NONE);
  EXPECT_EQ(describe_result(activate_module(pb::Command::NONE)), "applied");
  EXPECT_TRUE(map.records.find_record(fmt::format("s/x/format/7/vm-{}", kClientCount)));
  EXPECT_FALSE(map.records.find_record("s/x/format/7/vm-1"));
}

TEST_F(PreparationTest, LeavesTheReservesOfTheBudgetToFences) {
  pb::MapBudget budget = decode_map_budget(std::nullopt);
  budget.set_max_records(static_cast<int64_t>(map.records.get_record_count()) + kClientCount / 2);
  map.records.put_record(kMapBudgetKey, budget.SerializeAsString());
  EXPECT_EQ(run_preparation(), pb::Preparation::ABANDONED);
  EXPECT_LE(map.records.get_record_count(), budget.max_records());
  EXPECT_EQ(describe_result(apply_command(make_command(R"({"type":"blocklist.add","address":"192.0.2.1"})"))),
            "applied");
  compare_activations();
}

}  // namespace
}  // namespace clustermap::module_support
