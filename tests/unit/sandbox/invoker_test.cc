#include "sandbox/invoker.h"

#include <gmock/gmock.h>

#include "os/files.h"
#include "protocol/map_budget.h"
#include "unit/sandbox/invocations.h"

namespace clustermap::sandbox {
namespace {

using testing::HasSubstr;
using Outcome = pb::InvocationResult;

std::string format_writes(const Writes& writes) {
  std::string text;
  for (const pb::Write& write : writes) text += write.key() + (write.has_value() ? "=" + write.value() : "") + ";";
  return text;
}

// Runs every invocation in both engines, with guests/probe.cc as the module, and expects identical results.
class InvokerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(native.add_native_module(get_embedded_module()));
    RecordSet committed = make_module_records(get_embedded_module().wasm);
    for (const char* key : {"t/a", "t/b", "t/c"}) committed.put_record(key, "old");
    records = SpeculativeRecords(committed);
  }

  Outcome run_invocation(const pb::Invocation& invocation) {
    SpeculativeRecords copy = records;
    const Outcome interpreted = interpreter.run_invocation(copy, invocation);
    Outcome result = native.run_invocation(records, invocation);
    EXPECT_EQ(result.fuel_used(), interpreted.fuel_used());
    EXPECT_EQ(result.SerializeAsString(), interpreted.SerializeAsString());
    return result;
  }

  Outcome apply_script(const std::string& script) {
    return run_invocation(make_invocation(pb::Invocation::APPLY, script, ++command_index));
  }

  Outcome apply_kind(pb::Command::Kind kind, const std::string& body) {
    return run_invocation(make_invocation(pb::Invocation::APPLY, body, ++command_index, kind));
  }

  std::string query_script(const std::string& script) {
    return run_invocation(make_invocation(pb::Invocation::QUERY, script)).response();
  }

  Invoker native;
  Invoker interpreter;
  SpeculativeRecords records;
  CommandIndex command_index = 0;
};

TEST_F(InvokerTest, EachBugIsOneFaultKindAndLeavesNoWrite) {
  const std::pair<std::string, std::string> cases[] = {
      {"throw text", "exception"},
      {"throw_integer", "exception"},
      {"abort", "abort"},
      {"assert", "abort"},
      {"index", "abort"},
      {"load 0", "null_dereference"},
      {"store 0", "null_dereference"},
      {"load 0x100000", "out_of_bounds"},
      {"store 0xffffffff", "out_of_bounds"},
      {"fill 0xffff0 17", "out_of_bounds"},
      {"divide", "divide_by_zero"},
      {"overflow", "undefined_behavior"},
      {"call 99999", "undefined_behavior"},
      {"return 99", "undefined_behavior"},
      {"return 6", "invalid_map"},
      {"loop 0xffffffff", "fuel_exhausted"},
      {"grow 100\nfill 0x100000 0x600000", "fuel_exhausted"},
      {"allocate", "memory_exhausted"},
      {"recurse", "stack_overflow"},
      {"recurse_large", "stack_overflow"},
      {"put_large 1 65537", "output_limit"},
      {"add_fuel 9000000\nput_large 65 65536", "output_limit"},
      {"delete_from 16 1025", "output_limit"},
      {"add_fuel 9000000\ngrow 200\nwrite_output 0 16 0x800000", "output_limit"},
      {"read_input_to 0xffff0", "out_of_bounds"},
      {"get_to 0xffffe", "out_of_bounds"},
      {"seek_to 0xffffffff", "out_of_bounds"},
      {"get_from 16 0xffffffff", "out_of_bounds"},
      {"put_from 0xfffffff0 32", "out_of_bounds"},
      {"delete_from 0x100000 1", "out_of_bounds"},
      {"write_output 0 0xfffff 2", "out_of_bounds"},
      {"write_output 9 16 1", "invalid_host_call"},
      {"enter_stage 5", "invalid_host_call"},
      {"raise_fault 99", "invalid_host_call"},
      {"delete_from 16 0", "invalid_host_call"},
      {"put s/module/code other", "invalid_host_call"},
      {"delete s/module/hash", "invalid_host_call"},
  };
  for (const auto& [script, expected_kind] : cases) {
    SCOPED_TRACE(script);
    const Outcome result = apply_script("put t/a new\n" + script);
    EXPECT_EQ(result.verdict(), Outcome::FAULT);
    EXPECT_EQ(result.error().code(), "fault");
    EXPECT_EQ(result.error().fault().kind(), expected_kind);
    EXPECT_EQ(result.error().fault().stage(), "apply");
    EXPECT_EQ(format_writes(result.writes()), "");
    EXPECT_EQ(query_script("get t/a"), "old;");
  }
}

