#include "feed/publisher/hello.h"

#include <fmt/format.h>

#include "net/ed25519.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

Status check_fields(const pb::SubscriberHello& hello, uint32_t expected_version, const std::string& cluster_id) {
  if (hello.protocol_version() != expected_version) {
    return Error{ErrorCode::kUnsupportedVersion,
                 fmt::format("protocol_version is {}, but this relay supports only {} in hello and {} in signed_hello",
                             hello.protocol_version(), kSubscriberProtocolVersion, kSignedHelloProtocolVersion)};
  }
  if (hello.identity_case() == pb::SubscriberHello::IDENTITY_NOT_SET) {
    return Error{ErrorCode::kMalformed, "the hello has none of daemon_id, client_name, agent_host and relay_name"};
  }
  if ((hello.has_agent_host() || hello.has_relay_name()) && expected_version != kSignedHelloProtocolVersion) {
    return Error{ErrorCode::kUnsupportedVersion, "agent_host and relay_name need signed_hello"};
  }
  return check_hello(hello, cluster_id);
}

}  // namespace

Result<pb::SubscriberHello> authenticate_hello(const PublisherContext& context, const pb::SubscriberRequest& request,
                                               Downstream& downstream) {
  const bool is_signed = request.has_signed_hello();
  pb::SubscriberHello hello = request.hello();
  if (is_signed && !parse_message(request.signed_hello().hello(), hello)) {
    return Error{ErrorCode::kMalformed, "signed_hello.hello is not a SubscriberHello"};
  }
  const std::string& cluster_id = context.settings.cluster_id;
  downstream.protocol_version = is_signed ? kSignedHelloProtocolVersion : kSubscriberProtocolVersion;
  if (Status status = check_fields(hello, downstream.protocol_version, cluster_id); !status) return status.error();
  if (downstream.protocol_version < context.settings.min_protocol_version) {
    return Error{ErrorCode::kUnsupportedVersion,
                 fmt::format("protocol_version is {}, but this relay's min_protocol_version is {}",
                             downstream.protocol_version, context.settings.min_protocol_version)};
  }
  decode_identity(hello, downstream.identity);
  downstream.sections = hello.sections() == 0 ? kPublishedSections : hello.sections();
  downstream.accepts_compression = hello.accepts_compression();
  downstream.accepts_suffix_reuse = hello.accepts_suffix_reuse();

  const std::string challenge = std::exchange(downstream.challenge, {});
  if (hello.has_relay_name()) return hello;
  const std::string message = is_signed ? make_signed_hello_message(context.host.get_channel_binding(downstream),
                                                                    request.signed_hello().hello())
                                        : make_signed_message(cluster_id, challenge);
  if (!net::verify_signature(hello.public_key(), message,
                             is_signed ? request.signed_hello().signature() : hello.signature())) {
    return Error{ErrorCode::kUnauthenticated, "signature does not verify with public_key"};
  }
  return hello;
}

}  // namespace clustermap::feed
