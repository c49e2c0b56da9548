#include "replica/faulted_commands.h"

#include <gtest/gtest.h>

#include "protocol/worker.pb.h"

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;

class FaultedCommandsTest : public testing::Test {
 protected:
  static pb::CommandResult make_result(const std::string& body) {
    pb::CommandResult result;
    result.set_principal("sender");
    result.set_body_sha256(std::string(to_view(compute_sha256({body}))));
    return result;
  }

  void add_fault(const std::string& body = "poison", const std::string& kind = "memory_exhausted") {
    pb::Reproducer reproducer;
    for (const char* key : {"p/input", "s/counter"}) reproducer.add_records()->set_key(key);
    pb::CommandResult result = make_result(body);
    result.set_command_index(++command_index);
    result.mutable_error()->mutable_fault()->set_kind(kind);
    commands.add_fault(result, reproducer.SerializeAsString(), records, now);
  }

  bool is_refused(const std::string& body = "poison", const std::string& principal = "sender") const {
    pb::Command command;
    command.set_principal(principal);
    command.set_body(body);
    return commands.check_repetition(command, records, now).has_value();
  }

  void change_record(std::string_view key) { records.put_record(key, std::to_string(++command_index)); }

  FaultedCommands commands;
  RecordSet records;
  uint64_t command_index = 0;
  paxos::Duration now{};
};

TEST_F(FaultedCommandsTest, RefusesOnlyThatBodyOfThatPrincipalWhileTheMapIsUnchanged) {
  add_fault();
  now += 24h;
  EXPECT_TRUE(is_refused());
  EXPECT_FALSE(is_refused("valid"));
  EXPECT_FALSE(is_refused("poison", "other"));
}

TEST_F(FaultedCommandsTest, AChangedInputPermitsOneRetryAndEachNewModuleAnother) {
  add_fault();
  change_record("p/input");
  EXPECT_FALSE(is_refused());
  for (int round = 0; round < 2; ++round) {
    add_fault();
    change_record("p/input");
    EXPECT_TRUE(is_refused());
    change_record(kModuleHashKey);
    EXPECT_FALSE(is_refused());
  }
}

TEST_F(FaultedCommandsTest, OtherChangesPermitARetryAfterADelayThatDoubles) {
  for (const auto delay : {1min, 2min, 4min}) {
    for (int copy = 0; copy < 3; ++copy) add_fault();
    change_record("s/counter");
    now += delay - 1s;
    EXPECT_TRUE(is_refused());
    now += 1s;
    EXPECT_FALSE(is_refused());
  }
}

TEST_F(FaultedCommandsTest, AFaultThatMachinesMayHaveCausedIsRetriedSoonOnTheSameMap) {
  for (const char* kind : {"sandbox_failure", "divergent"}) {
    for (const auto delay : {1s, 2s, 4s}) {
      add_fault(kind, kind);
      EXPECT_TRUE(is_refused(kind));
      now += delay;
      EXPECT_FALSE(is_refused(kind));
    }
  }
}

TEST_F(FaultedCommandsTest, ForgetsAnAppliedCommandAndTheOldestOfMany) {
  for (int index = 0; index < 2000; ++index) add_fault(std::to_string(index));
  commands.remove_command(make_result("1999"));
  EXPECT_FALSE(is_refused("1999"));
  EXPECT_TRUE(is_refused("1998"));
  EXPECT_FALSE(is_refused("0"));
}

}  // namespace
}  // namespace clustermap::replica
