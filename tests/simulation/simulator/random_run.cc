#include "simulator/random_run.h"

#include "simulator/fault_injector.h"
#include "simulator/fault_sequences.h"
#include "simulator/majority_loss.h"
#include "simulator/restart_sequences.h"
#include "simulator/rollback_sequences.h"

namespace clustermap::simulation {
namespace {

constexpr Duration kLivenessTimeout = 20s;

// Small limits make trimming, snapshots, paging and flow control frequent.
ClusterOptions draw_cluster_options(Scheduler& scheduler, uint64_t seed) {
  constexpr uint64_t kFirstSeedWithDefaultCatchUp = 500'000;
  constexpr uint64_t kFirstSeedThatTrimsResults = 1'000'000;
  constexpr uint64_t kFirstSeedWithClaims = 2'000'000;
  ClusterOptions options{.member_count = scheduler.draw_element<MemberId>({1, 2, 3, 3, 3, 4, 5, 5, 5, 5, 5, 6}),
                         .tick_interval = 25ms,
                         .max_step_delay = scheduler.draw_element<Duration>({200us, 5ms})};
  paxos::Settings& paxos = options.settings.paxos;
  paxos.recovery_timeout = scheduler.draw_element<Duration>({200ms, 500ms, paxos.recovery_timeout});
  paxos.max_message_bytes = scheduler.draw_element<size_t>({500, 3000, paxos.max_message_bytes});
  paxos.max_in_flight_bytes = scheduler.draw_element<size_t>({4000, paxos.max_in_flight_bytes});
  paxos.max_unchosen_bytes = scheduler.draw_element<size_t>({5000, paxos.max_unchosen_bytes});
  paxos.max_unsynced_bytes = scheduler.draw_element<size_t>({8000, paxos.max_unsynced_bytes});
  paxos.retained_bytes = scheduler.draw_element<size_t>({1000, 8000, paxos.retained_bytes});
  options.settings.retention.epoch_count = scheduler.draw_element<uint64_t>({3, 1000});
  options.settings.result_timeout = scheduler.draw_element<Duration>({1s, options.settings.result_timeout});
  options.settings.max_unresolved_commands = scheduler.draw_element<uint64_t>({32, 1000});
  options.settings.apply_at_accept = scheduler.draw_chance(0.8);
  if (seed < kFirstSeedWithDefaultCatchUp || seed >= kFirstSeedThatTrimsResults) {
    if (paxos.recovery_timeout < 1s) options.settings.history_deferral_delay = 0s;
    if (paxos.max_message_bytes == 500) options.settings.max_unpublished_writes = 5;
  }
  scheduler.draw_number(4);  // Unused, as the draw in Machine::start_process().
  if (seed >= kFirstSeedThatTrimsResults) options.settings.retention.result_count = 100;
  options.has_generation = seed >= kFirstSeedWithClaims;
  if (options.has_generation) paxos.listening_time = scheduler.draw_element<Duration>({3s, paxos.listening_time});
  return options;
}

class RandomRun {
 public:
  explicit RandomRun(uint64_t seed)
      : scheduler_(seed), cluster_(scheduler_, draw_cluster_options(scheduler_, seed)), client_(cluster_) {}

  EventCounts run_phases() {
    if (scheduler_.draw_chance(0.8)) check_write(cluster_.get_machine(1));
    FaultInjector injector(cluster_, client_);
    if (injector.tolerates_wrong_results()) {
      poison_commands_.push_back(kNondeterministicCommand);
      unstable_probability_ = scheduler_.draw_element<double>({0, 0.05, 0.2});
    }
    const Duration fault_phase_duration = 2s + scheduler_.draw_duration(10s);
    schedule_operation(scheduler_.draw_element<Duration>({40ms, 150ms, 500ms}),
                       scheduler_.get_time() + fault_phase_duration);
    if (cluster_.get_options().has_generation) schedule_true_claims(cluster_, fault_phase_duration + 5s);
    scheduler_.run_for(fault_phase_duration);
    injector.freeze_faults();
    check_progress_with_majority(injector);
    check_convergence(injector);
    if (cluster_.get_options().has_generation) {
      scheduler_.draw_element<decltype(&check_rollback)>(
          {check_rollback, check_rollback, check_late_claim, check_copied_majority})(cluster_, client_);
    } else if (scheduler_.draw_chance(0.25)) {
      check_majority_loss(cluster_, client_);
    } else if (cluster_.get_members().size() >= kMinMemberCountForSequences && scheduler_.draw_chance(0.5)) {
      (scheduler_.draw_chance(0.3) ? isolate_successive_leaders : wipe_unannounced_voter)(cluster_, client_);
      check_convergence(injector);
    } else if (scheduler_.draw_chance(0.5)) {
      (scheduler_.draw_chance(0.5) ? restart_after_missed_replacements : restart_copies_without_learner)(cluster_,
                                                                                                         client_);
    }
    return scheduler_.get_event_counts();
  }