TEST_F(InvokerTest, FaultNamesModuleStageFunctionAndText) {
  const auto admit_script = [&](const std::string& script) {
    return run_invocation(make_invocation(pb::Invocation::ADMIT, script)).error().fault();
  };
  const pb::Fault exception = admit_script("throw no-such-pool");
  EXPECT_EQ(exception.module_hash(), compute_module_hash(get_embedded_module().wasm));
  EXPECT_EQ(exception.stage(), "validate");
  EXPECT_EQ(exception.function(), "clustermap::throw_exception");
  EXPECT_EQ(exception.detail(), "no-such-pool");

  const pb::Fault assertion = admit_script("enter_stage 1\nassert");
  EXPECT_EQ(assertion.stage(), "dry_run");
  EXPECT_EQ(assertion.function(), "clustermap::fail_assertion");
  EXPECT_THAT(assertion.detail(), HasSubstr("assertion failed: arguments.empty()"));
  EXPECT_THAT(admit_script("index").detail(), HasSubstr("index out of bounds"));
}

TEST_F(InvokerTest, EachInvocationGetsAFreshInstance) {
  // Enough iterations for the native engine to protect its dirty pages again.
  for (int iteration = 0; iteration < 3; ++iteration) {
    EXPECT_EQ(query_script("count\nload 0xf0000\nstore 0xf0000\ngrow 1\nload 0x100000\nstore 0x100000"), "1;0;16;0;");
    EXPECT_EQ(apply_script("fill 0x80000 0x80000\nload 0x100000").error().fault().kind(), "out_of_bounds");
    const auto invocation = make_invocation(pb::Invocation::QUERY, "count\nload 0xe0000\nstore 0xe0000");
    for (int count = 0; count < 500; ++count) ASSERT_EQ(native.run_invocation(records, invocation).response(), "1;0;");
  }
}

TEST_F(InvokerTest, MemoryGrowsExactlyToItsLimit) {
  const uint32_t free_page_count = abi::kMaxMemoryBytes / 65536 - 16;
  EXPECT_EQ(query_script("grow " + std::to_string(free_page_count) + "\ngrow 1"), "16;-1;");
}

