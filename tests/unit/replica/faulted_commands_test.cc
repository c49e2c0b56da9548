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
    return commands.contains(command);
  }

  FaultedCommands commands;
  uint64_t command_index = 0;
};

TEST_F(FaultedCommandsTest, ContainsOnlyThatBodyOfThatPrincipal) {
  commands.add_fault(make_result("poison"));
  EXPECT_TRUE(is_repetition("poison"));
  EXPECT_FALSE(is_repetition("valid"));
  EXPECT_FALSE(is_repetition("poison", "other"));
}

TEST_F(FaultedCommandsTest, ForgetsAnAppliedCommandAndTheOldestOfMany) {
  for (int index = 0; index < 2000; ++index) commands.add_fault(make_result(std::to_string(index)));
  commands.remove_command(make_result("1999"));
  EXPECT_FALSE(is_repetition("1999"));
  EXPECT_TRUE(is_repetition("1998"));
  EXPECT_FALSE(is_repetition("0"));
}

}  // namespace
}  // namespace clustermap::replica
