#include "replica/server/handshake.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/revocation.h"
#include "protocol/framing.h"
#include "protocol/hello.h"
#include "protocol/peer.pb.h"
#include "replica/outcome.h"

namespace clustermap::replica {
namespace {

constexpr std::chrono::seconds kHelloTimeout{3};
constexpr size_t kMaxRemoteHandshakes = 256;
constexpr size_t kMaxHelloBytes = 4 << 10;

}  // namespace

MemberId parse_member_name(std::string_view certificate_name) {
  if (!certificate_name.starts_with(kMemberNamePrefix)) return 0;
  MemberId id = 0;
  const auto parsed = std::from_chars(certificate_name.begin() + kMemberNamePrefix.size(), certificate_name.end(), id);
  return parsed.ptr == certificate_name.end() ? id : 0;
}

HandshakeListener::HandshakeListener(net::EventLoop& loop, net::TlsContext& tls_context, const NodeConfig& config,
                                     PeerCheck check_peer, AcceptHandler on_accept)
    : config_(config),
      check_peer_(std::move(check_peer)),
      on_accept_(std::move(on_accept)),
      expiry_timer_(loop),
      peer_listener_(net::listen_tls(loop, tls_context, config.listen,
                                     [this](auto connection) { start_handshake(std::move(connection), false); })),
      local_listener_(net::listen_unix(loop, config.replica_socket,
                                       [this](auto connection) { start_handshake(std::move(connection), true); })) {
  expiry_timer_.start_periodic(std::chrono::milliseconds(500), [this] {
    handshakes_.remove_if([](const Handshake& handshake) { return net::Clock::now() >= handshake.deadline; });
  });
}

void HandshakeListener::start_handshake(net::ConnectionPtr connection, bool is_local) {
  // Connections to the peer port never displace those of this member's own roles.
  if (!is_local && std::ranges::count(handshakes_, false, &Handshake::is_local) == kMaxRemoteHandshakes) {
    handshakes_.erase(std::ranges::find(handshakes_, false, &Handshake::is_local));
  }
  connection->set_max_frame_bytes(kMaxHelloBytes);
  const auto handshake = handshakes_.insert(handshakes_.end(), {std::make_unique<Channel>(std::move(connection)),
                                                                net::Clock::now() + kHelloTimeout, is_local});
  Channel& channel = *handshake->channel;
  channel.on_frame = [=, this](std::string_view payload) { handle_hello(handshake, payload); };
  channel.on_close = [=, this] { handshakes_.erase(handshake); };
  // Each handler is copied, because it may replace itself or destroy the channel.
  channel.connection->start(
      {.on_frame = [&channel](std::string_view payload) { std::function{channel.on_frame}(payload); },
       .on_close = [&channel](const std::string&) { std::function{channel.on_close}(); },
       .on_partial_frame = [&channel] { channel.on_partial_frame(); }});
}

void HandshakeListener::handle_hello(std::list<Handshake>::iterator handshake, std::string_view payload) {
  const bool is_local = handshake->is_local;
  net::Connection& connection = *handshake->channel->connection;
  pb::Hello hello;
  const Status status = parse_message(payload, hello) ? check_hello(hello, connection.get_peer(), is_local)
                                                      : Error{ErrorCode::kMalformed, "the first frame is not a Hello"};
  if (status) {
    connection.set_max_frame_bytes(kMaxFrameBytes);
    std::unique_ptr<Channel> channel = std::move(handshake->channel);
    handshakes_.erase(handshake);
    return on_accept_(hello.role(), std::move(channel));
  }
  spdlog::warn("connection_refused certificate={} reason={}", connection.get_peer_name(), status.error().message);
  // The connection stays open until its deadline, so that the refusal is delivered.
  handshake->channel->on_frame = [](std::string_view) {};
  const pb::CommandError error = make_error(status.error().code, status.error().message);
  if (hello.role() == pb::ROLE_REPLICA && !is_local) {
    pb::PeerMessage message;
    *message.mutable_hello_refusal() = error;
    connection.send_message(message);
  } else {
    pb::ReplicaEvent event;
    *event.mutable_error() = error;
    connection.send_message(event);
  }
}

Status HandshakeListener::check_hello(const pb::Hello& hello, const net::PeerIdentity& peer, bool is_local) const {
  if (hello.protocol_version() != kReplicaProtocolVersion) {
    return Error{ErrorCode::kUnsupportedVersion,
                 fmt::format("protocol_version is {}, expected {}", hello.protocol_version(), kReplicaProtocolVersion)};
  }
  if (!is_local && hello.features() == 0) {
    return Error{ErrorCode::kUnsupportedVersion, "the node runs release 0.1; stop all nodes before the upgrade"};
  }
  if (hello.cluster_id() != config_.cluster_id) {
    return Error{ErrorCode::kWrongCluster,
                 fmt::format("cluster_id is '{:.64}', expected '{}'", hello.cluster_id(), config_.cluster_id)};
  }
  const MemberId member_id = parse_member_name(peer.name);
  const bool is_peer = hello.role() == pb::ROLE_REPLICA && member_id != 0 && member_id != config_.member_id;
  const bool is_local_role = is_local && hello.role() != pb::ROLE_REPLICA && pb::ProcessRole_IsValid(hello.role());
  if (is_peer || is_local_role) return check_peer_(peer);
  if (hello.role() == pb::ROLE_RELAY) {
    return Error{ErrorCode::kUnsupportedVersion,
                 "the peer port takes only replicas; upgrade this relay to release 0.5 or later"};
  }
  return Error{ErrorCode::kForbidden, fmt::format("role {} is not permitted with the certificate name '{}'",
                                                  static_cast<int>(hello.role()), peer.name)};
}

}  // namespace clustermap::replica
