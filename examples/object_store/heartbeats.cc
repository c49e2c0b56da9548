#include "heartbeats.h"

namespace object_store {
namespace {

constexpr Duration kProbeInterval{500};
// Failures are counted rather than timed, so a daemon that was paused does not accuse its peers.
constexpr int kMaxFailureCount = 3;
// A peer that gets no epochs blocks its PGs, although it answers.
constexpr Duration kMaxLag{3000};
// From this lag on, a heartbeat counts against the peer, so that the report at kMaxLag has its proof.
constexpr Duration kMaxAnsweredLag{1000};
// From the sending of a heartbeat. The rest of the barrier's 3 s lets a declaration reach the peer.
constexpr Duration kAnswerLifetime{2000};

// Repeats `request` until any process answers at the receiver's address.
void send_declaration(const std::stop_token& stop_token, const clustermap::Client& client, const Receiver& receiver,
                      const Json& request) {
  while (!stop_token.stop_requested()) {
    const Duration start_time = get_boot_time();
    try {
      call_address(client, receiver, request, kProbeInterval);
      return;
    } catch (const RefusalError&) {
      return;
    } catch (const std::exception&) {
      std::this_thread::sleep_for(start_time + kProbeInterval - get_boot_time());
    }
  }
}

// Tells a peer's process that it was declared stopped, because it may not know this daemon's address.
class DeclarationSender {
 public:
  DeclarationSender(const clustermap::Client& client, DaemonId own_id, DaemonId peer_id)
      : client_(client), own_id_(own_id), peer_id_(peer_id) {}

  void update_map(const ClusterMap& map) {
    if (process_ && map.is_declared_stopped(peer_id_, process_->instance_id) &&
        std::exchange(declared_boot_epoch_, process_->up_from_epoch) != process_->up_from_epoch) {
      const Json request{{"type", "declare_stopped"},
                         {"sender_id", own_id_},
                         {"receiver_instance_id", process_->instance_id},
                         {"epoch", map.get_epoch()}};
      const Receiver receiver{peer_id_, process_->addresses.front(), /*may_have_unlisted_key=*/true};
      thread_ = std::jthread(send_declaration, std::cref(client_), receiver, request);
    }
    if (auto peer = map.find_daemon_details(peer_id_); peer && !peer->addresses.empty()) process_ = std::move(peer);
  }

 private:
  const clustermap::Client& client_;
  DaemonId own_id_;
  DaemonId peer_id_;
  std::optional<clustermap::DaemonDetails> process_;  // Of the peer's latest boot.
  Epoch declared_boot_epoch_ = 0;
  std::jthread thread_;
};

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
  return {{"epoch", map.get_epoch()},
          {"is_sender_stopped",
           map.is_declared_stopped(request.at("sender_id"), request.at("instance_id").get<std::string>())},
          {"instance_id", client_.get_instance_id()},
          {"witness_sequence", client_.get_witness_sequence()}};
}

void Heartbeats::handle_declaration(const Json& request) {
  const std::lock_guard lock(mutex_);
  if (request.at("receiver_instance_id") == client_.get_instance_id())
    stopped_epoch_ = std::max(stopped_epoch_, request.at("epoch").get<Epoch>());
}

// A peer with an earlier map may not know this process yet, but its epoch then has no effect.
Duration Heartbeats::send_heartbeat(const clustermap::DaemonDetails& peer, const clustermap::Heartbeat& heartbeat) {
  const Json request{{"type", "heartbeat"}, {"sender_id", own_id_}, {"instance_id", client_.get_instance_id()}};
  const Duration send_time = get_boot_time();
  const Json response = call_address(client_, {peer.id, peer.addresses.at(0)}, request, kProbeInterval);
  const Epoch epoch = response.at("epoch");
  const Duration lag = measure_lag(epoch, send_time);
  const std::lock_guard lock(mutex_);
  // A stale map does not name a peer that has restarted, whose key still proves that it is that daemon.
  if (response.at("is_sender_stopped")) stopped_epoch_ = std::max(stopped_epoch_, epoch);
  answer_expiry_times_[peer.id] = send_time + kAnswerLifetime;
  if (response.at("instance_id") != peer.instance_id)
    throw std::runtime_error("the address belongs to another process");
  // A majority of witnesses that have since been replaced proves nothing.
  const bool has_later_witnesses = response.value("witness_sequence", uint64_t{0}) > client_.get_witness_sequence() + 1;
  if (lag >= kMaxAnsweredLag || has_later_witnesses) client_.finish_heartbeat(heartbeat, false);
  // The answer of a lagging witness still shows that this daemon is not isolated.
  if (!has_later_witnesses) client_.finish_heartbeat(heartbeat, true);
  return lag;
}

void Heartbeats::check_not_declared_stopped() const {
  const std::lock_guard lock(mutex_);
  const bool is_stale = client_.is_stale();
  const ClusterMap map = client_.get_map();
  if (map.get_epoch() < stopped_epoch_) {
    throw std::runtime_error("epoch " + std::to_string(stopped_epoch_) + " declares this process stopped");
  }
  if (is_stale && !client_.has_witness_lease() && !reaches_majority(map)) {
    throw std::runtime_error("the map is stale, and no majority of its witnesses or daemons answers heartbeats");
  }
}

bool Heartbeats::reaches_majority(const ClusterMap& map) const {
  const Duration now = get_boot_time();
  int answer_surplus = 0;
  for (const clustermap::DaemonInfo& daemon : map.list_daemons()) {
    // A down daemon may have returned on the other side of a partition. A new or replaced one has no address.
    if (!daemon.is_up && (!daemon.is_in || daemon.addresses.empty())) continue;
    const auto answer = answer_expiry_times_.find(daemon.id);
    answer_surplus += daemon.id == own_id_ || (answer != answer_expiry_times_.end() && now < answer->second) ? 1 : -1;
  }
  return answer_surplus > 0;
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
  DeclarationSender declaration_sender(client_, own_id_, peer_id);
  while (!stop_token.stop_requested()) {
    const Duration start_time = get_boot_time();
    Duration lag{};
    const ClusterMap map = client_.get_map();
    declaration_sender.update_map(map);
    const auto peer = map.find_daemon_details(peer_id);
    // A peer that is down in a stale map may have returned, and one that is down for its lag still answers as a
    // witness.
    if (peer &&
        (peer->is_up || client_.is_stale() || std::ranges::count(client_.list_witness_daemons(), peer_id) > 0)) {
      if (std::exchange(up_from_epoch, peer->up_from_epoch) != peer->up_from_epoch) failure_count = 0;
      const clustermap::Heartbeat heartbeat = client_.start_heartbeat(peer_id);
      try {
        lag = send_heartbeat(*peer, heartbeat);
        failure_count = 0;
      } catch (const std::exception&) {
        client_.finish_heartbeat(heartbeat, false);
        ++failure_count;
      }
      const bool was_reported =
          std::exchange(is_reported, peer->is_up && (failure_count >= kMaxFailureCount || lag >= kMaxLag));
      if (is_reported) client_.report_failure(peer_id);
      if (was_reported && !is_reported) client_.withdraw_failure_report(peer_id);
    }
    const Duration interval = lag < kMaxLag ? std::min(kProbeInterval, kMaxLag - lag) : kProbeInterval;
    std::this_thread::sleep_for(start_time + interval - get_boot_time());
  }
}

}  // namespace object_store
