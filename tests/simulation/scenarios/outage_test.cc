// Commands that are open while the log cannot advance.
#include "base/evidence.h"
#include "scenario.h"

namespace clustermap::simulation {
namespace {

class Outage : public Scenario {
 protected:
  // Submits a guarded command, and ends the quorum for longer than its evidence is valid.
  bool is_command_applied_after_outage() {
    pb::Command command = make_map_command("t/0");
    command.set_evidence(abi::encode_deadline(leader->get_node()->get_status().expiry_time_ms()));
    const auto& request = client.submit_command(*leader, command);
    const std::string request_key = store::make_request_key("operator", request.command.request_id());
    const auto has_result = [&] {
      return static_cast<bool>(leader->get_node()->get_store().get_history().find_result(request_key));
    };
    scheduler.run_for(100ms);
    for (Machine* machine : followers) machine->set_paused(true);
    scheduler.run_for(20s);
    EXPECT_FALSE(has_result());
    for (Machine* machine : followers) {
      machine->set_sync_latency(1ms);
      machine->set_paused(false);
    }
    EXPECT_TRUE(wait_for_write(5s));
    scheduler.run_for(1s);
    return has_result();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Outage, testing::Range(0, 2));

TEST_P(Outage, InheritedCommandWithExpiredEvidenceIsRejected) {
  for (Machine* machine : cluster.get_machines()) machine->stall_worker(2s);
  EXPECT_FALSE(is_command_applied_after_outage());
}

// That result may have been chosen, so a new leader must adopt it. This is why no command whose evidence can expire
// permits the erasure of a disk: see map/tombstones.h.
TEST_P(Outage, AcceptedResultWithExpiredEvidenceIsApplied) {
  for (Machine* machine : followers) machine->set_sync_latency(80ms);
  EXPECT_TRUE(is_command_applied_after_outage());
}

TEST_P(Outage, QueueTimeoutIsRefusedBesideAdmittedCommand) {
  for (Machine* machine : cluster.get_machines()) machine->stall_worker(5500ms);
  pb::ReplicaRequest::Submit submit;
  for (const char* request_id : {"admitted", "second", "third", "queued"}) {
    pb::Command& command = *submit.add_commands() = make_map_command("t/0");
    command.set_principal("operator");
    command.set_request_id(request_id);
    command.set_fuel_limit(cluster.get_options().settings.max_unresolved_fuel);
  }
  pb::ReplicaEvent::SubmitReply reply;
  leader->post_input([&](replica::Node& node) {
    node.submit_commands(submit, [&](const pb::ReplicaEvent::SubmitReply& received) { reply = received; });
  });
  ASSERT_TRUE(scheduler.run_until([&] { return !reply.answers().empty(); }, 10s));
  EXPECT_TRUE(reply.answers(0).has_result());
  EXPECT_TRUE(reply.answers(3).has_refused());
}

}  // namespace
}  // namespace clustermap::simulation
