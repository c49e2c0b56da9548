#include "replica/publication.h"

namespace clustermap::replica {
namespace {

// This row exists while the stored state is at least as new as every epoch that this member has served.
constexpr const char* kCaughtUpKey = "caught_up";
// A member whose disk delays a seal for longer reports no quorum, and so refuses writes.
constexpr Duration kMaxPublicationDelay = std::chrono::seconds(2);
// The usual delay of the disk is added up to this limit, because a steadily slow disk still commits writes.
constexpr Duration kMaxSteadyPublicationDelay = std::chrono::seconds(3);
// Large epochs alone, on a disk that keeps up, must not pause the log.
constexpr Duration kMinBacklogDelay = std::chrono::milliseconds(500);

}  // namespace

Publication::Publication(const Context& context, store::WriteBuffer& buffer, const SyncTracker& syncs,
                         ClaimJudge& claim_judge)
    : context_(context),
      buffer_(buffer),
      syncs_(syncs),
      claim_judge_(claim_judge),
      needs_catch_up_(!buffer.get_database().find_row(store::Table::kState, kCaughtUpKey)) {}

void Publication::add_sealed_state(const std::shared_ptr<const pb::StateUpdate>& update) {
  claim_judge_.compare_sealed_epoch();
  buffer_.request_sync(store::Sync::kImmediate);
  chosen_.add_sealed_state(buffer_.get_open_sequence(), update);
  synced_.add_sealed_state(buffer_.get_open_sequence(), update);
}

void Publication::confirm_barriers(const paxos::Effects& effects) {
  if (effects.confirmed_log_ticket) claim_judge_.confirm_barriers(*effects.confirmed_log_ticket);
  if (effects.confirmed_read_ticket) delayed_read_ticket_ = effects.confirmed_read_ticket;
  if (!delayed_read_ticket_ || claim_judge_.delays_service()) return;
  chosen_.confirm_barriers(*delayed_read_ticket_);
  synced_.confirm_barriers(*delayed_read_ticket_);
  delayed_read_ticket_.reset();
}

void Publication::publish_chosen_states() {
  chosen_.publish_states(is_sync_overdue() ? buffer_.get_open_sequence() : syncs_.get_synced_sequence());
}

void Publication::publish_states(bool has_storage_failed, bool may_barriers_wait) {
  publish_chosen_states();
  synced_.publish_states(syncs_.get_synced_sequence());
  update_quorum(has_storage_failed);
  chosen_.finish_barriers(may_barriers_wait);
  synced_.finish_barriers(may_barriers_wait);
}

void Publication::update_quorum(bool has_storage_failed) {
  if (has_storage_failed || !context_.core.has_quorum() || claim_judge_.delays_service()) {
    quorum_seal_count_.reset();
  } else if (!quorum_seal_count_) {
    quorum_seal_count_ = context_.sequencer.get_store().get_state().seal_count();
  }
  const bool needs_catch_up = context_.core.is_suspect() || (needs_catch_up_ && !has_quorum());
  if (std::exchange(needs_catch_up_, needs_catch_up) == needs_catch_up) return;
  using Kind = store::Mutation::Kind;
  buffer_.add_mutation({needs_catch_up ? Kind::kDelete : Kind::kPut, store::Table::kState, kCaughtUpKey, {}});
  buffer_.request_sync(store::Sync::kImmediate);
}

bool Publication::has_quorum() const {
  // A seal waits for one sync or for two.
  const Duration steady_delay = 2 * synced_.get_last_publication_delay();
  const Duration max_delay =
      kMaxPublicationDelay + std::min(steady_delay, kMaxSteadyPublicationDelay) + context_.slow_disk_margin;
  return quorum_seal_count_ && synced_.get_seal_count() >= *quorum_seal_count_ && synced_.get_state().epoch > 0 &&
         synced_.get_delay() < max_delay && !context_.core.is_suspect();
}

bool Publication::is_backlogged() const {
  return synced_.get_pending_write_count() >= context_.settings.max_unpublished_writes &&
         synced_.get_delay() >= kMinBacklogDelay;
}

}  // namespace clustermap::replica
