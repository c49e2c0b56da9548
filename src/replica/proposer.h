#pragma once

#include "replica/result_proposer.h"

namespace clustermap::replica {

// Turns a leader's admitted commands and their results into log entries. After a wrong prediction it renews the ballot,
// and proposes the commands again that this has dropped.
// It lives from the moment at which all entries before the leader's election are applied, until the next election.
class Proposer {
 public:
  explicit Proposer(const Context& context);

  // Makes the following commands one entry whose writes are sealed into one epoch, or ends such an entry.
  void set_single_epoch(bool is_single_epoch);

  void add_command(pb::Command command);
  void add_report(MemberId member_id, pb::ResultReport report) {
    if (results_) results_->add_report(member_id, std::move(report));
  }
  // Whatever the core does not take stays queued for the next call.
  void propose_entries();
  // Call whenever the core's ballot is established and its entries have reached the sequencer.
  void finish_renewal();
  // The earliest future time for which a paced entry waits.
  std::optional<Duration> get_next_proposal_time() const;

 private:
  void propose_commands(ResultProposer& results);
  void propose_membership_change();

  const Context& context_;
  std::optional<ResultProposer> results_;  // Absent during a renewal.
  // The cause of the renewal in progress, and the entries that were tentative at its start.
  std::optional<Misprediction> misprediction_;
  std::deque<paxos::EntryPointer> abandoned_entries_;
  // Each renewal delays all commands by two round trips, so nothing is predicted without a token for one.
  TokenBucket renewal_tokens_{/*tokens_per_second=*/0.2, /*capacity=*/4};

  std::deque<pb::LogPayload> command_entries_;  // Not proposed yet.
  bool is_last_entry_open_ = false;
  bool is_single_epoch_ = false;
  size_t last_entry_bytes_ = 0;
  EntryPacer command_pacer_;
  CommandIndex last_command_index_;
  CommandIndex last_priority_index_ = 0;
};

paxos::MembershipChange to_membership_change(const pb::Command& command);

}  // namespace clustermap::replica