 private:
  void schedule_operation(Duration max_interval, Duration end_time) {
    const Duration delay = scheduler_.draw_chance(0.2) ? 0s : scheduler_.draw_duration(max_interval);
    if (scheduler_.get_time() + delay >= end_time) return;
    scheduler_.schedule_event(delay, [this, max_interval, end_time] {
      start_operation(*scheduler_.draw_element(cluster_.get_machines()));
      schedule_operation(max_interval, end_time);
    });
  }

  void start_operation(Machine& machine) {
    if (scheduler_.draw_chance(0.35)) return client_.start_read(machine);
    if (scheduler_.draw_chance(0.15)) return client_.repeat_random_request(machine);
    std::string body = fmt::format("t/{}", scheduler_.draw_number(1 + scheduler_.draw_number(6)));
    if (scheduler_.draw_chance(0.05)) {
      body = scheduler_.draw_element(poison_commands_);
    }
    if (scheduler_.draw_chance(unstable_probability_)) body = kUnstableCommand;
    pb::Command command = make_map_command(body);
    command.set_is_priority(scheduler_.draw_chance(0.1));
    if (scheduler_.draw_chance(0.1)) command.set_fuel_limit(kUnderestimatedFuelLimit);
    client_.submit_command(machine, std::move(command), /*is_single_epoch=*/scheduler_.draw_chance(0.1));
  }

  void check_write(Machine& machine) {
    check_invariant(client_.wait_for_write({&machine}, kLivenessTimeout).has_value(),
                    "liveness: no write through member {} succeeds", machine.get_id());
  }

  // Calls `is_done` at intervals, running the simulation in between, until it returns true.
  void check_progress(std::string_view failure, const std::function<bool()>& is_done) {
    const Duration deadline = scheduler_.get_time() + kLivenessTimeout;
    while (!is_done()) {
      check_invariant(scheduler_.get_time() < deadline, "liveness: {}", failure);
      scheduler_.run_for(250ms);
    }
  }

  // Repairs a bare majority, and only its links to one of its members. All other faults persist.
  void check_progress_with_majority(FaultInjector& injector) {
    if (injector.has_changed_membership()) return;
    std::vector<Machine*> majority = cluster_.get_machines();
    const size_t majority_size = majority.size() / 2 + 1;
    std::erase_if(majority, [](const Machine* machine) { return !machine->is_intact(); });
    if (majority.size() < majority_size) return;
    while (majority.size() > majority_size) std::erase(majority, scheduler_.draw_element(majority));
    const MemberId hub_id = scheduler_.draw_element(majority)->get_id();
    for (Machine* machine : majority) {
      scheduler_.record_event("majority_member_repaired", "member={} hub={}", machine->get_id(), hub_id);
      injector.repair_machine(*machine);
      cluster_.get_network().set_pair_state(hub_id, machine->get_id(), Network::LinkState::kOpen);
    }
    check_invariant(client_.wait_for_write(cluster_.get_machines(), kLivenessTimeout).has_value(),
                    "liveness: no write succeeds although member {} is connected to a majority", hub_id);
  }

  void check_convergence(FaultInjector& injector) {
    cluster_.get_network().open_all_links();
    for (Machine* machine : cluster_.get_machines()) injector.repair_machine(*machine);
    scheduler_.record_event("all_repaired", "");
    check_progress("a request stays unknown", [&] {
      return client_.retry_unknown_requests(*scheduler_.draw_element(cluster_.get_members())) == 0;
    });
    check_progress("a member does not catch up or become a voter", [&] {
      return std::ranges::all_of(cluster_.get_members(),
                                 [&](const Machine* machine) { return has_converged(*machine); });
    });
    for (Machine* machine : cluster_.get_members()) check_write(*machine);
    const uint64_t read_count = client_.get_read_count();
    Machine& reader = *scheduler_.draw_element(cluster_.get_members());
    check_progress("no read succeeds", [&] {
      client_.start_read(reader);
      return client_.get_read_count() > read_count;
    });
  }

  bool has_converged(const Machine& machine) {
    const Checker& checker = cluster_.get_checker();
    const replica::Node& node = *machine.get_node();
    const pb::ReplicatedState& state = node.get_store().get_state();
    return node.has_quorum() && paxos::is_voter(checker.get_configuration(), machine.get_id()) &&
           !state.has_membership_change() && state.installed_command_index() == checker.get_result_count() &&
           node.get_published_state().epoch == node.get_store().get_installed_epoch();
  }

  Scheduler scheduler_;
  Cluster cluster_;
  Client client_;
  std::vector<std::string_view> poison_commands_{kTrapCommand, kWorkerCrashCommand};
  double unstable_probability_ = 0;
};

}  // namespace

EventCounts run_random_simulation(uint64_t seed) { return RandomRun(seed).run_phases(); }

}  // namespace clustermap::simulation
