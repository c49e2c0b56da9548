#pragma once

#include "replica/claim_judge.h"
#include "replica/seal_announcer.h"
#include "replica/sync_tracker.h"

namespace clustermap::replica {

// What this member serves: the published state of each Stage, the read barriers that wait for it, and whether it is
// current. A member whose disk was suspect serves nothing until it has caught up, also across a restart.
class Publication {
 public:
  Publication(const Context& context, store::WriteBuffer& buffer, const SyncTracker& syncs, ClaimJudge& claim_judge);

  SealAnnouncer& get_announcer(Stage stage) { return stage == Stage::kChosen ? chosen_ : synced_; }
  const SealAnnouncer& get_announcer(Stage stage) const { return stage == Stage::kChosen ? chosen_ : synced_; }

  // Queues the store's sealed state for both stages, and requests its sync. Without `update`, it is a snapshot.
  void add_sealed_state(const std::shared_ptr<const pb::StateUpdate>& update);
  void confirm_barriers(const paxos::Effects& effects);
  void publish_chosen_states();
  // Publishes both stages, updates the quorum, and finishes the barriers as SealAnnouncer::finish_barriers() does.
  void publish_states(bool has_storage_failed, bool may_barriers_wait);

  // These three have the contracts of the Node methods of the same names.
  bool is_suspect() const { return needs_catch_up_ || context_.core.is_suspect(); }
  bool has_quorum() const;
  bool is_sync_overdue() const { return synced_.get_time_until_overdue() <= Duration(); }
  // As has_quorum(), but regardless of what this member's disk has synced.
  bool has_log_quorum() const { return quorum_seal_count_.has_value(); }
  // Whether so many writes have waited so long for the disk that this member must take no more entries.
  bool is_backlogged() const;
  // The time after which publish_chosen_states() no longer waits for the disk; the maximum if it has nothing to do.
  Duration get_flush_delay() const {
    return chosen_.has_pending_states() ? synced_.get_time_until_overdue() : Duration::max();
  }

 private:
  void update_quorum(bool has_storage_failed);

  const Context& context_;
  store::WriteBuffer& buffer_;
  const SyncTracker& syncs_;
  ClaimJudge& claim_judge_;
  SealAnnouncer chosen_{context_, Stage::kChosen};
  SealAnnouncer synced_{context_, Stage::kSynced};
  std::optional<paxos::ReadTicket> delayed_read_ticket_;  // Confirmed while ClaimJudge::delays_service().
  bool needs_catch_up_;
  std::optional<uint64_t> quorum_seal_count_;  // The seal count at the time when the core gained its quorum.
};

}  // namespace clustermap::replica
