// Compares the native engine with the interpreter on the real module.
// CLUSTERMAP_ENGINE_COMMAND_COUNT sets the number of generated commands.
#include <gmock/gmock.h>

#include <random>

#include "module_support/command_generator.h"
#include "sandbox/invoker.h"
#include "unit/sandbox/invocations.h"

namespace clustermap::sandbox {
namespace {

using module_support::json;

// The other two kinds are bugs of the host, which no engine contains.
constexpr std::array kInjectedKinds = {
    "throw",          "abort",           "null_dereference",     "out_of_bounds_write",
    "divide_by_zero", "infinite_loop",   "unbounded_allocation", "deep_recursion",
    "invalid_map",    "oversized_output"};
constexpr std::array kInjectedStages = {"validate", "dry_run", "apply"};
// Generated commands eventually delete most of the map.
constexpr uint64_t kCommandsPerMap = 250;

void add_injection(pb::Command& command, std::mt19937_64& random) {
  json body = json::parse(command.body(), nullptr, /*allow_exceptions=*/false);
  if (!body.is_object()) return;
  const std::string_view kind = kInjectedKinds[random() % kInjectedKinds.size()];
  // The interpreter needs minutes to exhaust the largest fuel limits.
  if (kind == "infinite_loop") body = {{"type", "daemon.mark_in"}, {"id", random() % 30}};
  body["inject"] = {{"kind", kind}, {"stage", kInjectedStages[random() % kInjectedStages.size()]}};
  command.set_body(body.dump());
}

TEST(EnginesTest, AgreeOnOutcomeWritesAndFuel) {
  const char* configured_count = std::getenv("CLUSTERMAP_ENGINE_COMMAND_COUNT");
  const uint64_t command_count = configured_count == nullptr ? 1500 : std::stoull(configured_count);
  module_support::TestMap map = module_support::make_small_map();
  const RecordSet initial_records = make_module_records(get_embedded_module().wasm, map.records);
  const std::vector<std::string> queries = module_support::make_sample_queries();
  Invoker native;
  ASSERT_TRUE(native.add_native_module(get_embedded_module()));
  Invoker interpreter;
  SpeculativeRecords native_records;
  SpeculativeRecords interpreter_records;
  std::map<std::string, int> outcome_counts;

  const auto compare_engines = [&](pb::Invocation::Operation operation, const pb::Command& command) {
    const pb::Invocation invocation = map.make_invocation(operation, command);
    const pb::InvocationResult expected = native.run_invocation(native_records, invocation);
    const pb::InvocationResult actual = interpreter.run_invocation(interpreter_records, invocation);
    // Only one side installs, so that the layer in which a record lies is shown not to matter either.
    if (operation == pb::Invocation::APPLY)
      install_writes(interpreter_records, invocation.command_index(), actual.writes());
    EXPECT_EQ(actual.fuel_used(), expected.fuel_used()) << command.body();
    EXPECT_EQ(actual.SerializeAsString(), expected.SerializeAsString()) << command.body();
    if (operation != pb::Invocation::APPLY) return;
    ++outcome_counts[pb::InvocationResult::Verdict_Name(expected.verdict()) + " " + expected.error().fault().kind()];
  };

  std::mt19937_64 random(command_count);
  for (uint64_t seed = 0; seed < command_count && !HasFailure(); ++seed) {
    if (seed % kCommandsPerMap == 0) {
      native_records = SpeculativeRecords(initial_records);
      interpreter_records = SpeculativeRecords(initial_records);
    }
    pb::Command command = module_support::generate_command(seed);
    if (seed % 10 == 0) add_injection(command, random);
    if (seed % 7 == 0) compare_engines(pb::Invocation::ADMIT, command);
    if (seed % 101 == 1 && seed % 10 != 0) compare_engines(pb::Invocation::PREVIEW, command);
    compare_engines(pb::Invocation::APPLY, command);
    if (seed % 20 == 0) {
      compare_engines(pb::Invocation::QUERY, module_support::make_command(queries[random() % queries.size()]));
    }
  }
  for (const auto& [outcome, count] : outcome_counts) std::cout << count << "\t" << outcome << "\n";
  EXPECT_GT(outcome_counts["OK "], command_count / 5);
  // OK, MALFORMED, INVALID, FORBIDDEN, CONFLICT, and one fault kind for each injected kind.
  EXPECT_EQ(outcome_counts.size(), 5 + kInjectedKinds.size());
}

}  // namespace
}  // namespace clustermap::sandbox
