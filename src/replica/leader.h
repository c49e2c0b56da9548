#pragma once

#include <absl/container/flat_hash_map.h>

#include "replica/activation_gate.h"
#include "replica/admission_queue.h"
#include "replica/order_conditions.h"
#include "replica/placement_hold.h"
#include "replica/proposer.h"
#include "replica/request_lookup.h"
#include "replica/sync_monitor.h"

namespace clustermap::replica {

// Admits commands into the log, binds their request ids, and answers each Forward when all its results are installed.
// It lives for one ballot and its renewals, from the moment at which all entries of earlier ballots are applied, so it
// knows every request id that precedes its own entries.
class Leader {
 public:
  using ReplyHandler = std::function<void(MemberId origin_id, pb::ForwardReply reply)>;

  Leader(const Context& context, ReplyHandler on_reply);

  Proposer& get_proposer() { return proposer_; }
  const Proposer& get_proposer() const { return proposer_; }

  PublicationLimiter& get_publication_limiter() { return queue_.get_publication_limiter(); }

  // Returns the reason if `submit` cannot be handled now but probably can soon.
  std::optional<pb::CommandError> find_reason_to_decline(const pb::ReplicaRequest::Submit& submit,
                                                         const RecordedResults& results);
  void handle_forward(MemberId origin_id, pb::Forward forward, const RecordedResults& results);
  // This member's worker has executed the unresolved command `index`.
  void record_execution(CommandIndex index, uint64_t fuel_used);
  void handle_installation(const Installation& installation);
  // Proposes the commands whose turn it is, and refuses those that have waited too long. Proposes `bootstrap_writes` if
  // the cluster has no epoch and no unresolved command.
  void admit_commands(const pb::WriteSet& bootstrap_writes);

 private:
  struct Submission {
    MemberId origin_id = 0;
    pb::ForwardReply reply;
    size_t unanswered_count = 0;
    Duration start_time{};  // When its member got it, possibly under an earlier leader.
  };
  struct Waiter {
    std::shared_ptr<Submission> submission;
    int position = 0;
    std::optional<Digest> body_hash;  // Of a retry, to compare with the first command.
    // Of a cancellation that waits for another command with its request id.
    std::unique_ptr<pb::Command> cancellation{};
  };
  // Queued, or in the log without a result.
  struct OpenCommand : AdmissionQueue::Ticket {
    using Ticket::Ticket;

    std::string request_key;  // Empty if the command has no request id.
    MemberId member_id = 0;
    pb::Command queued_command;
    absl::InlinedVector<Waiter, 1> waiters;
  };

  // A stalled disk does not show in an idle cluster, so `command` is declined until the voters that it relies on sync.
  std::optional<pb::CommandError> probe_disks(const pb::Command& command);
  // Either sets `answer` or registers `waiter`.
  void handle_command(pb::Command& command, Waiter waiter, const std::optional<pb::CommandError>& overload,
                      bool is_exempt, const RecordedResults& results, pb::SubmitAnswer& answer);
  std::unique_ptr<OpenCommand> open_command(const pb::Command& command, std::string request_key);
  // For a command that enters the log.
  void track_command(const pb::Command& command, std::unique_ptr<OpenCommand> open);
  void propose_command(pb::Command command, std::unique_ptr<OpenCommand> open);
  // Bypasses the queue. `open` is null for the leader's own commands.
  void propose_exempt_command(pb::Command command, std::unique_ptr<OpenCommand> open = nullptr);
  // Proposes or refuses `held_activation_` when that is due.
  void update_held_activation();
  void bootstrap_cluster(const pb::WriteSet& bootstrap_writes);
  void add_waiter(OpenCommand& open, Waiter waiter);
  // Calls `write_answer` with each waiter and its answer.
  void close_command(const OpenCommand& open, const auto& write_answer);
  // For a command that ends without binding its request id. A waiting cancellation is queued instead of answered,
  // because a later copy of the command could still be applied.
  void close_unbound_command(OpenCommand& open, const auto& write_answer);
  void refuse_command(OpenCommand& open, const pb::CommandError& error);
  // Queues the command again for the waiters of `previous`.
  void repeat_command(OpenCommand& previous, pb::Command command, uint64_t required_fuel_limit);
  // The same after a deferral, unless nobody waits or its timeout has passed.
  void defer_command(OpenCommand& previous, pb::Command command);
  // Refuses the command for its waiters if it cannot wait.
  void queue_command(pb::Command command, std::unique_ptr<OpenCommand> open);
  bool is_membership_changing() const;
  // For a cancellation, which no worker runs, this is the only check after the gateway's.
  std::optional<pb::CommandError> check_credential(const pb::Command& command) const;
  std::optional<pb::CommandError> find_reason_to_refuse(const pb::Command& command) const;
  std::optional<pb::CommandError> check_membership_change(const pb::Command& command) const;
  std::optional<pb::CommandError> check_transfer(const pb::Command& command) const;

  const Context& context_;
  ReplyHandler on_reply_;
  Proposer proposer_;
  CommandIndex installed_index_;
  AdmissionQueue queue_;
  PlacementHold placement_hold_;
  SyncMonitor sync_monitor_{context_};
  OrderConditions order_conditions_;
  ActivationGate activations_;
  std::unique_ptr<OpenCommand> held_activation_;
  absl::flat_hash_map<AdmissionQueue::Ticket*, std::unique_ptr<OpenCommand>> queued_;
  std::deque<std::unique_ptr<OpenCommand>> admitted_;  // From the command after installed_index_.
  absl::flat_hash_map<std::string_view, OpenCommand*> open_by_request_key_;
  size_t waiter_count_ = 0;
  CommandIndex last_membership_index_ = 0;
  Duration next_bootstrap_time_{};
};

}  // namespace clustermap::replica
