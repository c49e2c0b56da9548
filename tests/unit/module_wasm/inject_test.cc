#include "module_support/sandboxed_map.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class InjectTest : public testing::Test {
 protected:
  // Returns "FAULT in STAGE", or the outcome without a fault.
  std::string run_command(pb::Invocation::Operation operation, json body, const json& injection) {
    body["inject"] = injection;
    result = sandboxed_map.run_operation(operation, make_command(body.dump()));
    const pb::Fault& fault = result.error().fault();
    return result.error().has_fault() ? fault.kind() + " in " + fault.stage() : "no fault";
  }

  void expect_fault_at_each_stage(const json& body, const char* kind, const std::string& fault) {
    for (const std::string stage : {"validate", "dry_run", "apply"}) {
      const json injection = {{"kind", kind}, {"stage", stage}};
      SCOPED_TRACE(body.dump() + injection.dump());
      EXPECT_EQ(run_command(pb::Invocation::ADMIT, body, injection),
                stage == "apply" ? "no fault" : fmt::format("{} in {}", fault, stage));
      EXPECT_EQ(run_command(pb::Invocation::APPLY, body, injection), fault + " in apply");
      EXPECT_EQ(result.writes_size(), 0);
    }
  }

  SandboxedMap sandboxed_map{make_small_map()};
  json reweight = R"({"type": "daemon.reweight", "id": 0, "weight": 1})"_json;
  pb::InvocationResult result;
};

TEST_F(InjectTest, EachKindFaultsAtEachStage) {
  const std::pair<const char*, const char*> faults_by_kind[] = {
      {"throw", "exception"},
      {"abort", "abort"},
      {"null_dereference", "null_dereference"},
      {"out_of_bounds_write", "out_of_bounds"},
      {"divide_by_zero", "divide_by_zero"},
      {"infinite_loop", "fuel_exhausted"},
      {"unbounded_allocation", "memory_exhausted"},
      {"deep_recursion", "stack_overflow"},
      {"invalid_map", "invalid_map"},
      {"oversized_output", "output_limit"},
  };
  const json conflict = R"({"type": "client.revoke", "name": "absent"})"_json;
  for (const json& body : {reweight, conflict, make_batch({reweight, reweight}), make_batch({reweight, conflict})}) {
    for (const auto& [kind, fault] : faults_by_kind) expect_fault_at_each_stage(body, kind, fault);
  }
}

TEST_F(InjectTest, ConditionReadsTheMap) {
  json injection = R"({"kind": "abort", "stage": "apply", "if_pool_exists": "absent"})"_json;
  EXPECT_EQ(run_command(pb::Invocation::APPLY, reweight, injection), "no fault");
  injection["if_pool_exists"] = "volumes";
  EXPECT_EQ(run_command(pb::Invocation::APPLY, reweight, injection), "abort in apply");
  EXPECT_THAT(result.error().fault().function(), testing::HasSubstr("call_abort"));
}

TEST_F(InjectTest, DivergentResultWritesTheHostsValue) {
  for (const char* stage : {"validate", "dry_run", "apply"}) {
    EXPECT_EQ(run_command(pb::Invocation::APPLY, reweight, {{"kind", "divergent_result"}, {"stage", stage}}),
              "no fault");
    // With the daemon, its host summary, the totals, its weight index, the placement index and the capacity state.
    ASSERT_EQ(result.writes_size(), 8);
    EXPECT_THAT(result.writes(0).key(), testing::MatchesRegex("a/block/instance/injected/[0-9]+"));
  }
}

TEST_F(InjectTest, WorkerCrashEndsTheProcess) {
  EXPECT_DEATH(run_command(pb::Invocation::APPLY, reweight, {{"kind", "worker_crash"}, {"stage", "apply"}}), "");
}

}  // namespace
}  // namespace clustermap::module_support
