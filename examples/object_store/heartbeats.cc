#include "heartbeats.h"

namespace object_store {
namespace {

constexpr Duration kProbeInterval{500};
// Failures are counted rather than timed, so a daemon that was paused does not accuse its peers.
constexpr int kMaxFailureCount = 3;
// A peer that gets no epochs blocks its PGs, although it answers.
constexpr Duration kMaxLag{3000};

}  // namespace

void Heartbeats::update_peers(const ClusterMap& map) {
  for (const clustermap::DaemonInfo& daemon : map.list_daemons()) {
    if (daemon.id != own_id_)
      threads_.try_emplace(daemon.id, std::bind_front(&Heartbeats::probe_peer, this), daemon.id);
  }
}

void Heartbeats::record_epoch(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  const Duration now = receipt_times_[epoch] = get_boot_time();
  while (receipt_times_.size() > 1 && std::next(receipt_times_.begin())->second + 2 * kMaxLag < now) {
    receipt_times_.erase(receipt_times_.begin());
  }
}

// A process that is cut off from the map service learns only from its peers that barriers no longer wait for it.
Json Heartbeats::handle_request(const Json& request) const {
  const ClusterMap map = client_.get_map();
  const auto sender = map.find_daemon_details(request.at("sender_id"));
  const bool is_stopped = !sender || request.at("instance_id") != sender->instance_id ||
                          (!sender->is_up && sender->lost_epoch >= sender->up_from_epoch);
  const auto own_daemon = map.find_daemon_details(own_id_);
  return {{"epoch", map.get_epoch()},
          {"is_sender_stopped", is_stopped},
          {"instance_id", client_.get_instance_id()},
          {"public_key", own_daemon ? own_daemon->public_key : ""}};
}

// A peer with an earlier map may not know this process yet, but its epoch then has no effect.
Epoch Heartbeats::send_heartbeat(const ClusterMap& map, DaemonId peer_id) {
  const Json request{{"type", "heartbeat"}, {"sender_id", own_id_}, {"instance_id", client_.get_instance_id()}};
  const Json response = call_daemon(map, peer_id, request, kProbeInterval);
  const Epoch epoch = response.at("epoch");
  const clustermap::DaemonDetails peer = map.find_daemon_details(peer_id).value();
  const std::lock_guard lock(mutex_);
  // A stale map does not name a peer that has restarted, whose key still shows that it is of this cluster.
  if (response.at("is_sender_stopped") && response.at("public_key") == peer.public_key) {
    stopped_epoch_ = std::max(stopped_epoch_, epoch);
  }
  if (response.at("instance_id") != peer.instance_id)
    throw std::runtime_error("the address belongs to another process");
  return epoch;
}

void Heartbeats::check_not_declared_stopped() const {
  const std::lock_guard lock(mutex_);
  if (client_.get_map().get_epoch() >= stopped_epoch_) return;
  throw std::runtime_error("epoch " + std::to_string(stopped_epoch_) + " declares this process stopped");
}

// Without quorum a peer may have no source for the epoch, and a report would outlast the outage.
Duration Heartbeats::measure_lag(Epoch peer_epoch, Duration time) {
  const std::lock_guard lock(mutex_);
  if (client_.is_stale()) stale_time_ = get_boot_time();
  const auto missing = receipt_times_.upper_bound(peer_epoch);
  return missing == receipt_times_.end() ? Duration() : time - std::max(missing->second, stale_time_);
}

void Heartbeats::probe_peer(const std::stop_token& stop_token, DaemonId peer_id) {
  Epoch up_from_epoch = 0;
  int failure_count = 0;
  bool is_reported = false;
  while (!stop_token.stop_requested()) {
    const Duration start_time = get_boot_time();
    Duration lag{};
    const ClusterMap map = client_.get_map();
    if (const auto peer = map.find_daemon(peer_id); peer && peer->is_up) {
      if (std::exchange(up_from_epoch, peer->up_from_epoch) != peer->up_from_epoch) failure_count = 0;
      try {
        lag = measure_lag(send_heartbeat(map, peer_id), start_time);
        failure_count = 0;
      } catch (const std::exception&) {
        ++failure_count;
      }
      const bool was_reported = std::exchange(is_reported, failure_count >= kMaxFailureCount || lag >= kMaxLag);
      if (is_reported) client_.report_failure(peer_id);
      if (was_reported && !is_reported) client_.withdraw_failure_report(peer_id);
    }
    const Duration interval = lag < kMaxLag ? std::min(kProbeInterval, kMaxLag - lag) : kProbeInterval;
    std::this_thread::sleep_for(start_time + interval - get_boot_time());
  }
}

}  // namespace object_store
