#pragma once

#include <set>

#include "store/log_store.h"
#include "store/state_store.h"

namespace clustermap::replica {

// A generation's first ballot follows the clock at this rate, which bounds the average rate of elections.
inline constexpr int64_t kMsPerBallotRound = 1000;

struct NewGeneration {
  MemberId member_id = 0;  // The member that holds the store.
  pb::PaxosConfiguration members;
  std::set<MemberId> former_member_ids{};  // Those that are not in `members` count as removed.
  GenerationCounters counters;             // Of the first epoch and command; above those of the store.
  int64_t time_ms = 0;
  int64_t min_log_time_ms = 0;        // The first ballot and incarnations derive from this, if it exceeds `time_ms`.
  uint64_t recorded_incarnation = 0;  // The highest that is known of earlier generations.
  pb::WriteSet writes{};
  std::string description{};  // JSON for the audit trail.
  // The new map lacks the writes of the store's results with a later epoch.
  EpochNumber last_result_epoch = UINT64_MAX;
};

// Turns the store of one generation into the first store of another. Does no I/O of its own.
class StoreRewriter {
 public:
  // Applies the entries of the stored log up to `last_log_index`, whether or not they are known to be chosen.
  explicit StoreRewriter(store::WriteBuffer& buffer, paxos::LogIndex last_log_index = UINT64_MAX);

  const store::StateStore& get_store() const { return store_; }
  // Drops the commands that have no result, as lost. Its last batch is synced.
  void write_generation(const NewGeneration& generation);

 private:
  void append_restore_command(const NewGeneration& generation);
  void update_removed_members(const NewGeneration& generation);
  void replace_log(const NewGeneration& generation);

  store::WriteBuffer& buffer_;
  store::StateStore store_{buffer_};
  store::LogStore log_{buffer_};
  paxos::StoredState old_log_ = log_.load_state();
};

}  // namespace clustermap::replica
