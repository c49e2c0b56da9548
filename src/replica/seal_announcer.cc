#include "replica/seal_announcer.h"

#include "base/check.h"

namespace clustermap::replica {
namespace {

constexpr Duration kBarrierTimeout = std::chrono::milliseconds(1500);
constexpr Duration kSlowSyncDelay = std::chrono::milliseconds(20);
// Scheduling alone can delay a sync by this time.
constexpr Duration kMinOverdueDelay = std::chrono::milliseconds(2);
constexpr int kOverdueFactor = 4;
// A pending write is held in several copies, so this many of its bytes retain as much as a small write does.
constexpr uint64_t kBytesPerPendingWrite = 512;

}  // namespace

SealAnnouncer::SealAnnouncer(const Context& context, Stage stage)
    : context_(context),
      stage_(stage),
      state_(context.sequencer.get_store().get_sealed_state()),
      seal_count_(context.sequencer.get_store().get_state().seal_count()) {}

void SealAnnouncer::add_sealed_state(uint64_t sequence, std::shared_ptr<const pb::StateUpdate> update) {
  const store::StateStore& store = context_.sequencer.get_store();
  const uint64_t write_count = update ? update->delta().writes_size() + update->system_writes_size() +
                                            update->ByteSizeLong() / kBytesPerPendingWrite
                                      : store.get_sealed_state().records.get_record_count();
  pending_write_count_ += write_count;
  pending_.push_back({sequence, store.get_state().seal_count(), context_.now, store.get_sealed_state(),
                      std::move(update), write_count, context_.sequencer.get_installed_index()});
}

void SealAnnouncer::publish_states(uint64_t sequence) {
  if (!pending_.empty() && pending_.front().sequence <= sequence) {
    const Duration delay = last_publication_delay_ = get_delay();
    if (delay < kSlowSyncDelay) mean_publication_delay_ = (15 * mean_publication_delay_.value_or(delay) + delay) / 16;
  }
  for (; !pending_.empty() && pending_.front().sequence <= sequence; pending_.pop_front()) {
    PendingState& pending = pending_.front();
    CHECK_INVARIANT(pending.state.epoch >= state_.epoch);
    const bool is_new_epoch = pending.state.epoch != state_.epoch;
    state_ = std::move(pending.state);
    seal_count_ = pending.seal_count;
    command_index_ = pending.command_index;
    pending_write_count_ -= pending.write_count;
    if (recovered_state_) {
      if (state_.epoch >= recovered_state_->epoch) drop_recovered_state();
    } else if (pending.update && (pending.update->has_delta() || !is_new_epoch)) {
      context_.host.publish_update(stage_, *pending.update);
    } else {
      context_.host.publish_snapshot(stage_);
    }
  }
  if (pending_.empty() && !context_.sequencer.get_store().has_unsealed_writes())
    command_index_ = context_.sequencer.get_installed_index();
}

void SealAnnouncer::drop_recovered_state() {
  recovered_state_.reset();
  context_.host.publish_snapshot(stage_);
}

Duration SealAnnouncer::get_time_until_overdue() const {
  if (last_publication_delay_ >= kSlowSyncDelay) return {};
  const Duration overdue_delay = kOverdueFactor * mean_publication_delay_.value_or(kSlowSyncDelay);
  return std::clamp(overdue_delay, kMinOverdueDelay, kSlowSyncDelay) - get_delay();
}

void SealAnnouncer::add_barrier(paxos::Urgency urgency, BarrierHandler handler) {
  const Duration deadline = context_.now + kBarrierTimeout;
  barriers_.push_back({context_.core.request_read(urgency), deadline, std::move(handler)});
}

void SealAnnouncer::confirm_barriers(paxos::ReadTicket ticket) {
  const store::StateStore& store = context_.sequencer.get_store();
  // The store now has every chosen epoch, so a later one belongs to another branch.
  if (recovered_state_ && store.get_state().epoch() < recovered_state_->epoch) drop_recovered_state();
  const uint64_t required_seal_count = store.get_state().seal_count() + (store.has_unsealed_writes() ? 1 : 0);
  while (confirmed_barrier_count_ < barriers_.size() && barriers_[confirmed_barrier_count_].ticket <= ticket) {
    Barrier& barrier = barriers_[confirmed_barrier_count_++];
    barrier.required_seal_count = required_seal_count;
    barrier.command_index = context_.sequencer.get_installed_index();
  }
}

void SealAnnouncer::finish_barriers(bool may_wait) {
  while (!barriers_.empty()) {
    const bool is_passed = barriers_.front().required_seal_count <= seal_count_;
    if (!is_passed && may_wait && context_.now < barriers_.front().deadline) return;
    if (is_passed) command_index_ = std::max(command_index_, barriers_.front().command_index);
    const BarrierHandler handler = std::move(barriers_.front().handler);
    barriers_.pop_front();
    if (confirmed_barrier_count_ > 0) --confirmed_barrier_count_;
    handler(is_passed);
  }
}

}  // namespace clustermap::replica