TEST_F(InvokerTest, FuelLimitFollowsBodySizeAndTheFirstAddition) {
  const std::string script = "add_fuel 500000\nadd_fuel 500000\nloop 400000";
  const Outcome result = apply_script(script);
  EXPECT_EQ(result.verdict(), Outcome::OK);
  EXPECT_EQ(result.fuel_limit(), abi::kBaseFuel + abi::kFuelPerBodyByte * script.size() + 500'000);
  EXPECT_THAT(result.fuel_used(), testing::AllOf(testing::Gt(400'000), testing::Lt(402'000)));
  EXPECT_EQ(apply_script("add_fuel 0xffffffffffffffff").fuel_limit(), abi::kMaxCommandFuel);
}

TEST_F(InvokerTest, NoCommandUsesMoreFuelThanTheLeaderAdmitted) {
  const auto apply_with_limit = [this](const std::string& script, uint64_t fuel_limit) {
    pb::Invocation invocation = make_invocation(pb::Invocation::APPLY, script, ++command_index);
    invocation.mutable_command()->set_fuel_limit(fuel_limit);
    return run_invocation(invocation);
  };
  const std::string script = "add_fuel 5000000\nput t/a new\nloop 400000";
  const Outcome result = apply_with_limit(script, 300'000);
  EXPECT_EQ(result.error().code(), "fuel_underestimated");
  EXPECT_FALSE(result.error().has_fault());
  EXPECT_EQ(result.fuel_used(), 300'000);
  EXPECT_GT(result.fuel_limit(), 5'000'000);
  EXPECT_EQ(query_script("get t/a"), "old;");
  EXPECT_EQ(apply_with_limit(script, 500'000).verdict(), Outcome::OK);
  EXPECT_EQ(apply_with_limit("add_fuel 1000\nloop 400000", 300'000).error().fault().kind(), "fuel_exhausted");
}

TEST_F(InvokerTest, WritesAreOrderedAndOmitThoseThatChangeNothing) {
  const Outcome result = apply_script("put t/z 1\nput t/z 2\nput t/a old\ndelete t/b\ndelete t/absent\nput t/d 3");
  EXPECT_EQ(format_writes(result.writes()), "t/b;t/d=3;t/z=2;");
}

TEST_F(InvokerTest, ReadsSeeOwnWritesOverSpeculativeWritesOverCommittedRecords) {
  apply_script("delete t/a\nput t/b speculative\nput t/d speculative\nput t/e speculative");
  EXPECT_EQ(query_script("delete t/c\ndelete t/d\nput t/f own\nlist t/"), "t/b;t/e;t/f;");
  EXPECT_EQ(query_script("put t/e own\nget t/a\nget t/b\nget t/c\nget t/e"), "absent;speculative;old;own;");
}

TEST_F(InvokerTest, InstallDropsOnlyEarlierSpeculativeWritesAndDoesNotChangeFuel) {
  const Outcome first = apply_script("put t/a first\ndelete t/b");
  apply_script("put t/a second");
  const auto query = make_invocation(pb::Invocation::QUERY, "get t/a\nlist t/");
  const Outcome before = run_invocation(query);
  EXPECT_EQ(before.response(), "second;t/a;t/c;");
  install_writes(records, 1, first.writes());
  EXPECT_EQ(run_invocation(query).SerializeAsString(), before.SerializeAsString());
  records.discard_speculative_writes();
  EXPECT_EQ(run_invocation(query).response(), "first;t/a;t/c;");
}

TEST_F(InvokerTest, OnlyASuccessfulApplyKeepsWrites) {
  EXPECT_EQ(run_invocation(make_invocation(pb::Invocation::ADMIT, "put t/a new")).writes_size(), 0);
  const Outcome conflict = apply_script("put t/a new\nwrite_output 2 16 5000\nreturn 5");
  EXPECT_EQ(conflict.verdict(), Outcome::CONFLICT);
  EXPECT_EQ(conflict.error().message().size(), abi::kMaxErrorBytes);
  EXPECT_EQ(conflict.writes_size(), 0);
  EXPECT_EQ(query_script("get t/a"), "old;");
}

TEST_F(InvokerTest, ReproducerRepeatsTheFaultOnItsOwnRecords) {
  apply_script("put t/d speculative\nput p/unread value");
  const std::string script = "delete t/b\nlist t/\nget t/absent\nput t/a new\nget t/a\ndivide";
  const Outcome original = apply_script(script);
  pb::Reproducer reproducer;
  ASSERT_TRUE(reproducer.ParseFromString(original.error().fault().reproducer()));
  EXPECT_EQ(format_writes(reproducer.records()), "t/a=old;t/c=old;t/d=speculative;");

  records = SpeculativeRecords(make_module_records(get_embedded_module().wasm));
  install_writes(records, 0, reproducer.records());
  reproducer.mutable_invocation()->mutable_command()->set_body(script);
  EXPECT_EQ(run_invocation(reproducer.invocation()).SerializeAsString(), original.SerializeAsString());
}

TEST_F(InvokerTest, ReproducerOmitsALargeReadSet) {
  apply_script("put_large 1 40000");
  pb::Reproducer reproducer;
  ASSERT_TRUE(reproducer.ParseFromString(apply_script("get t/0\nabort").error().fault().reproducer()));
  EXPECT_FALSE(reproducer.has_records());
  EXPECT_LT(reproducer.ByteSizeLong(), 100);
}

TEST_F(InvokerTest, ActivationChecksTheMapWithTheNewModuleOnly) {
  const std::string trapping_wasm = os::read_file(WASM_DIRECTORY "/trapping/module.wasm");
  const std::string probe_wasm(get_embedded_module().wasm);
  const Outcome refusal =
      apply_kind(pb::Command::ACTIVATE_MODULE, os::read_file(WASM_DIRECTORY "/failing_constructor/module.wasm"));
  EXPECT_EQ(refusal.error().fault().stage(), "check_map");
  EXPECT_EQ(refusal.error().fault().detail(), "the constructor failed");
  RecordSet invalid_records = make_module_records(trapping_wasm);
  invalid_records.put_record("t/invalid", "value");
  records = SpeculativeRecords(invalid_records);
  EXPECT_EQ(apply_kind(pb::Command::ACTIVATE_MODULE, probe_wasm).error().fault().kind(), "invalid_map");

  records = SpeculativeRecords(make_module_records(trapping_wasm));
  EXPECT_EQ(apply_script("count").error().fault().detail(), "this module always traps");
  const auto admission = make_invocation(pb::Invocation::ADMIT, probe_wasm, 0, pb::Command::ACTIVATE_MODULE);
  EXPECT_EQ(run_invocation(admission).verdict(), Outcome::OK);
  EXPECT_EQ(apply_script("count").verdict(), Outcome::FAULT);
  EXPECT_EQ(apply_kind(pb::Command::ACTIVATE_MODULE, probe_wasm).writes_size(), 4);
  EXPECT_EQ(query_script("count"), "1;");
}

TEST_F(InvokerTest, RefusesAnUnsupportedModule) {
  std::string wasm(get_embedded_module().wasm);
  wasm.replace(wasm.find("host_v4"), 7, "host_v5");
  const Outcome result = apply_kind(pb::Command::ACTIVATE_MODULE, wasm);
  EXPECT_EQ(result.error().code(), "unsupported_module");
  EXPECT_THAT(result.error().message(), HasSubstr("needs the host interface host_v5"));
  for (const std::string& body : {std::string("text"), wasm.substr(0, 8), wasm.substr(0, 1000)}) {
    EXPECT_EQ(apply_kind(pb::Command::ACTIVATE_MODULE, body).error().code(), "unsupported_module");
  }
  EXPECT_EQ(query_script("count"), "1;");
}

TEST_F(InvokerTest, TheBudgetStopsADefectiveModuleAndCountsUninstalledWrites) {
  const std::string budget = [&] {
    pb::MapBudget limits;
    limits.set_max_records(32);
    return limits.SerializeAsString();
  }();
  ASSERT_EQ(apply_kind(pb::Command::SET_BUDGET, budget).verdict(), Outcome::OK);
  EXPECT_EQ(apply_script("put s/module/budget none").error().fault().kind(), "invalid_host_call");
  // The map has the three records of the fixture, the module's two and the budget.
  EXPECT_EQ(apply_script("put_large 27 1").error().code(), "limit_exceeded");
  const Outcome fill = apply_script("put_large 26 1");
  ASSERT_EQ(fill.writes_size(), 26);
  EXPECT_EQ(apply_script("put t/x 1").error().code(), "limit_exceeded");
  EXPECT_EQ(apply_script("put t/x 1\ndelete t/a").verdict(), Outcome::OK);

  EXPECT_EQ(apply_script("declare_priority\nput_large 29 1").error().code(), "limit_exceeded");
  EXPECT_EQ(apply_script("declare_priority\nput_large 28 1").verdict(), Outcome::OK);
  pb::Invocation liveness = make_invocation(pb::Invocation::APPLY, "put_large 30 1", ++command_index);
  liveness.mutable_command()->set_principal(std::string(kControllerPrincipal));
  EXPECT_EQ(run_invocation(liveness).verdict(), Outcome::OK);
  EXPECT_EQ(apply_script("put t/b new").verdict(), Outcome::OK);
}

// Renames the imports and the format export of a module.
Outcome run_seeking_module(char version_digit, char format_digit) {
  std::string wasm = os::read_file(WASM_DIRECTORY "/seeking/module.wasm");
  for (size_t offset = 0; (offset = wasm.find("host_v4", offset)) != std::string::npos; ++offset) {
    wasm[offset + 6] = version_digit;
  }
  wasm[wasm.find(abi::kRecordFormatExportPrefix) + std::strlen(abi::kRecordFormatExportPrefix)] = format_digit;
  RecordSet committed = make_module_records(wasm);
  pb::MapBudget budget;
  budget.set_max_records(1);
  committed.put_record(kMapBudgetKey, budget.SerializeAsString());
  SpeculativeRecords records(committed);
  return Invoker().run_invocation(records, make_invocation(pb::Invocation::APPLY, ""));
}

TEST(HostInterfaceTest, EachVersionKeepsItsPricesAndLimits) {
  const Outcome outcome = run_seeking_module('4', '5');
  EXPECT_EQ(outcome.error().code(), "limit_exceeded");
  EXPECT_EQ(outcome.fuel_limit(), 100'000'000);
  EXPECT_EQ(outcome.fuel_used(), 1 + 8 + 108 + 208 + 408);
}

TEST(HostInterfaceTest, TheModuleOfRelease05OrEarlierIsRefusedByName) {
  for (const auto& [version_digit, format_digit] : {std::pair('1', '1'), {'2', '2'}, {'3', '3'}, {'3', '4'}}) {
    const pb::CommandError error = run_seeking_module(version_digit, format_digit).error();
    EXPECT_EQ(error.code(), "unsupported_module");
    EXPECT_THAT(error.message(), HasSubstr("release 0.5 or earlier"));
    EXPECT_TRUE(error.retryable());
  }
}

TEST_F(InvokerTest, WriteSetKindsCannotReplaceTheModule) {
  pb::WriteSet write_set;
  add_write(*write_set.mutable_writes(), "t/z", "new");
  add_write(*write_set.mutable_writes(), "t/b", "old");
  add_write(*write_set.mutable_writes(), "t/a", std::nullopt);
  EXPECT_EQ(format_writes(apply_kind(pb::Command::REPAIR, write_set.SerializeAsString()).writes()), "t/a;t/z=new;");
  EXPECT_EQ(apply_kind(pb::Command::ADD_MEMBER, "\xff").verdict(), Outcome::MALFORMED);
  EXPECT_EQ(apply_kind(pb::Command::TRANSFER_LEADER, "").verdict(), Outcome::OK);

  add_write(*write_set.mutable_writes(), kModuleHashKey, "hash");
  const std::string body = write_set.SerializeAsString();
  EXPECT_EQ(apply_kind(pb::Command::REPAIR, body).verdict(), Outcome::INVALID);
  EXPECT_EQ(apply_kind(pb::Command::BOOTSTRAP, body).error().code(), "already_bootstrapped");
  records = SpeculativeRecords();
  EXPECT_EQ(apply_script("count").error().code(), "no_module");
  EXPECT_EQ(format_writes(apply_kind(pb::Command::BOOTSTRAP, body).writes()), "s/module/hash=hash;t/b=old;t/z=new;");
}

}  // namespace
}  // namespace clustermap::sandbox
