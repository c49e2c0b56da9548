#include "replica/faulted_commands.h"

#include <gtest/gtest.h>

#include "records/sha256.h"

namespace clustermap::replica {
namespace {

class FaultedCommandsTest : public testing::Test {
 protected:
  pb::CommandResult make_result(const std::string& body) {
    pb::CommandResult result;
    result.set_principal("sender");
    result.set_body_sha256(std::string(to_view(compute_sha256({body}))));
    result.set_command_index(++command_index);
    return result;
  }

  bool is_repetition(const std::string& body, const std::string& principal = "sender") const {
    pb::Command command;
    command.set_principal(principal);
    command.set_body(body);
    return commands.classify_command(command) == FaultClass::kSameBody;
  }

  FaultedCommands commands;
  uint64_t command_index = 0;
};

TEST_F(FaultedCommandsTest, ContainsOnlyThatBodyOfThatPrincipal) {
  commands.add_fault(make_result("poison"), 0, FaultClass::kNone);
  EXPECT_TRUE(is_repetition("poison"));
  EXPECT_FALSE(is_repetition("valid"));
  EXPECT_FALSE(is_repetition("poison", "other"));
}

TEST_F(FaultedCommandsTest, ForgetsAnAppliedCommandAndTheOldestOfMany) {
  for (int index = 0; index < 2000; ++index)
    commands.add_fault(make_result(std::to_string(index)), 0, FaultClass::kNone);
  commands.record_applied_command(make_result("1999"));
  EXPECT_FALSE(is_repetition("1999"));
  EXPECT_TRUE(is_repetition("1998"));
  EXPECT_FALSE(is_repetition("0"));
}

TEST_F(FaultedCommandsTest, SubjectOutlastsAnAppliedCommandAndExpiresAfterAMinute) {
  pb::Command command;
  command.set_principal("sender");
  command.mutable_traits()->set_subject_hash(7);
  EXPECT_EQ(commands.add_fault(make_result("poison"), 7, FaultClass::kNone), FaultClass::kSameSubject);
  pb::CommandResult result = make_result("valid");
  for (const int64_t time_ms : {59'000, 61'000}) {
    result.set_timestamp_ms(time_ms);
    commands.record_applied_command(result);
    EXPECT_EQ(commands.classify_command(command), time_ms < 60'000 ? FaultClass::kSameSubject : FaultClass::kNone);
  }
}

}  // namespace
}  // namespace clustermap::replica
