#pragma once

#include <list>

#include "paxos/core.h"
#include "replica/server/handshake.h"

namespace clustermap::replica {

// The machine from which a member was copied may start again. Peers refuse its key, but several such copies could form
// a quorum of their own. This class connects to their addresses and sends them the progress marks, which show each that
// its disk is outdated. It takes no message from them.
class OldCopyNotifier {
 public:
  OldCopyNotifier(net::EventLoop& loop, net::TlsContext& tls_context, const NodeConfig& config, const paxos::Core& core,
                  PeerCheck check_peer);

 private:
  struct Target {
    // They overlap, because an attempt that began while the machine was off repeats its SYN only after a second.
    std::list<net::ConnectionPtr> attempts;
    net::ConnectionPtr connection;  // Open, to an old copy.
    net::Clock::time_point next_connect_time;
  };

  void reload_addresses();
  void notify_targets();
  void connect_to_target(const net::Endpoint& endpoint, Target& target);
  void send_marks(Target& target) const;

  net::EventLoop& loop_;
  net::TlsContext& tls_context_;
  const NodeConfig& config_;
  const paxos::Core& core_;
  PeerCheck check_peer_;
  std::map<std::string, Target> targets_;  // By address.
  std::string last_error_;
  net::Timer timer_{loop_};
};

}  // namespace clustermap::replica
