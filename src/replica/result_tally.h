#pragma once

#include <absl/container/inlined_vector.h>

#include "base/token_bucket.h"
#include "replica/context.h"

namespace clustermap::replica {

// The leader's comparison of the results that the replicas report. It decides one result per command, in order.
class ResultTally {
 public:
  // Starts after the installed results.
  explicit ResultTally(const Context& context);

  void add_report(MemberId member_id, pb::ResultReport report);
  // Decides the command after get_decided_index(), unless more reports are needed. After repeated failures of the
  // workers, the map commands that are already in the log get make_deferral().
  std::optional<pb::Execution> decide_next_result();
  // Decides that command without regard to the reports.
  pb::Execution impose_rejection(pb::CommandError error);
  // Whether two members have reported `chain_hash` for that command.
  bool has_two_reports(const Digest& chain_hash) const {
    return !votes_.empty() && std::ranges::count(votes_.front(), to_view(chain_hash), &Vote::get_chain_hash) >= 2;
  }
  // Decides that command by its chain hash, which two members are known to have computed.
  void advance_decided_index(std::string_view chain_hash);
  // Returns this member's result for the undecided command `index` if it follows `chain_hash`, which it then extends,
  // and if one equal report would decide it. A command from an earlier ballot may have been mispredicted, and is not
  // again.
  std::optional<pb::Execution> predict_result(CommandIndex index, Digest& chain_hash) const;

  CommandIndex get_decided_index() const { return decided_index_; }
  const Digest& get_chain_hash() const { return chain_hash_; }

 private:
  struct Report {
    pb::ResultReport message;
    std::optional<pb::Results> parsed_executions;
  };
  struct Vote {
    MemberId member_id;
    int position;
    std::shared_ptr<Report> report;

    std::string_view get_chain_hash() const;
  };
  using Votes = absl::InlinedVector<Vote, 5>;

  // Null unless `vote` is for the command `index` and follows `parent_hash`.
  pb::Execution* find_valid_execution(const Vote& vote, CommandIndex index, const Digest& parent_hash) const;
  pb::Execution* find_valid_execution(const Vote& vote) const {
    return find_valid_execution(vote, decided_index_ + 1, chain_hash_);
  }
  bool is_deferred(CommandIndex index) const;
  std::optional<pb::Execution> decide_by_reports();
  pb::Execution decide_rejection(pb::CommandError error);
  std::optional<pb::Execution> take_matching_execution();
  // Call only if no results match.
  bool is_divergent() const;

  const Context& context_;
  CommandIndex decided_index_;
  CommandIndex inherited_index_;  // The last command that was in the log when this leader started.
  // A failure of the workers that gets a token defers nothing, so an isolated one does not reorder the commands.
  TokenBucket failure_tokens_{/*tokens_per_second=*/0.1, /*capacity=*/2};
  CommandIndex last_deferred_index_ = 0;
  Digest chain_hash_;
  std::deque<Votes> votes_;                  // From the command after decided_index_.
  std::optional<Duration> wait_start_time_;  // When that command became the oldest undecided one.
};

}  // namespace clustermap::replica
