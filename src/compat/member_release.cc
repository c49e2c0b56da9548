#include "compat/member_release.h"

#include "base/leader_priority.h"
#include "protocol/release.h"

namespace clustermap::compat {
namespace {

constexpr int64_t kMicrosecondsPerMs = 1000;

}  // namespace

void add_undeclared_release(pb::MemberStatus& status) {
  // Release 0.5 is the first that sends `syncs_during_download`, and it always does.
  if (!status.release().empty() || !status.has_syncs_during_download()) return;
  status.set_release("0.5.0");
  status.set_capabilities(kForwardsIndirectMessages | kChecksOrderConditions | kChecksAdminTokens | kDefersHistory);
}

void add_sync_duration(pb::MemberStatus& status, const pb::MemberHealth& health) {
  const int64_t duration = std::min(health.last_sync_duration(), health.previous_sync_duration());
  status.set_steady_sync_ms(static_cast<uint32_t>(duration / kMicrosecondsPerMs));
}

pb::MemberHealth estimate_health(const pb::MemberStatus& status) {
  // Its links are unknown, so it replaces only a leader that is slow by any measure.
  constexpr int64_t kAssumedRoundTripMs = 100;
  pb::MemberHealth health;
  health.set_last_sync_duration(status.steady_sync_ms() * kMicrosecondsPerMs);
  health.set_previous_sync_duration(health.last_sync_duration());
  health.set_commit_time(health.last_sync_duration() + kAssumedRoundTripMs * kMicrosecondsPerMs);
  health.set_leader_priority(kDefaultLeaderPriority);
  health.set_can_lead(status.state() == "follower" && !status.lacks_request_ids());
  health.set_has_quorum(status.executes_commands());
  return health;
}

}  // namespace clustermap::compat
