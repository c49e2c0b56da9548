#include "replica/server/peer_network.h"

#include <spdlog/spdlog.h>

#include "protocol/framing.h"
#include "protocol/hello.h"
#include "protocol/release.h"

namespace clustermap::replica {
namespace {

constexpr std::chrono::milliseconds kReconnectDelay{100};
constexpr std::chrono::seconds kRefusedReconnectDelay{2};
constexpr size_t kMaxQueuedBytes = 48 << 20;

}  // namespace

void PeerNetwork::connect_to_peers(const std::vector<pb::PaxosMember>& peers) {
  for (const pb::PaxosMember& member : peers) {
    const Peer& peer = peers_[member.id()];
    if (peer.outbound || net::Clock::now() < peer.next_connect_time) continue;
    const auto configured = config_.members.find(member.id());
    const auto replicated = net::parse_endpoint(member.address());
    if (configured != config_.members.end() && (!replicated || !peer.prefers_replicated_address)) {
      connect_to_peer(member.id(), configured->second);
    } else if (replicated) {
      connect_to_peer(member.id(), *replicated);
    }
  }
}

void PeerNetwork::connect_to_peer(MemberId peer_id, const net::Endpoint& endpoint) {
  Peer& peer = peers_[peer_id];
  peer.outbound = net::connect_tls(loop_, tls_context_, endpoint);
  peer.outbound_stamp.Clear();
  peer.outbound->start({
      .on_frame = [this, peer_id,
                   &peer](std::string_view payload) { handle_frame(peer_id, peer.outbound_stamp, payload); },
      .on_close = [this, peer_id](const std::string& reason) { close_outbound(peer_id, reason, kReconnectDelay); },
      .on_open =
          [this, peer_id, &peer] {
            const std::string name = peer.outbound->get_peer_name();
            if (parse_member_name(name) != peer_id) {
              return close_outbound(peer_id, "its certificate has the name " + name, kRefusedReconnectDelay);
            }
            if (const Status status = check_peer(peer_id, peer.outbound->get_peer()); !status) {
              return close_outbound(peer_id, status.error().message, kRefusedReconnectDelay);
            }
            peer.is_outbound_open = true;
            peer.outbound->send_message(make_hello(config_.cluster_id, pb::ROLE_REPLICA));
            send_stamp(*peer.outbound);
            send_denied_keys(*peer.outbound);
          },
      .on_partial_frame = [this, peer_id] { handlers_.on_partial_message(peer_id); },
  });
}

Status PeerNetwork::check_peer(MemberId peer_id, const net::PeerIdentity& identity) const {
  const auto peer = peers_.find(peer_id);
  if (peer != peers_.end() && std::ranges::count(peer->second.denied_keys.key_sha256s(), identity.key_sha256) > 0) {
    return Error{ErrorCode::kRevoked,
                 fmt::format("member {} has denied its former key {}", peer_id, identity.key_sha256)};
  }
  return handlers_.check_peer(identity);
}

void PeerNetwork::send_denied_keys(net::Connection& connection) const {
  pb::PeerMessage message;
  for (const std::string& key : tls_context_.get_denied_keys()) {
    if (key != tls_context_.get_own_identity().key_sha256) message.mutable_denied_keys()->add_key_sha256s(key);
  }
  if (message.has_denied_keys()) connection.send_message(message);
}

void PeerNetwork::send_stamp(net::Connection& connection) const {
  if (guard_.get_stamp().generation().empty()) return;
  pb::PeerMessage message;
  *message.mutable_generation_stamp() = guard_.get_stamp();
  connection.send_message(message);
}

void PeerNetwork::announce_stamp() {
  if (announced_generation_ == guard_.get_stamp().generation()) return;
  announced_generation_ = guard_.get_stamp().generation();
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.is_outbound_open) send_stamp(*peer.outbound);
    if (peer.inbound) send_stamp(*peer.inbound->connection);
  }
}

void PeerNetwork::handle_disconnection(MemberId peer_id) {
  peers_[peer_id].denied_keys.Clear();
  handlers_.on_disconnection(peer_id);
}

