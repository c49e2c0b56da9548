#pragma once

#include <chrono>
#include <unordered_map>

#include "base/token_bucket.h"
#include "paxos/types.h"

namespace clustermap::replica {

// Keeps the costly faults of one flow from using up the fault tokens that its valid commands need.
class FaultHistory {
 public:
  // Returns the fault tokens that the command earns.
  double record_applied_command(paxos::Duration now) {
    ++applied_count_;
    return kTokensPerCommand + (bonus_tokens_.try_take_tokens(1, TimePoint(now)) ? 1 : 0);
  }

  // A body may fault again now and then, because the records that it reads may have changed, and as often as the valid
  // commands earn its `token_cost`. A flow without valid commands has nothing to protect, and its tokens limit it.
  void record_costly_fault(size_t body_hash, double token_cost, paxos::Duration now) {
    Body& body = bodies_[body_hash];
    body.fault_time = now;
    const uint64_t count = applied_count_ - std::exchange(body.applied_count, applied_count_);
    if (count == 0 || static_cast<double>(count) * kTokensPerCommand >= token_cost) return;
    body.is_refused = !body.repetitions.try_take_tokens(1, TimePoint(now));
  }

  // Not positive if the body may be executed.
  paxos::Duration get_refusal_duration(size_t body_hash, paxos::Duration now) const {
    const auto entry = bodies_.find(body_hash);
    if (entry == bodies_.end() || !entry->second.is_refused) return {};
    return entry->second.fault_time + kRetention - now;
  }

  void remove_expired_bodies(paxos::Duration now) {
    std::erase_if(bodies_, [now](const auto& entry) { return entry.second.fault_time + kRetention <= now; });
  }

 private:
  using TimePoint = TokenBucket::Clock::time_point;

  struct Body {
    TokenBucket repetitions{2, 3};
    uint64_t applied_count = 0;  // Of the flow, at `fault_time`.
    paxos::Duration fault_time{};
    bool is_refused = false;
  };

  static constexpr double kTokensPerCommand = 0.1;
  static constexpr std::chrono::seconds kRetention{60};

  // The first commands of each second earn a whole token more, which pays for some faults with different bodies.
  TokenBucket bonus_tokens_{24, 24};
  uint64_t applied_count_ = 0;
  std::unordered_map<size_t, Body> bodies_;  // By hash. The fault tokens bound their number.
};

}  // namespace clustermap::replica
