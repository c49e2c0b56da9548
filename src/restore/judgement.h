#pragma once

#include <optional>
#include <vector>

#include "protocol/generation_records.h"

// Decides whether a generation may stop restoring, from its records and its subscribers' answers. It does no I/O.
//
// If each daemon that is up in the source has answered with a reliable high-water mark, and the source descends from
// every answer, the source has every fence that one of those daemons has confirmed to a barrier.
namespace clustermap::restore {

// The arguments with which another restore starts above every answer.
struct MinimumCounters {
  EpochNumber epoch = 0;
  uint64_t generation_number = 0;
  PoolId pool_id = 0;
};

struct Judgement {
  pb::RestoreState state;
  // The answers that the source does not descend from. The first is the newest, and has a whole map if any such does.
  std::vector<pb::PositionReport::Answer> conflicts{};
  // The answers shortly below the source whose hashes it lacks, as a cache may. Each may be of another branch.
  std::vector<pb::PositionReport::Answer> unverified_answers{};
  std::vector<DaemonId> missing_daemon_ids{};  // Up in the source, and without a reliable answer. Ascending.
  // Present if an answer has reached a counter of this generation, which only a wrong clock causes.
  std::optional<MinimumCounters> minimum_counters{};
  std::vector<MemberId> member_ids{};  // Of this generation.

  // False if changes are or may be discarded, or if no daemon was up that could prove anything.
  bool can_become_complete() const {
    return !state.has_discarded_changes() && unverified_answers.empty() && !state.up_daemon_ids().empty();
  }
  bool is_complete() const { return can_become_complete() && conflicts.empty() && missing_daemon_ids.empty(); }
};

// `records` must have all sections, and be restoring. `report` is the union of all answers.
Judgement judge_restore(const RecordReader& records, const pb::PositionReport& report);

// What the operator has decided.
struct FinishRequest {
  // The conflicts up to this epoch are discarded. A later one that arrives meanwhile still fails the request.
  EpochNumber discarded_epoch = 0;
  // For an incomplete restore: LOSS_ACCEPTED or KEYS_REMOVED.
  pb::RestoreState::Outcome incomplete_outcome = pb::RestoreState::PENDING;
  bool is_forced = false;  // Ignores `minimum_counters`. The subscribers that cause them then stay stale.
};

// Returns the writes that end the restore, or `failed_precondition` with the field of the decision that is missing.
// KEYS_REMOVED requires that no client or daemon has a key but map::kRemovedPublicKey, and no agent or relay exists.
Result<pb::WriteSet> plan_finish(const RecordReader& records, const Judgement& judgement, const FinishRequest& request);

// A command line for the operator.
struct Step {
  std::string command;
  std::string effect;
};

// Says in one sentence what the restore waits for, or that it is complete.
std::string describe_judgement(const Judgement& judgement);
// Returns what the operator can do next. The first step loses the least.
std::vector<Step> list_next_steps(const Judgement& judgement);

}  // namespace clustermap::restore
