#pragma once

#include <deque>
#include <map>

#include "base/token_bucket.h"
#include "replica/commit_window.h"
#include "replica/fault_budget.h"
#include "replica/outcome.h"
#include "replica/publication_limiter.h"
#include "replica/settings.h"

namespace clustermap::replica {

// Decides when each command may enter the log, where every later command waits for its execution. It bounds the
// unresolved work of each flow and of all, shares that bound fairly, and charges each result to its flow. A flow is the
// priority commands, or the other commands, of one principal. Each has a further flow for each FaultClass. Does no
// I/O.
class AdmissionQueue {
 private:
  struct Flow;

 public:
  // What the queue knows about a command. Its address must not change while it is queued.
  class Ticket {
   public:
    explicit Ticket(const pb::Command& command);

    // The time at earlier leaders, which counts toward the timeout unless the command has priority.
    void set_earlier_wait(paxos::Duration duration) { earlier_wait_ = duration; }
    // The command has left the log behind a failure of the workers. While any such command is queued, the flows take
    // their turns by their last failure, the oldest first, and then by priority.
    void mark_deferred() { is_deferred_ = true; }
    bool is_exempt() const { return is_exempt_; }

   private:
    friend AdmissionQueue;

    uint64_t fuel_limit_;
    uint64_t counted_fuel_;  // The limit, until record_execution() lowers it.
    uint64_t size_bytes_;
    uint64_t published_bytes_;
    uint32_t subject_hash_;
    bool waits_for_placement_hold_;
    Flow* flow_ = nullptr;
    bool is_exempt_ = false;
    bool is_deferred_ = false;
    paxos::Duration earlier_wait_{};
    paxos::Duration arrival_time_{};
    paxos::Duration deadline_{};
    std::optional<CommitWindow::Admission> admission_;  // Set by take_command().
  };

  explicit AdmissionQueue(const Settings& settings) : settings_(settings) {}

  // Continues with the faults under earlier leaders. `now_ms` is the Unix time at `now`.
  void inherit_faults(const FaultLedger& ledger, int64_t now_ms, paxos::Duration now);
  // Returns the refusal if the command cannot wait.
  std::optional<pb::CommandError> push_command(const pb::Command& command, Ticket& ticket, paxos::Duration now);
  // Returns the next command that may enter the log, which then counts as unresolved, or nullptr. If
  // `is_placement_held`, skips the commands without priority that may move a PG.
  Ticket* take_command(paxos::Duration now, bool is_placement_held = false);
  // Whether a fault since push_command() has moved `command` to another flow. The caller then releases and pushes it.
  bool has_changed_flow(const pb::Command& command, const Ticket& ticket) const {
    return faulted_commands_.classify_command(command) > ticket.flow_->fault_class;
  }
  // Removes the commands that have waited too long, and returns each with its refusal.
  std::vector<std::pair<Ticket*, pb::CommandError>> take_expired_commands(paxos::Duration now);

  PublicationLimiter& get_publication_limiter() { return publication_limiter_; }

  // For the controller's commands and cluster operations, which do not wait and delay no admission.
  std::optional<pb::CommandError> check_exempt_command(const pb::Command& command);
  // Counts a command that is in the log without having been queued.
  void add_unresolved_command(const pb::Command& command, Ticket& ticket, bool is_exempt);
  // From now on, the unresolved command counts by `fuel_used`, which it uses on every member, up to its limit.
  void record_execution(Ticket& ticket, uint64_t fuel_used);
  // Must be called once for each unresolved command. `fuel_used` is 0 if it is unknown.
  void charge_result(const Ticket& ticket, const pb::CommandResult& result, uint64_t fuel_used, paxos::Duration now);
  // Replaces charge_result() for a result of take_command() that does not enter the log, and for a deferral.
  void release_command(const Ticket& ticket);

 private:
  struct Work {
    uint64_t command_count = 0;
    uint64_t size_bytes = 0;
    uint64_t fuel = 0;
  };
  struct Flow {
    std::string principal;
    bool is_priority;
    FaultClass fault_class;
    FaultBudget fault_budget;
    uint64_t window_size;  // Unresolved commands. No fuel limit bounds the cost of a command that crashes workers.
    PublicationLimiter::Flow publication{};
    uint64_t window_bytes = 0;  // Of its commands in `commit_window_`.
    std::deque<Ticket*> queue{};
    Work queued{};
    Work unresolved{};
    Work exempt{};
    uint64_t virtual_fuel = 0;
    uint64_t failure_number = 0;  // Of its last command that made the workers fail, among those of all flows.
    bool is_recently_used = true;
  };

  Flow& get_flow(const std::string& principal, bool is_priority, FaultClass fault_class);
  Flow& get_flow(const pb::Command& command) {
    return get_flow(command.principal(), command.is_priority(), FaultClass::kNone);
  }
  Work get_work(const Ticket& ticket) const;
  bool is_within_limits(const Work& work, const Ticket& ticket, uint64_t percent) const;
  bool can_publish(const Ticket& ticket) const;
  std::string describe_timeout(const Flow& flow) const;
  Ticket* pop_ticket(Ticket* ticket);
  void count_unresolved(const Ticket& ticket, int sign);
  void remove_unresolved(const Ticket& ticket, std::optional<paxos::Duration> result_time);
  void remove_idle_flows(paxos::Duration now);

  friend void add_work(Work& sum, const Work& summand, int sign) {
    sum.command_count += sign * summand.command_count;
    sum.size_bytes += sign * summand.size_bytes;
    sum.fuel += sign * summand.fuel;
  }

  const Settings& settings_;
  PublicationLimiter publication_limiter_;
  CommitWindow commit_window_;
  FaultedCommands faulted_commands_;
  std::map<FlowKey, Flow> flows_;
  std::vector<Flow*> waiting_flows_;
  std::array<Work, 2> queued_{};  // Indexed by Flow::is_priority.
  Work unresolved_;
  size_t deferred_count_ = 0;  // Of the queued commands.
  uint64_t failure_count_ = 0;
  uint64_t virtual_fuel_ = 0;  // Of the flow served last. A flow saves no credit while it is idle.
  paxos::Duration next_sweep_time_{};
};

}  // namespace clustermap::replica
