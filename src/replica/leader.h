#pragma once

#include <absl/container/flat_hash_map.h>

#include "replica/proposer.h"

namespace clustermap::replica {

// Admits commands into the log, binds their request ids, and answers each Forward when all its results are installed.
// It lives for one ballot, from the moment at which all entries of earlier ballots are applied, so it knows every
// request id that precedes its own entries.
class Leader {
 public:
  using ReplyHandler = std::function<void(MemberId origin_id, pb::ForwardReply reply)>;

  Leader(const Context& context, ReplyHandler on_reply);

  Proposer& get_proposer() { return proposer_; }
  const Proposer& get_proposer() const { return proposer_; }

  // Returns the reason if `submit` cannot be handled now but probably can soon.
  std::optional<pb::CommandError> find_reason_to_decline(const pb::ReplicaRequest::Submit& submit) const;
  void handle_forward(MemberId origin_id, pb::Forward forward);
  void handle_installation(const Installation& installation);
  // Admits `bootstrap_writes` if the cluster has no epoch and no unresolved command.
  void bootstrap_cluster(const pb::WriteSet& bootstrap_writes);

 private:
  struct Submission {
    MemberId origin_id = 0;
    pb::ForwardReply reply;
    size_t unanswered_count = 0;
  };
  struct Waiter {
    std::shared_ptr<Submission> submission;
    int position = 0;
    std::optional<Digest> body_hash;  // Of a retry, to compare with the first command.
  };
  struct AdmittedCommand {
    std::string request_key;  // Empty if the command has no request id.
    uint64_t size_bytes = 0;
    uint64_t fuel_limit = 0;
    MemberId member_id = 0;
    absl::InlinedVector<Waiter, 1> waiters;
  };

  // Either sets `answer` or registers `waiter`.
  void handle_command(pb::Command& command, Waiter waiter, bool is_overloaded, pb::SubmitAnswer& answer);
  void track_command(const pb::Command& command, std::string request_key);
  void add_waiter(AdmittedCommand& admitted, Waiter waiter);
  bool is_overloaded() const;
  bool is_membership_changing() const;
  std::optional<pb::CommandError> find_reason_to_refuse(const pb::Command& command) const;
  std::optional<pb::CommandError> check_activation(const pb::Command& command) const;
  std::optional<pb::CommandError> check_membership_change(const pb::Command& command) const;
  std::optional<pb::CommandError> check_transfer(const pb::Command& command) const;

  const Context& context_;
  ReplyHandler on_reply_;
  Proposer proposer_;
  CommandIndex installed_index_;
  std::deque<AdmittedCommand> admitted_;  // From the command after installed_index_.
  absl::flat_hash_map<std::string_view, AdmittedCommand*> admitted_by_request_key_;
  uint64_t admitted_bytes_ = 0;
  uint64_t admitted_fuel_ = 0;
  size_t waiter_count_ = 0;
  CommandIndex last_membership_index_ = 0;
  Duration next_bootstrap_time_{};
};

}  // namespace clustermap::replica
