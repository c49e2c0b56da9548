// Workers that check the writes of several commands together.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

class CheckGroups : public Scenario {
 protected:
  void submit_commands(Machine& machine, int count) {
    for (int index = 0; index < count; ++index) {
      pb::Command command = make_map_command(std::string(kGroupedCommand));
      command.set_is_priority(index % 5 == 0);
      requests.push_back(&client.submit_command(machine, command));
      if (index % 16 == 15) scheduler.run_for(scheduler.draw_duration(1ms));
    }
  }

  // Every result is sealed, and each epoch ends with a command after which some worker has checked the map.
  void expect_checked_epochs(const Machine& machine) {
    ASSERT_TRUE(scheduler.run_until([&] { return std::ranges::all_of(requests, &Client::Request::is_finished); }, 30s));
    std::map<EpochNumber, CommandIndex> last_indexes;
    for (const Client::Request* request : requests) {
      ASSERT_TRUE(request->result.has_value());
      CommandIndex& last_index = last_indexes[request->result->epoch()];
      last_index = std::max<CommandIndex>(last_index, request->result->command_index());
    }
    const auto is_sealed = [&] {
      return machine.get_node()->get_published_state().epoch >= last_indexes.rbegin()->first;
    };
    EXPECT_TRUE(scheduler.run_until(is_sealed, 1s));
    EXPECT_GT(last_indexes.size(), 5);
    for (const auto& [epoch, last_index] : last_indexes) {
      const auto has_checked = [&](const Machine* other) { return other->get_worker().has_checked_state(last_index); };
      EXPECT_TRUE(std::ranges::any_of(cluster.get_machines(), has_checked)) << "epoch " << epoch;
    }
  }

  std::vector<const Client::Request*> requests;
};
INSTANTIATE_TEST_SUITE_P(Seeds, CheckGroups, testing::Range(0, 8));

TEST_P(CheckGroups, PredictedResultsAreSealedOnlyAtTheEndOfAGroup) {
  submit_commands(*leader, 800);
  expect_checked_epochs(*leader);
}

TEST_P(CheckGroups, DecidedResultsAreSealedOnlyAtTheEndOfAGroup) {
  leader->stall_worker(2s);
  submit_commands(*leader, 800);
  expect_checked_epochs(*leader);
}

TEST_P(CheckGroups, ANewLeaderDoesNotSealWithinTheGroupOfItsPredecessor) {
  submit_commands(*followers[0], 400);
  crash_machines({leader});
  ASSERT_TRUE(scheduler.run_until([&] { return std::ranges::all_of(requests, &Client::Request::is_finished); }, 30s));
  submit_commands(*followers[0], 400);
  expect_checked_epochs(*followers[0]);
}

}  // namespace
}  // namespace clustermap::simulation
