#include "simulator/majority_loss.h"

#include "replica/new_generation.h"

namespace clustermap::simulation {
namespace {

constexpr Duration kProgressTimeout = 20s;
constexpr int64_t kRestoreTimeMs = 1'800'000'000'000;

bool warns_of_data_loss(const Machine* machine) {
  return std::ranges::count(machine->get_node()->get_status().warnings(), "data_lost",
                            &pb::ReplicaStatus::Warning::code) > 0;
}

Disk::Image restore_image(Disk::Image image, MemberId member_id, const pb::PaxosConfiguration& members,
                          int64_t time_ms = kRestoreTimeMs) {
  Disk disk(std::move(image));
  store::WriteBuffer buffer(disk);
  replica::StoreRewriter(buffer).write_generation(
      {.member_id = member_id,
       .members = members,
       .counters = {static_cast<uint64_t>(time_ms), static_cast<uint64_t>(time_ms)},
       .time_ms = time_ms});
  disk.sync_batches(disk.get_last_sequence());
  return disk.get_synced_image();
}

// Restores again, and starts only a bare majority. One of them is then wiped, and runs with those that never voted.
void check_restore_with_majority(Cluster& cluster, Client& client) {
  Scheduler& scheduler = cluster.get_scheduler();
  std::vector<Machine*> others = cluster.get_members();
  const size_t majority_size = others.size() / 2 + 1;
  const Disk::Image image = others.front()->get_disk().get_synced_image();
  for (Machine* machine : cluster.get_machines()) machine->replace_disk({});
  scheduler.run_for(5s);  // No message of the previous history is left.
  std::vector<Machine*> majority;
  while (majority.size() < majority_size) std::erase(others, majority.emplace_back(scheduler.draw_element(others)));
  majority.front()->replace_disk(
      restore_image(image, majority.front()->get_id(), cluster.get_checker().get_configuration(), 2 * kRestoreTimeMs));
  scheduler.record_event("restart_after_restore", "count={}", majority_size);
  for (int round = 0; round < 2; ++round) {
    for (Machine* machine : majority) {
      if (scheduler.draw_chance(0.3)) machine->crash_process(scheduler.draw_chance(0.5));
      machine->start_process();
      scheduler.run_for(scheduler.draw_duration(1s));
    }
  }
  check_invariant(client.wait_for_write(majority, kProgressTimeout).has_value(), "restore: a majority cannot write");
  if (others.empty()) return;

  for (Machine* machine : others) machine->start_process();
  scheduler.run_for(scheduler.draw_duration(100ms));
  for (Machine* machine : majority) machine->crash_process(/*closes_connections=*/true);
  others.emplace_back(scheduler.draw_element(majority))->replace_disk({});
  others.back()->start_process();
  check_invariant(!client.wait_for_write(others, 5s), "restore: a write succeeds through a wiped member's vote");
}

}  // namespace

void check_majority_loss(Cluster& cluster, Client& client) {
  Scheduler& scheduler = cluster.get_scheduler();
  // Every member learns and syncs a sync position of every other.
  scheduler.run_for(1s);
  const std::vector<Machine*> members = cluster.get_members();
  std::map<Machine*, Disk::Image> old_images;
  for (Machine* machine : members) old_images[machine] = machine->get_disk().get_synced_image();
  std::vector<Machine*> victims = members;
  while (victims.size() > members.size() / 2 + 1 && scheduler.draw_chance(0.9)) {
    Machine* survivor = scheduler.draw_element(victims);
    survivor->crash_process(/*closes_connections=*/true);
    std::erase(victims, survivor);
  }
  check_invariant(client.wait_for_write(victims, kProgressTimeout).has_value(), "liveness: the majority cannot write");

  scheduler.record_event("majority_lost", "count={}", victims.size());
  for (Machine* machine : victims) {
    // Without a survivor, the member's own sync position is the only evidence.
    const bool keeps_sync_position = victims.size() == members.size() || scheduler.draw_chance(0.5);
    machine->replace_disk(
        {.sync_position = keeps_sync_position ? machine->get_disk().get_synced_image().sync_position : ""});
  }
  for (int round = 0; round < 2; ++round) {
    for (Machine* machine : members) {
      if (scheduler.draw_chance(0.3)) machine->crash_process(scheduler.draw_chance(0.5));
      machine->start_process();
      scheduler.run_for(scheduler.draw_duration(200ms));
    }
    check_invariant(!client.wait_for_write(members, 3s), "data loss: a write succeeds after a majority lost its disks");
  }
  check_invariant(
      scheduler.run_until([&] { return std::ranges::all_of(members, warns_of_data_loss); }, kProgressTimeout),
      "data loss: a member does not warn");

  cluster.get_checker().allow_history_loss();
  Machine* restored = scheduler.draw_element(members);
  for (Machine* machine : members) {
    Disk::Image image;
    if (machine == restored) {
      image = restore_image(old_images[machine], machine->get_id(), cluster.get_checker().get_configuration());
    } else if (scheduler.draw_chance(0.5)) {
      image.sync_position = old_images[machine].sync_position;
    }
    machine->replace_disk(std::move(image));
  }
  for (Machine* machine : members) {
    machine->start_process();
    scheduler.run_for(scheduler.draw_duration(200ms));
  }
  for (Machine* machine : members) {
    check_invariant(client.wait_for_write({machine}, kProgressTimeout).has_value() && !warns_of_data_loss(machine) &&
                        machine->get_node()->get_store().get_state().epoch() >= kRestoreTimeMs,
                    "restore: member {} does not continue the new history", machine->get_id());
  }
  if (scheduler.draw_chance(0.5)) check_restore_with_majority(cluster, client);
}

}  // namespace clustermap::simulation