void PeerNetwork::adopt_channel(std::unique_ptr<Channel> channel) {
  const MemberId peer_id = parse_member_name(channel->connection->get_peer_name());
  if (!check_peer(peer_id, channel->connection->get_peer())) return;
  send_stamp(*channel->connection);
  send_denied_keys(*channel->connection);
  Peer& peer = peers_[peer_id];
  peer.inbound_stamp.Clear();
  channel->on_frame = [this, peer_id, &peer](std::string_view payload) {
    handle_frame(peer_id, peer.inbound_stamp, payload);
  };
  channel->on_close = [this, peer_id] { close_inbound(peer_id); };
  channel->on_partial_frame = [this, peer_id] { handlers_.on_partial_message(peer_id); };
  peer.inbound = std::move(channel);
}

void PeerNetwork::close_revoked_connections() {
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.inbound && !check_peer(peer_id, peer.inbound->connection->get_peer())) close_inbound(peer_id);
    if (!peer.is_outbound_open) continue;
    // The peer may already have a new certificate.
    const Status status = check_peer(peer_id, peer.outbound->get_peer());
    if (!status) close_outbound(peer_id, status.error().message, {});
  }
}

void PeerNetwork::close_outbound(MemberId peer_id, const std::string& reason, net::Clock::duration retry_delay) {
  Peer& peer = peers_[peer_id];
  if (std::exchange(peer.last_error, reason) != reason) {
    spdlog::warn("peer_disconnected peer_id={} reason={}", peer_id, reason);
  }
  peer.outbound.reset();
  if (!peer.is_outbound_open) peer.prefers_replicated_address = !peer.prefers_replicated_address;
  peer.next_connect_time = net::Clock::now() + retry_delay;
  if (std::exchange(peer.is_outbound_open, false) && !peer.inbound) handle_disconnection(peer_id);
}

void PeerNetwork::close_inbound(MemberId peer_id) {
  Peer& peer = peers_[peer_id];
  peer.inbound.reset();
  if (!peer.is_outbound_open) handle_disconnection(peer_id);
}

void PeerNetwork::handle_frame(MemberId peer_id, pb::GenerationStamp& stamp, std::string_view payload) {
  pb::PeerMessage message;
  if (!parse_message(payload, message)) {
    close_outbound(peer_id, "it sent a malformed PeerMessage", kRefusedReconnectDelay);
    close_inbound(peer_id);
  } else if (message.has_hello_refusal()) {
    close_outbound(peer_id, "it refused this member: " + message.hello_refusal().message(), kRefusedReconnectDelay);
    handlers_.on_message(peer_id, std::move(message));
  } else if (message.has_denied_keys()) {
    peers_[peer_id].denied_keys = message.denied_keys();
    close_revoked_connections();
  } else {
    if (message.has_generation_stamp()) stamp = message.generation_stamp();
    if (message.has_status()) check_capabilities(peer_id, message.status());
    if (peers_[peer_id].lacks_capabilities || !guard_.admit_message(peer_id, stamp, message)) return;
    announce_stamp();
    handlers_.on_message(peer_id, std::move(message));
  }
}

void PeerNetwork::check_capabilities(MemberId peer_id, const pb::MemberStatus& status) {
  const char* refusal = nullptr;
  if ((status.capabilities() & kRequiredCapabilities) != kRequiredCapabilities) {
    refusal = "it runs release 0.5 or earlier, and this member needs 0.6 or later";
  } else if ((status.capabilities() & kEnforcesRecordFormat6) == 0 && handlers_.is_finalized()) {
    // It could follow the log past the finalization, and would then vote and lead without the new rules.
    refusal = "it runs release 0.6, and the finalized cluster needs 0.7 or later";
  }
  peers_[peer_id].lacks_capabilities = refusal != nullptr;
  if (refusal == nullptr) return;
  close_outbound(peer_id, refusal, kRefusedReconnectDelay);
  close_inbound(peer_id);
}

void PeerNetwork::send_message(MemberId peer_id, const pb::PeerMessage& message) {
  const auto position = peers_.find(peer_id);
  if (position == peers_.end()) return;
  const Peer& peer = position->second;
  if (!peer.is_outbound_open && !peer.inbound) return;
  const bool uses_outbound = peer.is_outbound_open && (!peer.inbound || config_.member_id < peer_id);
  net::Connection& connection = uses_outbound ? *peer.outbound : *peer.inbound->connection;
  if (connection.get_queued_bytes() < kMaxQueuedBytes) connection.send_message(message);
}

}  // namespace clustermap::replica
