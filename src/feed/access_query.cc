#include "feed/access_query.h"

#include <fmt/format.h>

#include <ranges>

#include "feed/rack_authority.h"

namespace clustermap::feed {
namespace {

constexpr size_t kMaxAddressCount = 16;

std::string describe_refusal(const EpochState& state, const Error& cause) {
  return fmt::format("in epoch {}, which is not delivered yet, {}", state.epoch, cause.message);
}

}  // namespace

pb::AccessQuery encode_access_query(const Identity& identity, EpochNumber epoch,
                                    std::span<const map::IpAddress> other_addresses) {
  pb::AccessQuery query;
  pb::SubscriberHello& subscriber = *query.mutable_subscriber();
  if (identity.is_daemon()) subscriber.set_daemon_id(identity.daemon_id);
  if (identity.kind == Identity::Kind::kClient) subscriber.set_client_name(identity.name);
  if (identity.kind == Identity::Kind::kAgent) subscriber.set_agent_host(identity.name);
  if (identity.kind == Identity::Kind::kRelay) subscriber.set_relay_name(identity.name);
  subscriber.set_instance_id(identity.instance_id);
  subscriber.set_client_host(identity.host);
  subscriber.set_public_key(identity.public_key);
  subscriber.set_features(identity.features);
  subscriber.set_sends_session_proofs(identity.sends_session_proofs);
  subscriber.set_epoch(epoch);
  query.add_addresses(map::format_ip_address(identity.address.ip));
  for (const map::IpAddress& address : other_addresses) {
    if (address != identity.address.ip) query.add_addresses(map::format_ip_address(address));
  }
  return query;
}

std::string find_access_refusal(const EpochState& state, const pb::AccessQuery& query) {
  if (state.epoch <= query.subscriber().epoch()) return "";
  Identity identity;
  decode_identity(query.subscriber(), identity);
  // A change of the permitted sections applies only to the epochs from that one on.
  identity.follows_permitted_sections = false;
  for (const std::string& text : std::views::take(query.addresses(), kMaxAddressCount)) {
    const Result<map::IpAddress> address = map::parse_ip_address(text);
    if (!address) return "the query has a malformed address: " + address.error().message;
    identity.address.ip = *address;
    Status status = authorize_identity(state.records, identity, /*sections=*/0);
    if (status && identity.kind == Identity::Kind::kRelay) status = check_relay_listed(state.records, identity.name);
    if (!status) return describe_refusal(state, status.error());
  }
  return "";
}

std::optional<Error> find_session_denial(const EpochState& state, const Identity& identity) {
  // An agent or a relay of release 0.6 or earlier reports no key of a client.
  if (identity.public_key.empty()) return std::nullopt;
  const Status status = authorize_identity(state.records, identity, /*sections=*/0);
  if (status) return std::nullopt;
  const ErrorCode code = make_access_loss_error(status.error(), /*is_current=*/true).code;
  if (code != ErrorCode::kBlocklisted && code != ErrorCode::kRevoked) return std::nullopt;
  return Error{code, describe_refusal(state, status.error())};
}

Error decode_session_denial(const pb::SessionDenial& denial) {
  return {denial.is_revoked() ? ErrorCode::kRevoked : ErrorCode::kBlocklisted, denial.reason()};
}

}  // namespace clustermap::feed
