#include "feed/freshness.h"

#include <algorithm>

namespace clustermap::feed {

uint64_t Freshness::start_request(TimePoint now) {
  last_nonce_ = std::max<uint64_t>(last_nonce_, now.time_since_epoch().count());
  return last_nonce_;
}

bool Freshness::handle_confirmation(Confirmation confirmation, EpochNumber held_epoch, std::string_view held_hash) {
  if (confirmation.nonce < first_nonce_ || confirmation.nonce > last_nonce_) return true;
  if (confirmation.age < Duration::zero()) return true;
  const TimePoint time = TimePoint(Duration(confirmation.nonce)) - confirmation.age;
  // This bounds `pending_`: the owner would be stale even with such a confirmation.
  std::erase_if(pending_, [&](const PendingConfirmation& pending) {
    return feed::is_stale(pending.time, TimePoint(Duration(confirmation.nonce)));
  });
  pending_.push_back({confirmation.epoch, std::move(confirmation.hash), time});
  return apply_pending(held_epoch, held_hash);
}

void Freshness::reset_confirmation() {
  confirmation_time_ = kNeverConfirmed;
  pending_.clear();
  first_nonce_ = last_nonce_ + 1;
}

bool Freshness::apply_pending(EpochNumber epoch, std::string_view hash) {
  for (const PendingConfirmation& pending : pending_) {
    if (pending.hash.empty() ? pending.epoch <= epoch : pending.epoch == epoch && pending.hash == hash) {
      confirmation_time_ = std::max(confirmation_time_, pending.time);
    } else if (pending.epoch == epoch) {
      reset_confirmation();
      return false;
    }
  }
  std::erase_if(pending_, [&](const PendingConfirmation& pending) { return pending.epoch <= epoch; });
  return true;
}

}  // namespace clustermap::feed
