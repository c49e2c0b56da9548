#pragma once

#include "simulator/checker.h"
#include "simulator/network.h"

namespace clustermap::simulation {

struct ClusterOptions {
  MemberId member_count = 5;
  replica::Settings settings{};
  Duration tick_interval = 10ms;
  Duration max_step_delay = 50us;  // Inputs that arrive within it share one flush.
  bool has_generation = false;     // Without one, the rules for copies, reboots and claims are off.
};

std::string make_address(MemberId member_id);

// Machines, numbered from 1, and the network between them.
class Cluster {
 public:
  // Starts all members with empty disks.
  Cluster(Scheduler& scheduler, const ClusterOptions& options);

  Scheduler& get_scheduler() { return scheduler_; }
  const ClusterOptions& get_options() const { return options_; }
  Network& get_network() { return network_; }
  Checker& get_checker() { return checker_; }
  Machine& get_machine(MemberId member_id) { return machines_.at(member_id - 1); }
  // Including removed members and those that have not joined yet.
  std::vector<Machine*> get_machines();
  // The machines of the latest chosen configuration.
  std::vector<Machine*> get_members();
  // The running leader with the highest ballot, or null.
  Machine* find_leader();

  // Starts a machine that is not a member yet.
  Machine& add_machine();
  // Sets the links in both directions between `member_id` and every other machine.
  void set_member_links(MemberId member_id, Network::LinkState state);
  // `handler` runs after every step that starts a disk write or adds a tentative entry, and may crash the machine.
  void set_write_handler(std::function<void(Machine&)> handler) { write_handler_ = std::move(handler); }
  void report_write(Machine& machine);

 private:
  Scheduler& scheduler_;
  const ClusterOptions options_;
  Network network_;
  Checker checker_;
  std::deque<Machine> machines_;
  std::function<void(Machine&)> write_handler_;
};

}  // namespace clustermap::simulation
