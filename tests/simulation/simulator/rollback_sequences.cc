#include "simulator/rollback_sequences.h"

namespace clustermap::simulation {
namespace {

using Machines = std::vector<Machine*>;

constexpr Duration kProgressTimeout = 30s;
constexpr std::string_view kLostKey = "t/lost";
constexpr const char* kSubscriber = "daemon:0";

pb::ClaimReport make_report(const std::string& subscriber, EpochNumber epoch, const std::string& hash) {
  pb::ClaimReport report;
  report.set_generation(std::string(kGeneration));
  pb::EpochClaim& claim = *report.add_claims();
  claim.set_subscriber(subscriber);
  claim.set_epoch(epoch);
  claim.set_hash(hash);
  return report;
}

void send_report(Machine& machine, const pb::ClaimReport& report) {
  machine.post_input([report](replica::Node& node) { node.add_claims(report); });
}

// `newest` is the claim of the subscriber that has the highest epoch so far.
void schedule_true_claim(Cluster& cluster, Duration end_time, pb::ClaimReport newest) {
  Scheduler& scheduler = cluster.get_scheduler();
  if (scheduler.get_time() >= end_time) return;
  Machine& source = *scheduler.draw_element(cluster.get_machines());
  if (source.get_node() == nullptr) {
    if (scheduler.draw_chance(0.1)) source.clear_memory();
  } else if (const EpochState& state = source.get_node()->get_published_state(replica::Stage::kChosen);
             state.epoch > 0) {
    const pb::ClaimReport report =
        make_report(fmt::format("daemon:{}", 1 + scheduler.draw_number(100)), state.epoch, state.hash);
    send_report(*scheduler.draw_element(cluster.get_machines()), report);
    if (newest.claims().empty() || newest.claims(0).epoch() < state.epoch) newest = report;
  }
  send_report(*scheduler.draw_element(cluster.get_machines()), newest);
  scheduler.schedule_event(scheduler.draw_duration(40ms),
                           [&cluster, end_time, newest] { schedule_true_claim(cluster, end_time, newest); });
}

bool has_stopped(const Machine* machine) {
  return machine->get_node()->get_claim_judge().get_contradicted_claim().has_value();
}

bool has_lost_key(const Machine* machine) {
  return machine->get_node()->get_published_state().records.find_record(kLostKey).has_value();
}

void crash_machines(const Machines& machines) {
  for (Machine* machine : machines) machine->crash_process(/*closes_connections=*/true);
}

void start_machines(Scheduler& scheduler, const Machines& machines) {
  for (Machine* machine : machines) {
    machine->start_process();
    scheduler.run_for(scheduler.draw_duration(200ms));
  }
}

// Moves `count` random machines out of `machines`.
Machines take_machines(Scheduler& scheduler, Machines& machines, size_t count) {
  Machines taken;
  while (taken.size() < count) std::erase(machines, taken.emplace_back(scheduler.draw_element(machines)));
  return taken;
}

void check_no_service(Client& client, const Machines& machines, Duration duration, std::string_view cause) {
  const uint64_t read_count = client.get_read_count();
  for (Machine* machine : machines) client.start_read(*machine);
  check_invariant(!client.wait_for_write(machines, duration), "{}: a write succeeds", cause);
  check_invariant(client.get_read_count() == read_count, "{}: a read barrier passes", cause);
}

// The record of a claim must outlive its subscriber and every process.
void check_stop(Scheduler& scheduler, Client& client, const Machines& machines) {
  check_invariant(scheduler.run_until([&] { return std::ranges::all_of(machines, has_stopped); }, kProgressTimeout),
                  "claims: a member does not stop");
  scheduler.run_for(1s);
  crash_machines(machines);
  start_machines(scheduler, machines);
  check_no_service(client, machines, 4s, "recorded claim");
}

void check_overruling(Scheduler& scheduler, Client& client, const Machines& machines, const pb::ClaimReport& report) {
  scheduler.record_event("claim_overruled", "");
  scheduler.draw_element(machines)->post_input([](replica::Node& node) {
    check_invariant(static_cast<bool>(node.overrule_subscriber(kSubscriber)), "claims: the subscriber is not found");
  });
  check_invariant(client.wait_for_write(machines, kProgressTimeout).has_value(), "claims: no write after overruling");
  scheduler.run_for(2s);
  for (Machine* machine : machines) send_report(*machine, report);
  scheduler.run_for(2s);
  check_invariant(std::ranges::none_of(machines, has_stopped), "claims: an overruled subscriber stops a member");
}

// Returns the claim of a subscriber that holds kLostKey. Without `has_many_epochs`, that is the next epoch.
pb::ClaimReport write_lost_epochs(Cluster& cluster, Client& client, const Machines& writers, bool has_many_epochs) {
  Scheduler& scheduler = cluster.get_scheduler();
  const Duration deadline = scheduler.get_time() + kProgressTimeout;
  while (has_many_epochs && scheduler.draw_chance(0.8)) client.wait_for_write(writers, kProgressTimeout);
  while (!scheduler.run_until([&] { return has_lost_key(writers.front()); }, 1s)) {
    check_invariant(scheduler.get_time() < deadline, "liveness: the majority cannot write");
    client.submit_command(*writers.front(), make_map_command(kLostKey));
  }
  const EpochState& state = writers.front()->get_node()->get_published_state();
  return make_report(kSubscriber, state.epoch, state.hash);
}

}  // namespace

void schedule_true_claims(Cluster& cluster, Duration duration) {
  schedule_true_claim(cluster, cluster.get_scheduler().get_time() + duration, {});
}

void check_rollback(Cluster& cluster, Client& client) {
  Scheduler& scheduler = cluster.get_scheduler();
  Machines holders = cluster.get_members();
  // Two majorities of an even number of members share two of them.
  if (holders.size() % 2 == 0) return;
  scheduler.run_for(5s);
  Machines restarted = take_machines(scheduler, holders, holders.size() / 2);
  crash_machines(restarted);
  const Machines writers = holders;
  Machine& victim = *take_machines(scheduler, holders, 1).front();
  // A result without an epoch that the snapshot has not applied lets the log seem to contain the lost epoch.
  if (scheduler.draw_chance(0.5)) {
    client.wait_for_write(writers, kProgressTimeout);
    client.submit_command(victim, make_map_command(kTrapCommand));
    scheduler.run_for(scheduler.draw_duration(50ms));
  }
  const Disk::Image snapshot = victim.get_disk().get_synced_image();
  const pb::ClaimReport report = write_lost_epochs(cluster, client, writers, scheduler.draw_chance(0.5));
  crash_machines(cluster.get_machines());
  scheduler.run_for(5s);  // No message from before the rollback is left.

  cluster.get_checker().allow_history_loss();
  victim.replace_disk(snapshot);
  victim.clear_memory();
  restarted.push_back(&victim);
  for (Machine* machine : restarted) machine->start_process();
  check_no_service(client, restarted, scheduler.draw_duration(2500ms), "listening");
  paxos::Ballot last_ballot = 0;
  for (const Machine* machine : restarted)
    last_ballot = std::max(last_ballot, machine->get_node()->get_core().get_ballot());
  // A lagging member may know a later sync position of the victim, which then needs no subscriber.
  if (victim.get_node()->is_suspect()) return;
  if (scheduler.draw_chance(0.3)) {
    // The claim arrives between the end of the listening and the election.
    const auto is_voting = [&] { return victim.get_node()->get_core().get_state() != paxos::State::kRecovering; };
    check_invariant(scheduler.run_until(is_voting, kProgressTimeout), "liveness: the listening does not end");
  }
  for (Machine* machine : restarted) send_report(*machine, report);
  const auto has_quorum = [](const Machine* machine) { return machine->get_node()->has_quorum(); };
  check_invariant(
      !scheduler.run_until([&] { return std::ranges::any_of(restarted, has_quorum); }, scheduler.draw_duration(2s)),
      "rollback: a member reports a quorum before it has judged the claim");
  check_no_service(client, restarted, 15s, "rollback");
  const bool has_voted = std::ranges::any_of(
      restarted, [&](const Machine* machine) { return machine->get_node()->get_core().get_ballot() > last_ballot; });
  scheduler.record_event(has_voted ? "rollback_exposed_after_election" : "rollback_exposed_while_listening", "");
  check_stop(scheduler, client, restarted);
  if (holders.empty() || scheduler.draw_chance(0.3)) return check_overruling(scheduler, client, restarted, report);

  start_machines(scheduler, holders);
  const bool has_write = client.wait_for_write(restarted, kProgressTimeout).has_value();
  check_invariant(has_write || has_voted, "rollback: the returned members do not end the stop");
  check_invariant(
      !has_write || scheduler.run_until([&] { return std::ranges::all_of(restarted, has_lost_key); }, kProgressTimeout),
      "rollback: a write succeeds without the lost one");
}

void check_late_claim(Cluster& cluster, Client& client) {
  Scheduler& scheduler = cluster.get_scheduler();
  const Machines members = cluster.get_members();
  scheduler.run_for(5s);
  const EpochNumber epoch = members.front()->get_node()->get_published_state().epoch;
  const pb::ClaimReport report = make_report(
      kSubscriber, epoch + scheduler.draw_element<uint64_t>({1, 2, 1000}) - 2 * scheduler.draw_number(2), "other");
  cluster.get_checker().allow_stops();
  send_report(*scheduler.draw_element(members), report);
  if (report.claims(0).epoch() == 0) return;
  check_stop(scheduler, client, members);
  check_overruling(scheduler, client, members, report);
}

void check_copied_majority(Cluster& cluster, Client& client) {
  Scheduler& scheduler = cluster.get_scheduler();
  const Machines members = cluster.get_members();
  Machines others = members;
  const Machines copies = take_machines(
      scheduler, others, members.size() / 2 + 1 + scheduler.draw_number(members.size() - members.size() / 2));
  scheduler.run_for(1s);
  for (Machine* machine : copies) machine->copy_disk(/*is_adopted=*/false);
  scheduler.run_for(1s);
  for (int round = 0; round < 2; ++round) {
    start_machines(scheduler, copies);
    check_no_service(client, members, 4s, "copies");
    crash_machines(copies);
  }
  scheduler.record_event("copies_adopted", "count={}", copies.size());
  for (Machine* machine : copies) machine->adopt_disk();
  start_machines(scheduler, copies);
  check_invariant(client.wait_for_write(members, kProgressTimeout).has_value(), "copies: no write after the adoption");
}

}  // namespace clustermap::simulation
