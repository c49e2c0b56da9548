#include "relay/admission.h"

#include <fmt/format.h>
#include <openssl/rand.h>

#include <stdexcept>

#include "map/access.h"
#include "map/keys.h"
#include "net/ed25519.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::relay {
namespace {

constexpr int kChallengeBytes = 32;

std::string describe_identity(const Identity& identity) {
  return identity.daemon_id ? fmt::format("daemon {}", *identity.daemon_id)
                            : fmt::format("client {:?}", identity.client_name);
}

}  // namespace

std::string create_challenge() {
  std::string challenge(kChallengeBytes, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(challenge.data()), kChallengeBytes) != 1) {
    throw std::runtime_error("the random number generator failed");
  }
  return challenge;
}

Status authenticate_hello(const pb::SubscriberHello& hello, const std::string& cluster_id, std::string_view challenge) {
  if (hello.protocol_version() != kSubscriberProtocolVersion) {
    return Error{ErrorCode::kUnsupportedVersion, fmt::format("protocol_version is {}, but this relay supports only {}",
                                                             hello.protocol_version(), kSubscriberProtocolVersion)};
  }
  if (hello.cluster_id() != cluster_id) {
    return Error{ErrorCode::kWrongCluster,
                 fmt::format("cluster_id is {:?}, but this relay belongs to {:?}", hello.cluster_id(), cluster_id)};
  }
  if (hello.identity_case() == pb::SubscriberHello::IDENTITY_NOT_SET) {
    return Error{ErrorCode::kMalformed, "the hello has neither daemon_id nor client_name"};
  }
  // An instance id that blocklist.add refuses could not be fenced.
  if (!map::is_valid_name(hello.instance_id())) {
    return Error{
        ErrorCode::kMalformed,
        fmt::format("instance_id {:?} does not match [A-Za-z0-9_][A-Za-z0-9_.:@+-]{{0,127}}", hello.instance_id())};
  }
  if ((hello.sections() & ~kPublishedSections) != 0) {
    return Error{ErrorCode::kForbidden,
                 fmt::format("sections {:#b} includes a section that is not published", hello.sections())};
  }
  const std::string message = make_signed_message(cluster_id, challenge);
  if (!net::verify_signature(hello.public_key(), message, hello.signature())) {
    return Error{ErrorCode::kUnauthenticated, "signature does not verify with public_key"};
  }
  return {};
}

Status authorize_identity(const RecordReader& records, const Identity& identity) {
  const bool is_known_key = identity.daemon_id ? map::is_daemon_key(records, *identity.daemon_id, identity.public_key)
                                               : map::is_client_key(records, identity.client_name, identity.public_key);
  if (!is_known_key) {
    return Error{ErrorCode::kUnauthenticated,
                 fmt::format("the map does not list this public_key for {}", describe_identity(identity))};
  }
  if (!identity.daemon_id && map::is_instance_blocklisted(records, identity.client_name, identity.instance_id)) {
    return Error{ErrorCode::kBlocklisted,
                 fmt::format("instance {} of {} is blocklisted", identity.instance_id, describe_identity(identity))};
  }
  if (map::is_address_blocklisted(records, identity.address.ip)) {
    return Error{ErrorCode::kBlocklisted,
                 fmt::format("address {} of {} is blocklisted", map::format_ip_address(identity.address.ip),
                             describe_identity(identity))};
  }
  return {};
}

}  // namespace clustermap::relay
