#pragma once

#include "protocol/peer.pb.h"
#include "replica/generation_guard.h"
#include "replica/server/handshake.h"

namespace clustermap::replica {

// The connections to the other replicas. Each member of a pair opens one, so either address suffices. Both send on the
// connection of the lower id while it is open, so that TCP's acknowledgements share the packets of the replies.
class PeerNetwork {
 public:
  struct Handlers {
    // Gets only the messages that the guard admits.
    std::function<void(MemberId sender_id, pb::PeerMessage message)> on_message;
    // Part of a large message has arrived.
    std::function<void(MemberId sender_id)> on_partial_message;
    // The last open connection with that peer has closed.
    std::function<void(MemberId peer_id)> on_disconnection;
    PeerCheck check_peer;
    // Whether the cluster runs under the rules of release 0.7.
    std::function<bool()> is_finalized;
  };

  PeerNetwork(net::EventLoop& loop, net::TlsContext& tls_context, const NodeConfig& config, GenerationGuard& guard,
              Handlers handlers)
      : loop_(loop), tls_context_(tls_context), config_(config), guard_(guard), handlers_(std::move(handlers)) {}

  // Connects to each of `peers` whose retry delay has passed. It tries the address in the configuration file first, and
  // changes between that and the replicated address after each attempt that fails.
  void connect_to_peers(const std::vector<pb::PaxosMember>& peers);
  void adopt_channel(std::unique_ptr<Channel> channel);
  void close_revoked_connections();
  // Sends the guard's stamp on every connection, if it has changed.
  void announce_stamp();
  // Drops the message if no connection is open, or if the peer does not read.
  void send_message(MemberId peer_id, const pb::PeerMessage& message);

 private:
  struct Peer {
    net::ConnectionPtr outbound;
    bool is_outbound_open = false;
    bool prefers_replicated_address = false;
    std::unique_ptr<Channel> inbound;
    // The latest on each connection. The two may belong to different processes.
    pb::GenerationStamp outbound_stamp;
    pb::GenerationStamp inbound_stamp;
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
  // Disconnects a peer that lacks one of kRequiredCapabilities.
  void check_capabilities(MemberId peer_id, const pb::MemberStatus& status);
  void send_stamp(net::Connection& connection) const;
  // `stamp` is that of the frame's connection.
  void handle_frame(MemberId peer_id, pb::GenerationStamp& stamp, std::string_view payload);

  net::EventLoop& loop_;
  net::TlsContext& tls_context_;
  const NodeConfig& config_;
  GenerationGuard& guard_;
  std::string announced_generation_;
  Handlers handlers_;
  std::map<MemberId, Peer> peers_;
};

}  // namespace clustermap::replica
