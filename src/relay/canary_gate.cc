#include "relay/canary_gate.h"

namespace clustermap::relay {
namespace {

// Without a verdict, the oldest epochs beyond this size join the gap, which keeps none of their memory.
constexpr size_t kMaxPendingBytes = 32 << 20;
constexpr size_t kPendingEpochBytes = 8 << 10;
// The size of the largest command's writes. A larger gap costs a snapshot.
constexpr size_t kMaxMergedBytes = 4 << 20;

}  // namespace

void CanaryGate::add_epoch(const EpochState& state, const pb::EpochDelta* delta, feed::TimePoint confirmation_time) {
  if (pending_.empty() && delta != nullptr && has_passed_epochs(state.epoch, state.epoch)) {
    state_ = state;
    return handlers_.on_delta(*delta);
  }
  if (pending_.empty()) confirmation_time_ = confirmation_time;
  const size_t byte_count = kPendingEpochBytes + (delta != nullptr ? delta->ByteSizeLong() : 0);
  pending_.push_back({state, delta != nullptr ? std::optional(*delta) : std::nullopt, confirmation_time, byte_count});
  pending_bytes_ += byte_count;
  release_epochs();
}

void CanaryGate::handle_verdict(const Verdict& verdict) {
  verdict_ = verdict;
  release_epochs();
}

void CanaryGate::release_last_good_epoch(EpochState state) {
  if (state_.epoch != 0 || pending_.empty()) return;
  while (pending_.size() > 1 && pending_.front().state.epoch <= state.epoch) pop_epoch();
  state_ = std::move(state);
  confirmation_time_ = feed::kNeverConfirmed;
  gap_ = Gap{.has_all_keys = false};
  handlers_.on_snapshot();
}

void CanaryGate::release_epochs() {
  while (!pending_.empty()) {
    const EpochNumber epoch = pending_.front().state.epoch;
    const bool is_withheld = verdict_.is_holding() || epoch < verdict_.base_epoch();
    if (!is_withheld && epoch <= verdict_.epoch()) {
      release_epoch(pop_epoch());
    } else if (pending_.size() > 1 && (is_withheld || pending_bytes_ > kMaxPendingBytes)) {
      extend_gap(pop_epoch());
    } else {
      break;  // A later verdict may still pass the newest epoch.
    }
  }
  while (!waiters_.empty() && (verdict_.is_holding() || waiters_.front().epoch <= state_.epoch)) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    waiter.on_done();
  }
}

CanaryGate::PendingEpoch CanaryGate::pop_epoch() {
  PendingEpoch epoch = std::move(pending_.front());
  pending_.pop_front();
  pending_bytes_ -= epoch.byte_count;
  return epoch;
}

void CanaryGate::extend_gap(const PendingEpoch& epoch) {
  Gap& gap = gap_ ? *gap_ : gap_.emplace(Gap());
  if (!epoch.delta || gap.byte_count > kMaxMergedBytes) gap = {.has_all_keys = false};
  if (!gap.has_all_keys) return;
  for (const pb::Write& write : epoch.delta->writes()) {
    if (gap.keys.insert(write.key()).second) gap.byte_count += write.key().size();
  }
}

void CanaryGate::release_epoch(PendingEpoch epoch) {
  if (!pending_.empty()) confirmation_time_ = pending_.front().previous_confirmation_time;
  // The canary has not seen the delta of its base epoch, and its predecessor may have failed on it.
  if (gap_ || (epoch.delta && epoch.state.epoch == verdict_.base_epoch())) extend_gap(epoch);
  const EpochState previous = std::exchange(state_, std::move(epoch.state));
  const std::optional<Gap> gap = std::exchange(gap_, std::nullopt);
  if (previous.epoch == 0 || (!gap && !epoch.delta)) return handlers_.on_snapshot();
  if (!gap) return handlers_.on_delta(*epoch.delta);
  const std::optional<pb::EpochDelta> merged_delta = merge_gap(*gap, previous.records);
  handlers_.on_gap(merged_delta ? &*merged_delta : nullptr);
}

std::optional<pb::EpochDelta> CanaryGate::merge_gap(const Gap& gap, const RecordSet& previous) const {
  if (!gap.has_all_keys) return std::nullopt;
  pb::EpochDelta delta;
  delta.set_epoch(state_.epoch);
  delta.set_hash(state_.hash);
  delta.set_parent_hash(state_.parent_hash);
  delta.set_proof(state_.proof);
  size_t byte_count = 0;
  for (const std::string& key : gap.keys) {
    const std::optional<std::string_view> value = state_.records.find_record(key);
    if (value == previous.find_record(key)) continue;
    byte_count += key.size() + value.value_or("").size();
    if (byte_count > kMaxMergedBytes) return std::nullopt;
    add_write(*delta.mutable_writes(), key, value);
  }
  return delta;
}

void CanaryGate::wait_for_release(feed::TimePoint now, std::function<void()> on_done) {
  if (pending_.empty() || verdict_.is_holding()) return on_done();
  waiters_.push_back({pending_.back().state.epoch, now, std::move(on_done)});
}

void CanaryGate::end_waits(feed::TimePoint start_time) {
  while (!waiters_.empty() && waiters_.front().start_time < start_time) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    waiter.on_done();
  }
}

}  // namespace clustermap::relay
