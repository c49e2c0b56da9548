// The leader's disk delays the lookup of a request id.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

class StalledLookup : public Scenario {
 protected:
  // Bypasses the client, which would choose the request id.
  const std::optional<pb::SubmitAnswer>& submit_command(const pb::Command& command) {
    auto& answer = answers.emplace_back();
    pb::ReplicaRequest::Submit submit;
    *submit.add_commands() = command;
    followers[0]->post_input([submit, &answer](replica::Node& node) {
      node.submit_commands(submit,
                           [&answer](const pb::ReplicaEvent::SubmitReply& reply) { answer = reply.answers(0); });
    });
    return answer;
  }

  void expect_same_result(const std::optional<pb::SubmitAnswer>& answer, const Client::Request& request) {
    ASSERT_TRUE(scheduler.run_until([&] { return answer && request.result; }, 2s));
    EXPECT_EQ(answer.value_or(pb::SubmitAnswer()).result().command_index(),
              request.result.value_or(pb::CommandResult()).command_index());
  }

  // Returns a request whose retry needs a read of `latency`.
  const Client::Request& apply_uncached_command(Duration latency) {
    const Client::Request& request = run_command(*leader, make_map_command("t/0"));
    scheduler.run_for(100ms);
    leader->set_uncached_table(store::Table::kResults);
    leader->set_history_read_latency(latency);
    return request;
  }

  std::deque<std::optional<pb::SubmitAnswer>> answers;
};
INSTANTIATE_TEST_SUITE_P(Seeds, StalledLookup, testing::Range(0, 3));

TEST_P(StalledLookup, DelaysNoOtherCommand) {
  const Client::Request& request = apply_uncached_command(300ms);
  const auto& retry = submit_command(request.command);
  scheduler.run_for(10ms);
  EXPECT_TRUE(run_command(*leader, make_map_command("t/1")).result);
  EXPECT_FALSE(retry);
  expect_same_result(retry, request);
  EXPECT_EQ(cluster.find_leader(), leader);
}

TEST_P(StalledLookup, LeaderTransfersLeadershipToAMemberThatAnswers) {
  const Client::Request& request = apply_uncached_command(60s);
  expect_same_result(submit_command(request.command), request);
  EXPECT_NE(cluster.find_leader(), leader);
}

TEST_P(StalledLookup, FindsAResultThatIsInstalledDuringTheRead) {
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(30ms);
  const Client::Request& request = client.submit_command(*leader, make_map_command("t/0"));
  scheduler.run_for(5ms);
  leader->set_uncached_table(store::Table::kRequests);
  leader->set_history_read_latency(200ms);
  expect_same_result(submit_command(request.command), request);
}

}  // namespace
}  // namespace clustermap::simulation
