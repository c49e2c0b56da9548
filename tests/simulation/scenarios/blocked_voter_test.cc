// Majorities that need a lagging voter which does not ask to defer its history.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

using store::Series;

class BlockedVoter : public testing::TestWithParam<int> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.member_count = 3};
    options.settings.history_deferral_delay = 0s;
    options.settings.max_unresolved_commands = 4;
    options.settings.paxos.retained_bytes = 1000;
    return options;
  }

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(client.wait_for_write(cluster.get_machines(), 1s));
    scheduler.run_for(500ms);
    leader = cluster.find_leader();
  }

  void apply_commands(int count) {
    for (; count > 0; --count) {
      requests.push_back(&client.submit_command(*leader, make_map_command("t/0")));
      ASSERT_TRUE(scheduler.run_until([&] { return requests.back()->result.has_value(); }, 5s));
    }
  }

  Machine& get_follower(int index) { return cluster.get_machine((leader->get_id() + index) % 3 + 1); }
  static const store::History& get_history(const Machine& machine) {
    return machine.get_node()->get_store().get_history();
  }

  void expect_all_request_ids(const Machine& machine) {
    ASSERT_TRUE(scheduler.run_until([&] { return !get_history(machine).lacks_request_ids(); }, 60s));
    const auto has_result = [&](const Client::Request* request) {
      const std::string key = store::make_request_key(request->command.principal(), request->command.request_id());
      return get_history(machine).find_result(key).has_value();
    };
    EXPECT_TRUE(std::ranges::all_of(requests, has_result));
  }

  // `suspect` starts with an empty disk while its only reachable peer has every result, but a gap in the commands.
  void expect_whole_history_after_leader_outage(Machine& suspect, Machine& incomplete) {
    incomplete.crash_process(/*closes_connections=*/true);
    apply_commands(20000);
    suspect.replace_disk({});
    cluster.get_network().set_conditions({.latency = 20ms});
    leader->set_chunk_byte_delay(5us);
    incomplete.start_process();
    const auto lacks_only_bodies = [&] {
      return get_history(incomplete).has_gap(Series::kCommands) && !get_history(incomplete).lacks_request_ids();
    };
    ASSERT_TRUE(scheduler.run_until(lacks_only_bodies, 60s));
    const uint64_t first_row = get_history(*leader).get_range(Series::kCommands).first();

    leader->crash_process(/*closes_connections=*/true);
    suspect.start_process();
    scheduler.run_for(20s);
    leader->set_chunk_byte_delay({});
    leader->start_process();
    for (const Machine* machine : {&incomplete, &suspect}) {
      const auto is_complete = [&] { return !machine->get_node()->is_suspect() && !get_history(*machine).has_gaps(); };
      ASSERT_TRUE(scheduler.run_until(is_complete, 60s));
      EXPECT_EQ(get_history(*machine).get_range(Series::kCommands).first(), first_row);
    }
  }

  Scheduler scheduler{static_cast<uint64_t>(GetParam())};
  Cluster cluster{scheduler, make_options()};
  Client client{cluster};
  Machine* leader = nullptr;
  std::vector<const Client::Request*> requests;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BlockedVoter, testing::Range(0, 2));

TEST_P(BlockedVoter, WithASuspectDiskWaitsForTheWholeHistory) {
  expect_whole_history_after_leader_outage(get_follower(0), get_follower(1));
}

TEST_P(BlockedVoter, ThatMissedItsPromotionDefersItsHistory) {
  Machine& promoted = cluster.add_machine();
  const auto is_learner_at = [&](const Machine& machine) {
    const auto& members = machine.get_node()->get_core().get_configuration().members();
    return std::ranges::any_of(members, &pb::PaxosMember::learner);
  };
  cluster.get_network().set_conditions({.latency = 20ms});
  client.submit_command(*leader, make_member_command(pb::Command::ADD_MEMBER, promoted.get_id()));
  ASSERT_TRUE(scheduler.run_until([&] { return is_learner_at(*leader); }, 5s));
  ASSERT_TRUE(scheduler.run_until([&] { return !is_learner_at(*leader); }, 20s));
  promoted.crash_process(/*closes_connections=*/true);
  cluster.get_network().set_conditions({});
  apply_commands(5000);

  get_follower(0).crash_process(/*closes_connections=*/true);
  // The whole history would take minutes.
  for (Machine* sender : {leader, &get_follower(1)}) sender->set_chunk_byte_delay(200us);
  promoted.start_process();
  ASSERT_TRUE(is_learner_at(promoted));
  ASSERT_TRUE(client.wait_for_write({leader, &get_follower(1)}, 30s));
  for (Machine* sender : {leader, &get_follower(1)}) sender->set_chunk_byte_delay({});
  expect_all_request_ids(promoted);
}

}  // namespace
}  // namespace clustermap::simulation
