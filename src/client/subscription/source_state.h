#pragma once

#include <algorithm>

#include "base/error_code.h"
#include "feed/freshness.h"

namespace clustermap::client {

// Where a subscription's map comes from. In every state but kAttached, an attachment keeps trying, and its success
// leads to kAttached.
enum class SourceState : uint8_t {
  kAttaching,         // The agent has neither admitted nor failed the subscriber yet.
  kAttached,          // The map is that of the agent's store.
  kAwaitingFallback,  // A timer leads to kDirect.
  kDirect,            // The map is that of a connection to a relay.
  kAwaitingAgent,     // A direct connection is not allowed, or would be denied too.
  kAgentFailing,      // The agent fails on an epoch, and a direct connection would run the same code on it.
};

inline bool is_denial(ErrorCode code) {
  return code == ErrorCode::kRevoked || code == ErrorCode::kBlocklisted || code == ErrorCode::kUnauthenticated;
}

// The state after a connection to the agent, or an attempt, has ended with `code`.
inline SourceState get_state_after_disconnect(SourceState state, ErrorCode code) {
  if (state == SourceState::kDirect) return state;
  if (is_denial(code)) return SourceState::kAwaitingAgent;
  // The agent lacks memory, and no longer fails on a record.
  if (code == ErrorCode::kLimitExceeded) return SourceState::kAwaitingFallback;
  // An agent that the epoch ends at each start cannot repeat its cause.
  if (code == ErrorCode::kIndexFailed || state == SourceState::kAgentFailing) return SourceState::kAgentFailing;
  return SourceState::kAwaitingFallback;
}

// Shortens a daemon's `delay` in kAwaitingFallback, because peers report one that lags for 3 s, and its agent may have
// hung before it exited.
inline feed::Duration limit_fallback_delay(feed::Duration delay, feed::TimePoint confirmation_time,
                                           feed::TimePoint now) {
  constexpr std::chrono::milliseconds kMaxConfirmationAge{2200};
  return std::clamp(confirmation_time + kMaxConfirmationAge, now, now + delay) - now;
}

}  // namespace clustermap::client
