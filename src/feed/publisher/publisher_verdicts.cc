// The methods of Publisher that enforce what a withheld epoch forbids: they request and give the verdicts of
// feed/access_query.h, and pass on the revocations of feed/withheld_revocations.h.
#include <fmt/format.h>

#include "feed/access_query.h"
#include "feed/publisher/publisher.h"
#include "map/keys.h"

namespace clustermap::feed {
namespace {

using Phase = Downstream::Phase;

// An agent has fewer subscribers, and a relay's queries are answered within a round trip.
constexpr size_t kMaxPendingQueryCount = 16'384;

}  // namespace

bool Publisher::try_request_verdict(Downstream& downstream) {
  const bool is_member = context_.settings.relay_name.empty();
  if (is_member || context_.upstream.get_confirmation_time() >= downstream.hello_time) return false;
  if (!authorize_downstream(downstream)) return false;
  const auto finish_admission = [this, id = downstream.id](const std::string& refusal) {
    Downstream* applicant = context_.find_downstream(id, Phase::kAuthorizing);
    if (applicant == nullptr) return;
    const Status status = refusal.empty() ? admit_downstream(*applicant) : Error{ErrorCode::kUnavailable, refusal};
    if (!status) disconnect_downstream(*applicant, status.error());
  };
  downstream.awaits_verdict = context_.upstream.try_request_verdict(
      encode_access_query(downstream.identity, history_.get_newest_epoch()), finish_admission);
  return downstream.awaits_verdict;
}

Status Publisher::handle_access_query(Downstream& downstream, const pb::AccessQuery& query) {
  if (!downstream.identity.is_forwarder()) {
    return Error{ErrorCode::kForbidden, "only an agent or a relay may send an access_query"};
  }
  if (++downstream.pending_query_count + downstream.control_frames.size() > kMaxPendingQueryCount) {
    return Error{ErrorCode::kOverloaded,
                 fmt::format("a connection may have at most {} unanswered access queries", kMaxPendingQueryCount)};
  }
  const auto send_verdict = [this, id = downstream.id, query](const std::string& upstream_refusal) {
    Downstream* requester = context_.find_downstream(id, Phase::kAdmitted);
    if (requester == nullptr) return;
    --requester->pending_query_count;
    const EpochState* withheld_state = context_.upstream.get_withheld_state();
    const EpochState& state = withheld_state != nullptr ? *withheld_state : context_.upstream.get_state();
    pb::RelayEvent event;
    event.mutable_access_verdict()->set_id(query.id());
    event.mutable_access_verdict()->set_refusal(upstream_refusal.empty() ? find_access_refusal(state, query)
                                                                         : upstream_refusal);
    distributor_.send_frame(*requester, encode_event(event));
  };
  if (!context_.upstream.try_request_verdict(query, send_verdict)) send_verdict("");
  return {};
}

// Only a state that was confirmed after a session's report has the grant by which another node may have admitted it.
void Publisher::deny_withheld_sessions(TimePoint now) {
  const EpochState* state = context_.upstream.get_withheld_state();
  const bool is_held = state != nullptr && context_.upstream.is_stale();
  if (is_held && context_.upstream.get_withheld_confirmation_time() < session_check_.time) return;
  const SessionCheck check = std::exchange(session_check_, {now, sessions_.get_last_id()});
  if (!is_held) return;
  std::vector<std::pair<uint64_t, Error>> denials;
  sessions_.visit_sessions([&](const SessionRecord& session) {
    if (session.id > check.last_id) return;
    if (auto reason = find_session_denial(*state, session.identity))
      denials.emplace_back(session.id, *std::move(reason));
  });
  for (const auto& [id, reason] : denials) deny_session(id, reason);
}

void Publisher::deny_session(uint64_t session_id, const Error& reason) {
  const SessionRecord* session = sessions_.find_session(session_id);
  if (session == nullptr) return;
  Downstream& downstream = *session->downstream;
  if (!downstream.identity.is_forwarder()) return disconnect_downstream(downstream, reason);
  // The member repeats a denial for as long as it has the session.
  if (downstream.is_blocked) return;
  pb::RelayEvent event;
  pb::SessionDenial& denial = *event.mutable_session_denial();
  denial.set_id(session->sender_id);
  denial.set_is_revoked(reason.code == ErrorCode::kRevoked);
  denial.set_reason(reason.message);
  distributor_.send_frame(downstream, encode_event(event));
}

void Publisher::handle_withheld_revocations(const pb::Revocations& revocations) {
  if (!withheld_revocations_.add_revocations(revocations, context_.upstream.get_state())) return;
  update_refusal();
  enforce_access(index_.find_by_key_prefix(map::kRelayPrefix));
  const Frame frame = make_withheld_revocations();
  for (Downstream* downstream : index_.find_by_key_prefix("")) {
    if (!downstream->accepts_revocations) continue;
    downstream->control_frames.push_back(frame);
    distributor_.request_service(*downstream);
  }
}

Frame Publisher::make_withheld_revocations() const {
  pb::RelayEvent event;
  *event.mutable_withheld_revocations() = withheld_revocations_.encode_revocations();
  return encode_event(event);
}

}  // namespace clustermap::feed
