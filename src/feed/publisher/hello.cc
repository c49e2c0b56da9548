#include "feed/publisher/hello.h"

#include <fmt/format.h>

#include "net/ed25519.h"
#include "protocol/release.h"
#include "protocol/revocations.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

constexpr const char* kOldestAgentRelease = "0.5.0";
constexpr const char* kOldestRelayRelease = "0.6.0";

Status check_fields(const pb::SubscriberHello& hello, const std::string& cluster_id) {
  if (hello.protocol_version() != kSubscriberProtocolVersion) {
    return Error{ErrorCode::kUnsupportedVersion, fmt::format("protocol_version is {}, but this relay supports only {}",
                                                             hello.protocol_version(), kSubscriberProtocolVersion)};
  }
  if (hello.identity_case() == pb::SubscriberHello::IDENTITY_NOT_SET) {
    return Error{ErrorCode::kMalformed, "the hello has none of daemon_id, client_name, agent_host and relay_name"};
  }
  const bool is_forwarder = hello.has_agent_host() || hello.has_relay_name();
  const char* oldest_release = hello.has_agent_host() ? kOldestAgentRelease : kOldestRelayRelease;
  if (is_forwarder && !hello.release().empty() && is_earlier_release(hello.release(), oldest_release)) {
    return Error{ErrorCode::kUnsupportedVersion,
                 fmt::format("{} of release {:.32} is not supported; upgrade it to {} or later",
                             hello.has_agent_host() ? "an agent" : "a relay", hello.release(), oldest_release)};
  }
  if (hello.is_filtered() && !hello.has_agent_host()) {
    return Error{ErrorCode::kForbidden, "only an agent may set is_filtered"};
  }
  return check_hello(hello, cluster_id);
}

}  // namespace

Result<pb::SubscriberHello> authenticate_hello(const PublisherContext& context, const pb::SubscriberRequest& request,
                                               Downstream& downstream) {
  if (request.has_version_1_hello()) {
    return Error{ErrorCode::kUnsupportedVersion,
                 "protocol version 1 is not supported; link the program with libclustermap 0.5 or later"};
  }
  const pb::SignedHello& signed_hello = request.signed_hello();
  pb::SubscriberHello hello;
  if (!parse_message(signed_hello.hello(), hello)) {
    return Error{ErrorCode::kMalformed, "signed_hello.hello is not a SubscriberHello"};
  }
  if (Status status = check_fields(hello, context.settings.cluster_id); !status) return status.error();
  decode_identity(hello, downstream.identity);
  downstream.sections = hello.sections() == 0 ? kPublishedSections : hello.sections();
  downstream.accepts_compression = hello.accepts_compression();
  downstream.accepts_suffix_reuse = hello.accepts_suffix_reuse();
  downstream.accepts_merged_delta = hello.accepts_merged_delta();
  downstream.accepts_revocations = hello.accepts_revocations();
  downstream.needs_revocations = hello.accepts_revocations() && lacks_revocations(downstream.sections);
  downstream.delivery.is_reported = hello.reports_delivery();
  if (hello.release().size() <= kMaxReleaseBytes) downstream.delivery.release = hello.release();

  if (hello.has_relay_name()) return hello;
  const std::string message =
      make_signed_hello_message(context.host.get_channel_binding(downstream), signed_hello.hello());
  if (!net::verify_signature(hello.public_key(), message, signed_hello.signature())) {
    return Error{ErrorCode::kUnauthenticated, "signature does not verify with public_key"};
  }
  return hello;
}

}  // namespace clustermap::feed
