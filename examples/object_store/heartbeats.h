#pragma once

#include <mutex>
#include <thread>

#include "protocol.h"

namespace object_store {

// Probes the other daemons, and reports those that do not answer or whose map lags. It continues while this daemon
// is marked down, so that the cluster can tell whether it is still cut off. A large cluster would probe only the peers
// of its PGs and Client::list_witness_daemons(), and the others only while its map is stale and it has no witness
// lease.
class Heartbeats {
 public:
  Heartbeats(clustermap::Client& client, DaemonId own_id) : client_(client), own_id_(own_id) {}

  void update_peers(const ClusterMap& map);
  void record_epoch(Epoch epoch);
  Json handle_request(const Json& request) const;
  void handle_declaration(const Json& request);
  // Throws if a peer's map declares this process stopped, until this daemon has that map. Also throws while the map is
  // stale and this daemon is in a minority, which no such declaration might reach.
  void check_not_declared_stopped() const;

 private:
  void probe_peer(const std::stop_token& stop_token, DaemonId peer_id);
  // Returns how long the peer's map has lagged. Throws if the peer does not answer.
  Duration send_heartbeat(const clustermap::DaemonDetails& peer, const clustermap::Heartbeat& heartbeat);
  // The caller holds `mutex_`.
  bool reaches_majority(const ClusterMap& map) const;
  // Returns how long before `time` this daemon, fresh throughout, had an epoch after `peer_epoch`.
  Duration measure_lag(Epoch peer_epoch, Duration time);

  clustermap::Client& client_;
  DaemonId own_id_;
  mutable std::mutex mutex_;  // Guards the next four members.
  Epoch stopped_epoch_ = 0;
  std::map<DaemonId, Duration> answer_expiry_times_;
  std::map<Epoch, Duration> receipt_times_;
  Duration stale_time_{};  // The last at which this daemon's map was stale.
  std::map<DaemonId, std::jthread> threads_;
};

}  // namespace object_store
