#include "simulator/fault_sequences.h"

namespace clustermap::simulation {
namespace {

using LinkState = Network::LinkState;

Machine& take_random_machine(Scheduler& scheduler, std::vector<Machine*>& machines) {
  Machine* machine = scheduler.draw_element(machines);
  std::erase(machines, machine);
  return *machine;
}

// With a fast network, all steps fit into one election timeout, and a vote can overtake the next sync.
void set_latencies(Cluster& cluster, Duration sync_latency) {
  cluster.get_network().set_conditions({});
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(sync_latency);
  cluster.get_scheduler().run_for(300ms);  // Earlier messages arrive.
}

}  // namespace

void isolate_successive_leaders(Cluster& cluster, Client& client) {
  Scheduler& scheduler = cluster.get_scheduler();
  set_latencies(cluster, scheduler.draw_duration(30ms));
  Machine* first_leader = cluster.find_leader();
  if (first_leader == nullptr) return;

  cluster.set_member_links(first_leader->get_id(), LinkState::kDropping);
  client.submit_command(*first_leader, make_map_command("t/0"));
  const auto has_successor = [&] { return cluster.find_leader() != nullptr && cluster.find_leader() != first_leader; };
  if (!scheduler.run_until(has_successor, 2s)) return;

  const MemberId successor_id = cluster.find_leader()->get_id();
  scheduler.record_event("successor_isolated", "member={}", successor_id);
  cluster.set_member_links(first_leader->get_id(), LinkState::kOpen);
  cluster.set_member_links(successor_id, LinkState::kDropping);
  scheduler.run_for(1s);
}

void wipe_unannounced_voter(Cluster& cluster, Client& client) {
  Scheduler& scheduler = cluster.get_scheduler();
  Network& network = cluster.get_network();
  set_latencies(cluster, scheduler.draw_duration(30ms));
  std::vector<Machine*> others = cluster.get_members();
  Machine* leader = cluster.find_leader();
  if (leader == nullptr || std::ranges::any_of(others, &Machine::has_lost_data)) return;
  std::erase(others, leader);
  Machine& wiped = take_random_machine(scheduler, others);
  const MemberId leader_id = leader->get_id();
  const MemberId receiver_id = take_random_machine(scheduler, others).get_id();
  const MemberId last_voter_id = take_random_machine(scheduler, others).get_id();

  // The entry stays tentative at the leader, which receives nothing.
  for (const Machine* machine : cluster.get_machines())
    cluster.set_member_links(machine->get_id(), LinkState::kDropping);
  network.set_link_state(leader_id, wiped.get_id(), LinkState::kOpen);
  network.set_link_state(leader_id, receiver_id, LinkState::kOpen);
  network.set_link_state(leader_id, last_voter_id, LinkState::kBuffering);
  network.set_link_state(wiped.get_id(), receiver_id, LinkState::kOpen);
  network.set_link_state(last_voter_id, receiver_id, LinkState::kOpen);
  client.submit_command(*leader, make_map_command("t/0"));
  scheduler.run_for(50ms);

  wiped.set_sync_latency(scheduler.draw_duration(50ms));
  wiped.replace_disk({});
  wiped.start_process();
  cluster.set_member_links(wiped.get_id(), LinkState::kOpen);
  network.set_pair_state(wiped.get_id(), receiver_id, LinkState::kDropping);
  const auto has_recovered = [&] { return wiped.get_node()->get_core().get_state() != paxos::State::kRecovering; };
  const bool is_vote_after_recovery =
      scheduler.run_until(has_recovered, scheduler.draw_chance(0.5) ? 1s : scheduler.draw_duration(40ms));
  if (is_vote_after_recovery) cluster.set_member_links(wiped.get_id(), LinkState::kDropping);

  scheduler.record_event("last_voter_connected", "member={}", last_voter_id);
  network.set_pair_state(wiped.get_id(), last_voter_id, LinkState::kDropping);
  network.set_link_state(leader_id, last_voter_id, LinkState::kOpen);
  scheduler.run_for(100ms);
  // What the second round of the recovery adopts from the last voter may be unsynced at its end.
  wiped.set_sync_latency(scheduler.draw_duration(600ms));
  network.set_pair_state(wiped.get_id(), last_voter_id, LinkState::kOpen);
  scheduler.run_until(has_recovered, 1s);
  for (const Machine* machine : others) network.set_pair_state(leader_id, machine->get_id(), LinkState::kOpen);
  client.start_read(*leader);
  scheduler.run_for(200ms);
}

}  // namespace clustermap::simulation
