#include "simulator/fault_injector.h"

#include <fmt/ranges.h>

#include <bitset>

namespace clustermap::simulation {
namespace {

constexpr size_t kMaxAddedMachineCount = 3;

NetworkConditions draw_network_conditions(Scheduler& scheduler) {
  const auto latency = scheduler.draw_element<Duration>({100us, 2ms, 15ms, 50ms});
  return {.latency = latency,
          .jitter = latency / 2,
          .loss_probability = scheduler.draw_element<double>({0, 0, 0.01, 0.2}),
          .duplicate_probability = scheduler.draw_element<double>({0, 0.01, 0.2}),
          .reorder_probability = scheduler.draw_element<double>({0, 0.02, 0.3}),
          .max_reorder_delay = scheduler.draw_element<Duration>({10ms, 300ms, 3s})};
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, Client& client)
    : cluster_(cluster),
      scheduler_(cluster.get_scheduler()),
      client_(client),
      max_fault_interval_(scheduler_.draw_element<Duration>({200ms, 600ms, 2s})),
      max_fault_duration_(scheduler_.draw_element<Duration>({500ms, 1500ms, 4s})),
      sync_latency_(scheduler_.draw_element<Duration>({200us, 3ms, 30ms})),
      min_voter_count_(static_cast<int>(cluster.get_options().member_count)) {
  const bool rotates_majority = scheduler_.draw_chance(0.5);
  std::vector<Fault> fault_kinds{&FaultInjector::crash_process, &FaultInjector::wipe_disk,
                                 &FaultInjector::roll_back_disk, &FaultInjector::change_membership};
  if (!rotates_majority) {
    fault_kinds.insert(fault_kinds.end(), {&FaultInjector::crash_all_processes, &FaultInjector::pause_process,
                                           &FaultInjector::isolate_machine, &FaultInjector::split_network,
                                           &FaultInjector::cut_random_links, &FaultInjector::slow_disk,
                                           &FaultInjector::fill_disk, &FaultInjector::break_worker,
                                           &FaultInjector::transfer_leadership, &FaultInjector::wipe_sole_acceptor});
  }
  faults_.resize(2 + scheduler_.draw_number(fault_kinds.size()));
  for (Fault& fault : faults_) fault = scheduler_.draw_element(fault_kinds);
  if (std::ranges::count(faults_, &FaultInjector::change_membership) > 0) {
    min_voter_count_ = std::max(1, min_voter_count_ - static_cast<int>(scheduler_.draw_number(3)));
  }

  cluster.get_network().set_conditions(draw_network_conditions(scheduler_));
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(sync_latency_);
  if (rotates_majority) {
    start_majority_rotation();
  } else {
    start_independent_faults();
  }
}

void FaultInjector::start_independent_faults() {
  const auto probability = scheduler_.draw_element<double>({0, 0.003, 0.02});
  cluster_.set_write_handler([this, probability](Machine& machine) {
    // Writes without a leader belong to an election or a recovery, where faults are most likely to expose a bug.
    const double weight = machine.get_node()->get_core().has_quorum() ? 1 : 3;
    if (scheduler_.draw_chance(probability * weight)) inject_fault(machine);
  });
  schedule_fault();
}

void FaultInjector::start_majority_rotation() {
  const auto probability = scheduler_.draw_element<double>({0.03, 0.15, 0.5});
  cluster_.set_write_handler([this, probability](Machine& machine) {
    const MemberId leader_id = machine.get_node()->get_leader_id();
    if (leader_id == 0 || minority_ids_.contains(leader_id)) return;
    const double weight = machine.get_node()->get_core().has_quorum() ? 0.3 : 1;
    if (scheduler_.draw_chance(probability * weight)) rotate_majority();
  });
  rotate_majority();
}

void FaultInjector::rotate_majority() {
  if (is_frozen_) return;
  if (scheduler_.draw_chance(0.3)) inject_fault(draw_machine());
  std::vector<Machine*> majority = cluster_.get_members();
  const size_t majority_size = majority.size() / 2 + (scheduler_.draw_chance(0.25) ? 2 : 1);
  minority_ids_.clear();
  while (majority.size() > majority_size) {
    Machine* machine = scheduler_.draw_element(majority);
    minority_ids_.insert(machine->get_id());
    std::erase(majority, machine);
  }
  scheduler_.record_event("majority_rotated", "minority={}", minority_ids_);
  const Network::LinkState cut_state = draw_cut_state();
  for (Machine* sender : cluster_.get_machines()) {
    const bool is_in_minority = minority_ids_.contains(sender->get_id());
    // A paused proposer keeps its role and its votes until a later rotation.
    sender->set_paused(is_in_minority && scheduler_.draw_chance(0.3));
    for (Machine* receiver : cluster_.get_machines()) {
      const bool is_cut = is_in_minority != minority_ids_.contains(receiver->get_id());
      cluster_.get_network().set_link_state(sender->get_id(), receiver->get_id(),
                                            is_cut ? cut_state : Network::LinkState::kOpen);
      if (is_cut && is_in_minority) receiver->report_disconnection(sender->get_id());
    }
  }
  scheduler_.schedule_event(scheduler_.draw_duration(600ms), [this, rotation_count = ++rotation_count_] {
    if (rotation_count == rotation_count_) rotate_majority();
  });
}

void FaultInjector::schedule_fault() {
  scheduler_.schedule_event(scheduler_.draw_duration(max_fault_interval_), [this] {
    inject_fault(draw_machine());
    schedule_fault();
  });
}

void FaultInjector::inject_fault(Machine& machine) {
  if (!is_frozen_) (this->*scheduler_.draw_element(faults_))(machine);
}

void FaultInjector::freeze_faults() {
  scheduler_.record_event("faults_frozen", "");
  is_frozen_ = true;
  const NetworkConditions& conditions = cluster_.get_network().get_conditions();
  cluster_.get_network().set_conditions({.latency = conditions.latency, .jitter = conditions.jitter});
}

void FaultInjector::repair_machine(Machine& machine) {
  if (full_disk_ids_.erase(machine.get_id()) > 0) machine.crash_process(/*closes_connections=*/true);
  machine.set_sync_latency(sync_latency_);
  machine.start_process();
  machine.set_paused(false);
}

Machine& FaultInjector::draw_machine() {
  Machine* leader = cluster_.find_leader();
  return leader != nullptr && scheduler_.draw_chance(0.3) ? *leader : *scheduler_.draw_element(cluster_.get_machines());
}

Network::LinkState FaultInjector::draw_cut_state() {
  return scheduler_.draw_chance(0.5) ? Network::LinkState::kDropping : Network::LinkState::kBuffering;
}

Duration FaultInjector::draw_fault_duration() {
  return scheduler_.draw_duration(scheduler_.draw_chance(0.3) ? 20ms : max_fault_duration_);
}

void FaultInjector::schedule_repair(Duration delay, std::function<void()> repair) {
  scheduler_.schedule_event(delay, [this, repair = std::move(repair)] {
    if (!is_frozen_) repair();
  });
}

void FaultInjector::crash_process(Machine& machine) {
  machine.crash_process(scheduler_.draw_chance(0.5));
  schedule_repair(draw_fault_duration(), [&machine] { machine.start_process(); });
}

void FaultInjector::crash_all_processes(Machine& /*machine*/) {
  // Frequent full outages would leave no time for progress.
  if (scheduler_.draw_chance(0.7)) return;
  for (Machine* machine : cluster_.get_machines()) crash_process(*machine);
}

void FaultInjector::pause_process(Machine& machine) {
  machine.set_paused(true);
  schedule_repair(draw_fault_duration(), [&machine] { machine.set_paused(false); });
}

void FaultInjector::cut_links(const std::function<bool(MemberId sender_id, MemberId receiver_id)>& is_cut) {
  const Network::LinkState state = draw_cut_state();
  const Duration duration = draw_fault_duration();
  const MemberId last_id = cluster_.get_machines().size();
  for (MemberId sender_id = 1; sender_id <= last_id; ++sender_id) {
    for (MemberId receiver_id = 1; receiver_id <= last_id; ++receiver_id) {
      if (sender_id == receiver_id || !is_cut(sender_id, receiver_id)) continue;
      cluster_.get_network().set_link_state(sender_id, receiver_id, state);
      schedule_repair(duration + scheduler_.draw_duration(duration / 2), [this, sender_id, receiver_id] {
        cluster_.get_network().set_link_state(sender_id, receiver_id, Network::LinkState::kOpen);
      });
    }
  }
}

void FaultInjector::isolate_machine(Machine& machine) {
  const bool can_send = scheduler_.draw_chance(0.3);
  const bool can_receive = !can_send && scheduler_.draw_chance(0.3);
  cut_links([&](MemberId sender_id, MemberId receiver_id) {
    return (sender_id == machine.get_id() && !can_send) || (receiver_id == machine.get_id() && !can_receive);
  });
}

void FaultInjector::split_network(Machine& /*machine*/) {
  const std::bitset<64> sides(scheduler_.draw_number());
  cut_links([&](MemberId sender_id, MemberId receiver_id) { return sides[sender_id] != sides[receiver_id]; });
}

void FaultInjector::cut_random_links(Machine& /*machine*/) {
  const auto probability = scheduler_.draw_element<double>({0.1, 0.3});
  cut_links([&](MemberId, MemberId) { return scheduler_.draw_chance(probability); });
}

void FaultInjector::slow_disk(Machine& machine) {
  scheduler_.record_event("disk_slowed", "member={}", machine.get_id());
  machine.set_sync_latency(scheduler_.draw_duration(1s));
  schedule_repair(draw_fault_duration(), [this, &machine] { machine.set_sync_latency(sync_latency_); });
}

void FaultInjector::fill_disk(Machine& machine) {
  machine.fail_storage();
  full_disk_ids_.insert(machine.get_id());
  schedule_repair(draw_fault_duration(), [this, &machine] { repair_machine(machine); });
}

void FaultInjector::replace_disk(Machine& machine, Disk::Image image) {
  const auto loss_count = std::ranges::count_if(
      cluster_.get_machines(), [&](const Machine* other) { return other == &machine || other->has_lost_data(); });
  if (2 * loss_count >= min_voter_count_) return;
  machine.replace_disk(std::move(image));
  schedule_repair(draw_fault_duration() / 4, [&machine] { machine.start_process(); });
}

void FaultInjector::wipe_disk(Machine& machine) { replace_disk(machine, {}); }

// The machine loses its disk while the leader holds its acceptance and waits for the others.
void FaultInjector::wipe_sole_acceptor(Machine& machine) {
  Machine* leader = cluster_.find_leader();
  if (leader == nullptr) return;
  cut_links([&](MemberId sender_id, MemberId receiver_id) {
    return sender_id == leader->get_id() && receiver_id != machine.get_id();
  });
  client_.submit_command(*leader, make_map_command("t/0"));
  scheduler_.schedule_event(scheduler_.draw_duration(50ms), [this, leader, &machine] {
    if (is_frozen_) return;
    cut_links([&](MemberId sender_id, MemberId receiver_id) {
      return sender_id == leader->get_id() && receiver_id == machine.get_id();
    });
    wipe_disk(machine);
  });
}

void FaultInjector::roll_back_disk(Machine& machine) {
  Disk::Image image = saved_images_[machine.get_id()];
  for (const Machine* other : cluster_.get_machines()) {
    if (scheduler_.draw_chance(0.5)) saved_images_[other->get_id()] = other->get_disk().get_synced_image();
  }
  // Restoring only the data directory keeps the sync position; rolling back the whole machine does not.
  if (scheduler_.draw_chance(0.5)) image.sync_position = machine.get_disk().get_synced_image().sync_position;
  replace_disk(machine, std::move(image));
}

void FaultInjector::break_worker(Machine& machine) {
  scheduler_.record_event("worker_broken", "member={}", machine.get_id());
  const uint64_t kind = scheduler_.draw_number(3);
  if (kind == 0 && tolerates_wrong_results()) machine.corrupt_worker();
  if (kind == 1) machine.kill_worker();
  if (kind == 2) machine.stall_worker(draw_fault_duration());
}

void FaultInjector::transfer_leadership(Machine& machine) {
  client_.submit_command(draw_machine(), make_member_command(pb::Command::TRANSFER_LEADER, machine.get_id()));
}

void FaultInjector::change_membership(Machine& machine) {
  has_changed_membership_ = true;
  const auto remaining_voter_count =
      std::ranges::count_if(cluster_.get_checker().get_configuration().members(), [&](const pb::PaxosMember& member) {
        return !member.learner() && member.id() != machine.get_id() && !removal_ids_.contains(member.id());
      });
  if (remaining_voter_count >= min_voter_count_ && scheduler_.draw_chance(0.7)) {
    scheduler_.record_event("removal_requested", "member={}", machine.get_id());
    removal_ids_.insert(machine.get_id());
    client_.submit_command(draw_machine(), make_member_command(pb::Command::REMOVE_MEMBER, machine.get_id()));
    return;
  }
  Machine* newest = cluster_.get_machines().back();
  const bool has_joined =
      std::ranges::count(cluster_.get_members(), newest) > 0 || removal_ids_.contains(newest->get_id());
  if (has_joined && newest->get_id() < cluster_.get_options().member_count + kMaxAddedMachineCount) {
    newest = &cluster_.add_machine();
  }
  scheduler_.record_event("addition_requested", "member={}", newest->get_id());
  client_.submit_command(draw_machine(), make_member_command(pb::Command::ADD_MEMBER, newest->get_id()));
}

}  // namespace clustermap::simulation
