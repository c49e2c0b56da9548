#pragma once

#include "base/token_bucket.h"
#include "replica/result_tally.h"

namespace clustermap::replica {

// Turns a leader's admitted commands and decided results into log entries, and seals each entry of
// results into an epoch unless a single-epoch entry is unfinished.
// It lives for one ballot, from the moment at which all entries of earlier ballots are applied.
class Proposer {
 public:
  explicit Proposer(const Context& context);

  // Makes the following commands one entry whose writes are sealed into one epoch, or ends such an entry.
  void set_single_epoch(bool is_single_epoch);

  void add_command(pb::Command command);
  void add_report(MemberId member_id, pb::ResultReport report) { tally_.add_report(member_id, std::move(report)); }
  // Whatever the core does not take stays queued for the next call.
  void propose_entries();
  // The earliest future time for which a paced entry waits.
  std::optional<Duration> get_next_proposal_time() const;

 private:
  void collect_results();
  // Returns true if it proposed an entry.
  bool propose_results();
  void propose_commands();
  void propose_membership_change();
  bool is_result_entry_full() const;
  bool is_seal_due() const { return unsealed_bytes_ > 0; }
  bool is_seal_blocked() const { return tally_.get_decided_index() < last_single_epoch_index_; }

  const Context& context_;
  ResultTally tally_;

  std::deque<pb::LogPayload> command_entries_;  // Not proposed yet.
  bool is_last_entry_open_ = false;
  bool is_single_epoch_ = false;
  size_t last_entry_bytes_ = 0;
  TokenBucket command_pacer_;
  CommandIndex last_command_index_;
  std::deque<CommandIndex> priority_indexes_;  // Of the fences and revocations without a proposed result.
  CommandIndex last_single_epoch_index_ = 0;   // Among the proposed commands.

  pb::LogPayload result_entry_;  // Decided and not proposed yet.
  size_t result_entry_bytes_ = 0;
  TokenBucket result_pacer_;
  // The state after all decided results and proposed seals.
  EpochNumber sealed_epoch_;
  size_t unsealed_bytes_;
  bool has_unsealed_published_writes_;
};

paxos::MembershipChange to_membership_change(const pb::Command& command);

}  // namespace clustermap::replica
