#pragma once

#include "protocol/peer.pb.h"
#include "replica/server/handshake.h"

namespace clustermap::replica {

// The connections to the other replicas. Each member of a pair opens one, so either address suffices. Both send on the
// connection of the lower id while it is open, so that TCP's acknowledgements share the packets of the replies.
class PeerNetwork {
 public:
  struct Handlers {
    std::function<void(MemberId sender_id, pb::PeerMessage message)> on_message;
    // Part of a large message has arrived.
    std::function<void(MemberId sender_id)> on_partial_message;
    // The last open connection with that peer has closed.
    std::function<void(MemberId peer_id)> on_disconnection;
    PeerCheck check_peer;
  };

  PeerNetwork(net::EventLoop& loop, net::TlsContext& tls_context, const NodeConfig& config, Handlers handlers)
      : loop_(loop), tls_context_(tls_context), config_(config), handlers_(std::move(handlers)) {}

  // Connects to each of `peers` whose retry delay has passed. It tries the address in the configuration file first, and
  // changes between that and the replicated address after each attempt that fails.
  void connect_to_peers(const std::vector<pb::PaxosMember>& peers);
  void adopt_channel(std::unique_ptr<Channel> channel);
  void close_revoked_connections();
  // Drops the message if no connection is open, or if the peer does not read.
  void send_message(MemberId peer_id, const pb::PeerMessage& message);

 private:
  struct Peer {
    net::ConnectionPtr outbound;
    bool is_outbound_open = false;
    bool prefers_replicated_address = false;
    std::unique_ptr<Channel> inbound;
    net::Clock::time_point next_connect_time;
    std::string last_error;
    pb::DeniedKeys denied_keys;       // From the peer's own deny list, while it is connected.
    bool lacks_capabilities = false;  // By its latest status. Its other messages are dropped meanwhile.
  };

  void connect_to_peer(MemberId peer_id, const net::Endpoint& endpoint);
  // Also refuses the old copy of a moved member whose successor is connected, even if this member has not denied its
  // key.
  Status check_peer(MemberId peer_id, const net::PeerIdentity& identity) const;
  void send_denied_keys(net::Connection& connection) const;
  void handle_disconnection(MemberId peer_id);
  void close_outbound(MemberId peer_id, const std::string& reason, net::Clock::duration retry_delay);
  void close_inbound(MemberId peer_id);
  // Completes `status`, and disconnects a peer that lacks one of kRequiredCapabilities.
  void check_capabilities(MemberId peer_id, pb::MemberStatus& status);
  void handle_frame(MemberId peer_id, std::string_view payload);

  net::EventLoop& loop_;
  net::TlsContext& tls_context_;
  const NodeConfig& config_;
  Handlers handlers_;
  std::map<MemberId, Peer> peers_;
};

}  // namespace clustermap::replica
