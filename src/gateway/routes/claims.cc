// The operator's view of subscribers' claims, and the decisions that end a stop or a wait. None needs a quorum.
#include <spdlog/spdlog.h>

#include "base/encoding.h"
#include "gateway/routes/operations.h"

namespace clustermap::gateway {
namespace {

Json describe_claims(const pb::ReplicaStatus& status) {
  Json items = Json::array();
  for (const pb::EpochClaim& claim : status.claim_ledger().claims()) {
    items.push_back({{"subscriber", claim.subscriber()},
                     {"epoch", claim.epoch()},
                     {"hash", encode_hex(claim.hash())},
                     {"forwarders", claim.forwarders()}});
  }
  return {{"member_id", status.member_id()},
          {"epoch", status.epoch()},
          {"items", std::move(items)},
          {"overruled_subscribers", status.claim_ledger().overruled_subscribers()},
          {"listening_member_ids", status.listening_member_ids()}};
}

// Both decisions are idempotent, so a caller that gets no answer repeats them.
void send_decision(ReplicaClient& replica, const ExchangePtr& exchange, pb::ReplicaRequest request) {
  replica.send_request(std::move(request), [exchange](const pb::ReplicaEvent& reply) {
    if (reply.has_error())
      return send_error(*exchange, {parse_error_code(reply.error().code()), reply.error().message()});
    // Without a quorum there is no audit trail.
    spdlog::warn("operator_decision route={:?} principal={} body={:?}", exchange->route_name,
                 exchange->caller.principal, exchange->body);
    Json body = describe_claims(reply.status());
    body["request_id"] = exchange->request_id;
    exchange->send_response(make_json_response(body));
  });
}

}  // namespace

void handle_list_claims(ReplicaClient& replica, const ExchangePtr& exchange) {
  exchange->send_response(make_json_response(describe_claims(replica.get_status())));
}

void handle_overrule_claims(ReplicaClient& replica, const ExchangePtr& exchange) {
  Json fields = parse_fields(exchange->body, {"subscriber"});
  if (!fields["subscriber"].is_string())
    throw_invalid_field("subscriber", "must be a string of the form daemon:ID, agent:HOST or relay:NAME");
  pb::ReplicaRequest request;
  request.set_overruled_subscriber(fields["subscriber"].get<std::string>());
  send_decision(replica, exchange, std::move(request));
}

void handle_resume_recovery(ReplicaClient& replica, const ExchangePtr& exchange) {
  parse_fields(exchange->body, {});
  pb::ReplicaRequest request;
  request.set_ends_listening(true);
  send_decision(replica, exchange, std::move(request));
}

}  // namespace clustermap::gateway
