#pragma once

#include <set>

#include "simulator/client.h"

namespace clustermap::simulation {

// Injects random faults. Each seed enables its own subset of the fault kinds, so that rare combinations are not hidden
// by frequent faults. The only restriction is that at most a minority has lost synced data at any time.
class FaultInjector {
 public:
  // Starts injecting.
  FaultInjector(Cluster& cluster, Client& client);

  // Starts and ends no more faults, and makes the network reliable. Cut links and crashed machines stay so.
  void freeze_faults();
  // Makes the machine run, on a working disk. Its links are unchanged.
  void repair_machine(Machine& machine);
  bool has_changed_membership() const { return has_changed_membership_; }
  // A single voter has no second result to compare its worker's with.
  bool tolerates_wrong_results() const { return min_voter_count_ > 1; }

 private:
  using Fault = void (FaultInjector::*)(Machine&);

  void start_independent_faults();
  // Connects one bare majority after another, often in the middle of an election or a commit. Independent faults
  // rarely produce the divergent logs and minimal quorum intersections on which safety depends.
  void start_majority_rotation();
  void rotate_majority();
  void schedule_fault();
  void inject_fault(Machine& machine);
  Machine& draw_machine();
  Network::LinkState draw_cut_state();
  Duration draw_fault_duration();
  void schedule_repair(Duration delay, std::function<void()> repair);
  void cut_links(const std::function<bool(MemberId sender_id, MemberId receiver_id)>& is_cut);
  void replace_disk(Machine& machine, Disk::Image image);

  void crash_process(Machine& machine);
  void crash_all_processes(Machine& machine);
  void pause_process(Machine& machine);
  void isolate_machine(Machine& machine);
  void split_network(Machine& machine);
  void cut_random_links(Machine& machine);
  void slow_disk(Machine& machine);
  void fill_disk(Machine& machine);
  void wipe_disk(Machine& machine);
  void wipe_sole_acceptor(Machine& machine);
  void roll_back_disk(Machine& machine);
  void break_worker(Machine& machine);
  void transfer_leadership(Machine& machine);
  void change_membership(Machine& machine);

  Cluster& cluster_;
  Scheduler& scheduler_;
  Client& client_;
  std::vector<Fault> faults_;
  Duration max_fault_interval_;
  Duration max_fault_duration_;
  Duration sync_latency_;
  int min_voter_count_;
  std::set<MemberId> minority_ids_;
  uint64_t rotation_count_ = 0;
  bool is_frozen_ = false;
  bool has_changed_membership_ = false;
  std::set<MemberId> full_disk_ids_;
  std::set<MemberId> removal_ids_;  // Members whose removal was ever requested.
  std::map<MemberId, Disk::Image> saved_images_;
};

}  // namespace clustermap::simulation
