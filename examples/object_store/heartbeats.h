#pragma once

#include <thread>

#include "protocol.h"

namespace object_store {

// Probes the other daemons, and reports those that do not answer. It continues while this daemon is marked down, so
// that the cluster can tell whether it is still cut off. A large cluster would probe only the peers of its PGs.
class Heartbeats {
 public:
  Heartbeats(clustermap::Client& client, DaemonId own_id) : client_(client), own_id_(own_id) {}

  void update_peers(const ClusterMap& map);

 private:
  void probe_peer(const std::stop_token& stop_token, DaemonId peer_id) const;

  clustermap::Client& client_;
  DaemonId own_id_;
  std::map<DaemonId, std::jthread> threads_;
};

}  // namespace object_store
