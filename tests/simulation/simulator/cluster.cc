#include "simulator/cluster.h"

namespace clustermap::simulation {
namespace {

pb::PaxosConfiguration make_configuration(MemberId member_count) {
  pb::PaxosConfiguration configuration;
  for (MemberId member_id = 1; member_id <= member_count; ++member_id) {
    pb::PaxosMember& member = *configuration.add_members();
    member.set_id(member_id);
    member.set_address(make_address(member_id));
  }
  return configuration;
}

}  // namespace

std::string make_address(MemberId member_id) { return fmt::format("member-{}.invalid:7000", member_id); }

Cluster::Cluster(Scheduler& scheduler, const ClusterOptions& options)
    : scheduler_(scheduler),
      options_(options),
      network_(scheduler),
      checker_(*this, make_configuration(options.member_count)) {
  while (machines_.size() < options.member_count) add_machine();
}

Machine& Cluster::add_machine() {
  Machine& machine = machines_.emplace_back(*this, machines_.size() + 1, checker_.get_configuration());
  machine.start_process();
  return machine;
}

std::vector<Machine*> Cluster::get_machines() {
  std::vector<Machine*> machines;
  machines.reserve(machines_.size());
  for (Machine& machine : machines_) machines.push_back(&machine);
  return machines;
}

std::vector<Machine*> Cluster::get_members() {
  std::vector<Machine*> members = get_machines();
  std::erase_if(members, [&](const Machine* machine) {
    return paxos::find_member(checker_.get_configuration(), machine->get_id()) == nullptr;
  });
  return members;
}

Machine* Cluster::find_leader() {
  Machine* leader = nullptr;
  for (Machine& machine : machines_) {
    if (machine.get_node() == nullptr || machine.get_node()->get_leader_id() != machine.get_id()) continue;
    const paxos::Ballot ballot = machine.get_node()->get_core().get_ballot();
    if (leader == nullptr || ballot > leader->get_node()->get_core().get_ballot()) leader = &machine;
  }
  return leader;
}

void Cluster::set_member_links(MemberId member_id, Network::LinkState state) {
  for (const Machine& machine : machines_) {
    if (machine.get_id() != member_id) network_.set_pair_state(member_id, machine.get_id(), state);
  }
}

void Cluster::report_write(Machine& machine) {
  if (write_handler_) write_handler_(machine);
}

}  // namespace clustermap::simulation
