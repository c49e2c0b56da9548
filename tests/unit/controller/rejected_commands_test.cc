#include "controller/rejected_commands.h"

#include <gmock/gmock.h>

namespace clustermap::controller {
namespace {

using namespace std::chrono_literals;

class Rejections : public testing::Test {
 protected:
  // An empty element of `error_messages` stands for an applied command.
  void add_answers(const std::vector<std::string>& error_messages, ServiceTime now) {
    google::protobuf::RepeatedPtrField<pb::SubmitAnswer> answers;
    for (const std::string& message : error_messages) {
      pb::CommandResult& result = *answers.Add()->mutable_result();
      if (!message.empty()) result.mutable_error()->set_message(message);
    }
    rejections.add_answers(bodies, answers, now);
  }

  std::string get_warning_message(ServiceTime now) const {
    google::protobuf::RepeatedPtrField<pb::ReplicaStatus::Warning> warnings;
    rejections.append_warning(now, warnings);
    return warnings.empty() ? "" : std::string(warnings[0].message());
  }

  const CommandBodies bodies{R"({"id":1,"type":"daemon.boot"})", R"({"id":2,"type":"daemon.boot"})"};
  RejectedCommands rejections;
};

TEST_F(Rejections, WarningQuotesTheLatestRejectionAfterTheDelay) {
  add_answers({"first cause", "other cause"}, 0s);
  add_answers({"second cause", "other cause"}, 3s);
  EXPECT_EQ(get_warning_message(4s), "");
  EXPECT_EQ(get_warning_message(5s), "the controller's daemon.boot is rejected: second cause; 1 more are rejected");
}

TEST_F(Rejections, WarningEndsOnceEachCommandIsAppliedOrNoLongerPending) {
  add_answers({"first cause", "other cause"}, 0s);
  add_answers({"", "other cause"}, 9s);
  rejections.retain_commands(bodies);
  EXPECT_EQ(get_warning_message(9s), "the controller's daemon.boot is rejected: other cause");
  rejections.retain_commands({bodies[0]});
  EXPECT_EQ(get_warning_message(9s), "");
}

}  // namespace
}  // namespace clustermap::controller
