#pragma once

#include <list>
#include <map>

#include "config/config.h"
#include "net/connection.h"
#include "protocol/local.pb.h"

namespace clustermap::replica {

// Returns 0 unless `certificate_name` is "member-ID".
MemberId parse_member_name(std::string_view certificate_name);

// Returns `revoked` for a certificate that may no longer connect.
using PeerCheck = std::function<Status(const net::PeerIdentity& peer)>;

// Listens for other replicas on the peer port and for this member's roles on the local socket, and checks the Hello and
// the certificate of each connection.
class HandshakeListener {
 public:
  // A connection whose Hello was accepted. Its owner sets the handlers at once; they may destroy this object.
  struct Channel {
    net::ConnectionPtr connection;
    std::function<void(std::string_view payload)> on_frame;
    net::Callback on_close;
    net::Callback on_partial_frame = [] {};
  };
  using AcceptHandler = std::function<void(pb::ProcessRole role, std::unique_ptr<Channel> channel)>;

  HandshakeListener(net::EventLoop& loop, net::TlsContext& tls_context, const NodeConfig& config, PeerCheck check_peer,
                    AcceptHandler on_accept);

 private:
  struct Handshake {
    std::unique_ptr<Channel> channel;
    net::Clock::time_point deadline;
    bool is_local;
  };

  void start_handshake(net::ConnectionPtr connection, bool is_local);
  void handle_hello(std::list<Handshake>::iterator handshake, std::string_view payload);
  Status check_hello(const pb::Hello& hello, const net::PeerIdentity& peer, bool is_local) const;

  const NodeConfig& config_;
  PeerCheck check_peer_;
  AcceptHandler on_accept_;
  std::list<Handshake> handshakes_;  // Oldest first.
  net::Timer expiry_timer_;
  std::unique_ptr<net::Listener> peer_listener_;
  std::unique_ptr<net::Listener> local_listener_;
};

using Channel = HandshakeListener::Channel;

}  // namespace clustermap::replica
