#pragma once

#include "replica/entry_pacer.h"
#include "replica/result_tally.h"

namespace clustermap::replica {

// May be exceeded by one command or result.
inline constexpr size_t kMaxEntryBytes = 1 << 20;

// A result of the leader's worker that a decision contradicts, or that no other member has confirmed in time.
struct Misprediction {
  CommandIndex command_index = 0;
  std::optional<pb::CommandError> imposed_error{};  // If the decision was a rejection without matching reports.
};

// Whether `command` of `entry` may store `entry.epoch()` in a record, so that no seal may precede its result.
bool needs_exact_epoch(const pb::Commands& entry, const pb::Command& command);

// Proposes the Results entries of one ballot, and seals each into an epoch, except under heavy load or while a
// single-epoch entry is unfinished. It predicts results from this member's report, in tentative entries. See
// docs/result-agreement.md.
class ResultProposer {
 public:
  // All entries of earlier ballots must be applied. `misprediction` ended the previous ballot of this leader.
  ResultProposer(const Context& context, std::optional<Misprediction> misprediction);

  void add_report(MemberId member_id, pb::ResultReport report) { tally_.add_report(member_id, std::move(report)); }
  // Call for each proposed entry.
  void add_commands(const pb::Commands& entry);

  // Accepts the tentative entries whose predictions are confirmed. After a Misprediction, only the destructor may
  // follow.
  std::optional<Misprediction> check_predictions();
  // Call after check_predictions(). Whatever the core does not take stays queued for the next call.
  void propose_entries(bool may_predict);

  // These describe the state after all collected results and proposed seals.
  EpochNumber get_sealed_epoch() const { return sealed_epoch_; }
  bool is_seal_due() const { return unsealed_bytes_ > 0 && (context_.now >= next_seal_time_ || has_priority_result()); }
  // When the collected results, or else a seal, may be proposed.
  std::optional<Duration> get_ready_time() const;

 private:
  struct Prediction {
    Digest chain_hash;
    paxos::LogIndex log_index = kUnproposedIndex;
  };
  static constexpr paxos::LogIndex kUnproposedIndex = UINT64_MAX;

  CommandIndex get_collected_index() const { return tally_.get_decided_index() + predictions_.size(); }
  const Digest& get_collected_hash() const {
    return predictions_.empty() ? tally_.get_chain_hash() : predictions_.back().chain_hash;
  }
  std::optional<Misprediction> pop_confirmed_predictions();
  // Returns the error if the next command must be rejected whatever the reports say.
  std::optional<pb::CommandError> find_imposed_error() const;
  std::optional<pb::Execution> take_next_result(bool may_predict);
  void collect_results(bool may_predict);
  bool is_entry_full() const;
  bool has_priority_result() const {
    return !priority_indexes_.empty() && priority_indexes_.front() <= get_collected_index();
  }
  void record_seal(CommandIndex last_index);
  // Returns true if it proposed an entry.
  bool propose_entry();

  const Context& context_;
  const std::optional<Misprediction> misprediction_;
  ResultTally tally_;
  std::deque<Prediction> predictions_;         // For the commands after the decided ones.
  Duration wait_start_time_{};                 // When the first of them became the first.
  std::deque<CommandIndex> priority_indexes_;  // Their results do not wait for the pacer.
  CommandIndex last_single_epoch_index_ = 0;

  pb::LogPayload entry_;  // Collected and not proposed yet.
  size_t entry_bytes_ = 0;
  EntryPacer pacer_;
  EpochNumber sealed_epoch_;
  CommandIndex sealed_index_;
  Duration next_seal_time_{};
  size_t unsealed_bytes_;
  bool has_unsealed_published_writes_;
};

}  // namespace clustermap::replica
