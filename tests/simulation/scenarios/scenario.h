#pragma once

#include <gtest/gtest.h>

#include "simulator/client.h"

namespace clustermap::simulation {

// Five members with the default settings, after their first write. The parameter is the seed.
class Scenario : public testing::TestWithParam<int> {
 protected:
  using LinkState = Network::LinkState;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(wait_for_write(1s));
    scheduler.run_for(500ms + scheduler.draw_duration(100ms));
    leader = cluster.find_leader();
    followers = cluster.get_machines();
    std::erase(followers, leader);
    std::ranges::rotate(followers, followers.begin() + GetParam() % 4);
  }

  bool wait_for_write(Duration timeout) { return client.wait_for_write(cluster.get_machines(), timeout).has_value(); }

  bool wait_for_quorum(const Machine& machine) {
    return scheduler.run_until([&] { return machine.get_node()->has_quorum(); }, 5s);
  }

  // Returns the request once it is refused or has a result.
  const Client::Request& run_command(Machine& machine, pb::Command command) {
    const Client::Request& request = client.submit_command(machine, std::move(command));
    EXPECT_TRUE(scheduler.run_until([&] { return request.is_finished(); }, 5s));
    return request;
  }

  static void crash_machines(const std::vector<Machine*>& machines) {
    for (Machine* machine : machines) machine->crash_process(/*closes_connections=*/true);
  }

  static void start_machines(const std::vector<Machine*>& machines) {
    for (Machine* machine : machines) machine->start_process();
  }

  static const paxos::Core& get_core(const Machine* machine) { return machine->get_node()->get_core(); }
  uint64_t count_elections() const { return scheduler.get_event_counts().at("became_candidate"); }

  Scheduler scheduler{static_cast<uint64_t>(GetParam())};
  Cluster cluster{scheduler, {}};
  Client client{cluster};
  Machine* leader = nullptr;
  std::vector<Machine*> followers;
};

}  // namespace clustermap::simulation
