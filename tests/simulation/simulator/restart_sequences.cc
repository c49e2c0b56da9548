#include "simulator/restart_sequences.h"

namespace clustermap::simulation {
namespace {

constexpr Duration kProgressTimeout = 20s;

void change_membership(Cluster& cluster, Client& client, pb::Command::Kind kind, MemberId member_id,
                       const std::function<bool(const pb::PaxosMember*)>& is_done) {
  Scheduler& scheduler = cluster.get_scheduler();
  const Duration deadline = scheduler.get_time() + kProgressTimeout;
  const auto has_changed = [&] {
    return is_done(paxos::find_member(cluster.get_checker().get_configuration(), member_id));
  };
  while (!has_changed()) {
    check_invariant(scheduler.get_time() < deadline, "liveness: the change of member {} is not chosen", member_id);
    if (Machine* leader = cluster.find_leader()) client.submit_command(*leader, make_member_command(kind, member_id));
    scheduler.run_until(has_changed, 1s);
  }
}

void restart_machines(Cluster& cluster, Client& client, const std::vector<Machine*>& machines, std::string_view name) {
  for (Machine* machine : cluster.get_machines()) machine->crash_process(/*closes_connections=*/true);
  cluster.get_scheduler().record_event(name, "count={}", machines.size());
  for (Machine* machine : machines) {
    machine->start_process();
    cluster.get_scheduler().run_for(cluster.get_scheduler().draw_duration(200ms));
  }
  check_invariant(client.wait_for_write(machines, kProgressTimeout).has_value(), "liveness: no write after {}", name);
}

}  // namespace

void restart_after_missed_replacements(Cluster& cluster, Client& client) {
  Scheduler& scheduler = cluster.get_scheduler();
  std::vector<Machine*> others = cluster.get_members();
  const size_t member_count = others.size();
  if (member_count < 3) return;
  const auto take_machine = [&] {
    Machine* machine = scheduler.draw_element(others);
    std::erase(others, machine);
    return machine;
  };
  std::vector<Machine*> majority{take_machine()};
  majority.front()->crash_process(/*closes_connections=*/true);
  while (majority.size() <= member_count / 2) {
    Machine* added = majority.emplace_back(&cluster.add_machine());
    change_membership(cluster, client, pb::Command::ADD_MEMBER, added->get_id(),
                      [](const pb::PaxosMember* member) { return member != nullptr && !member->learner(); });
    change_membership(cluster, client, pb::Command::REMOVE_MEMBER, take_machine()->get_id(),
                      [](const pb::PaxosMember* member) { return member == nullptr; });
  }
  check_invariant(client.wait_for_write({majority.back()}, kProgressTimeout).has_value(),
                  "liveness: no write succeeds");
  scheduler.run_for(500ms);
  restart_machines(cluster, client, majority, "restart_with_lagging_member");
}

void restart_copies_without_learner(Cluster& cluster, Client& client) {
  const std::vector<Machine*> voters = cluster.get_members();
  Machine& learner = cluster.add_machine();
  learner.crash_process(/*closes_connections=*/true);
  change_membership(cluster, client, pb::Command::ADD_MEMBER, learner.get_id(),
                    [](const pb::PaxosMember* member) { return member != nullptr; });
  for (Machine* machine : voters) machine->copy_disk();
  restart_machines(cluster, client, voters, "restart_from_copies");
}

}  // namespace clustermap::simulation
