#include "heartbeats.h"

namespace object_store {
namespace {

constexpr Duration kProbeInterval{500};
// Failures are counted rather than timed, so a daemon that was paused does not accuse its peers.
constexpr int kMaxFailureCount = 3;

}  // namespace

void Heartbeats::update_peers(const ClusterMap& map) {
  for (const clustermap::DaemonInfo& daemon : map.list_daemons()) {
    if (daemon.id != own_id_)
      threads_.try_emplace(daemon.id, std::bind_front(&Heartbeats::probe_peer, this), daemon.id);
  }
}

void Heartbeats::probe_peer(const std::stop_token& stop_token, DaemonId peer_id) const {
  Epoch up_from_epoch = 0;
  int failure_count = 0;
  while (!stop_token.stop_requested()) {
    const auto next_time = std::chrono::steady_clock::now() + kProbeInterval;
    const ClusterMap map = client_.get_map();
    if (const auto peer = map.find_daemon(peer_id); peer && peer->is_up) {
      if (std::exchange(up_from_epoch, peer->up_from_epoch) != peer->up_from_epoch) failure_count = 0;
      try {
        call_daemon(map, peer_id, {{"type", "heartbeat"}, {"sender_id", own_id_}}, kProbeInterval);
        if (std::exchange(failure_count, 0) >= kMaxFailureCount) client_.withdraw_failure_report(peer_id);
      } catch (const std::runtime_error&) {
        if (++failure_count >= kMaxFailureCount) client_.report_failure(peer_id);
      }
    }
    std::this_thread::sleep_until(next_time);
  }
}

}  // namespace object_store
