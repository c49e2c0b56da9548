// A storage daemon: boots, handles one event per line of standard input, and shuts down at the end of the input.
//   write POOL_ID EPOCH CLIENT INSTANCE_ID PUBLIC_KEY ADDRESS   a client's request; the object's namespace may follow
//   witnesses                                                   a round of heartbeats begins; prints whom to probe too
//   sent DAEMON_ID                                              a heartbeat to a peer or a witness is sent
//   answered DAEMON_ID, unanswered DAEMON_ID                    that heartbeat has its answer, or has timed out
//   failed DAEMON_ID                                            a peer has missed its heartbeats
//   recovered DAEMON_ID                                         that peer answers again
//   settings EPOCH                                              prints the attributes in use, from that epoch on
//   read POOL_ID SNAPSHOT_ID                                    a read of a snapshot
//   trim POOL_ID EPOCH                                          trims the snapshots that were removed up to that epoch
#include <clustermap/attributes.h>
#include <clustermap/client.h>
#include <clustermap/snapshots.h>

#include <condition_variable>
#include <iostream>
#include <map>
#include <mutex>
#include <sstream>

namespace {

// The settings and the trim queue, which only the notices of each epoch change.
class LocalState {
 public:
  explicit LocalState(clustermap::DaemonId daemon_id) : daemon_id_(daemon_id) {}

  void apply_update(const clustermap::EpochUpdate& update) {
    const std::lock_guard lock(mutex_);
    for (const auto& change : clustermap::list_attribute_changes(update.previous_map, update.map, daemon_id_)) {
      settings_.erase(change.key);
      if (change.attribute) settings_[change.key] = *change.attribute;
    }
    for (const auto& range : clustermap::list_newly_removed_snapshots(update.previous_map, update.map)) {
      trim_queues_[range.pool_id].push_back(range);
    }
    map_ = update.map;
    condition_.notify_all();
  }

  std::string format_settings(clustermap::Epoch epoch) {
    const auto lock = wait_for_epoch(epoch);
    std::string text = "settings";
    for (const auto& [key, attribute] : settings_) text += " " + key + "=" + attribute.value + "@" + attribute.scope;
    return text;
  }

  // The result ends with the version that snapshot.purge may name, as far as this daemon is concerned.
  std::string trim_snapshots(clustermap::PoolId pool_id, clustermap::Epoch epoch) {
    const auto lock = wait_for_epoch(epoch);
    if (!map_.find_pool(pool_id)) return "unknown pool";
    std::string text = "trimmed";
    for (const auto& range : trim_queues_[pool_id]) {
      text += " " + std::to_string(range.first_id) + "-" + std::to_string(range.last_id);
    }
    trim_queues_.erase(pool_id);
    return text + " through " + std::to_string(clustermap::get_snapshot_counter(map_, pool_id).removal_version);
  }

 private:
  std::unique_lock<std::mutex> wait_for_epoch(clustermap::Epoch epoch) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait_for(lock, clustermap::Client::kDefaultTimeout, [&] { return map_.get_epoch() >= epoch; })) {
      throw std::runtime_error("timeout while waiting for epoch " + std::to_string(epoch));
    }
    return lock;
  }

  const clustermap::DaemonId daemon_id_;
  std::mutex mutex_;
  std::condition_variable condition_;
  clustermap::ClusterMap map_;
  std::map<std::string, clustermap::EffectiveAttribute> settings_;
  std::map<clustermap::PoolId, std::vector<clustermap::RemovedSnapshotRange>> trim_queues_;
};

void print_changes(const clustermap::EpochUpdate& update) {
  std::cerr << "epoch " << update.map.get_epoch() << (update.has_gap ? ": recompute every PG\n" : "\n");
  for (const clustermap::DaemonId daemon_id : update.changed_daemon_ids) {
    const auto daemon = update.map.find_daemon(daemon_id);
    std::cerr << "daemon " << daemon_id << (daemon && daemon->is_up ? " is up\n" : " is down\n");
  }
}

const char* handle_write(clustermap::Client& client, std::istream& request) {
  clustermap::PoolId pool_id = 0;
  clustermap::Epoch epoch = 0;
  clustermap::ClientCredentials peer;
  if (!(request >> pool_id >> epoch >> peer.name >> peer.instance_id >> peer.public_key >> peer.address)) {
    return "malformed";
  }
  std::string namespace_name;
  request >> namespace_name;
  // The decision needs a map that is at least as new as the sender's.
  client.wait_for_epoch(epoch);
  // This daemon serves by freshness: cut off from the cluster, it may lack a fence, and so it refuses everyone.
  const std::optional<clustermap::ClusterMap> map = client.get_serving_map();
  if (!map) return "unavailable";
  const auto decision = map->authorize_namespace(peer, pool_id, namespace_name, clustermap::Access::kWrite);
  return decision == clustermap::AccessDecision::kAllowed ? "allowed" : "denied";
}

const char* handle_snapshot_read(const clustermap::ClusterMap& map, std::istream& request) {
  clustermap::PoolId pool_id = 0;
  clustermap::SnapshotId snapshot_id = 0;
  if (!(request >> pool_id >> snapshot_id)) return "malformed";
  if (!map.find_pool(pool_id)) return "unknown pool";
  return clustermap::is_snapshot_removed(map, pool_id, snapshot_id) ? "removed" : "retained";
}

using Heartbeats = std::map<clustermap::DaemonId, clustermap::Heartbeat>;

std::string format_witness_daemons(clustermap::Client& client) {
  std::string text = "probe";
  for (const clustermap::DaemonId daemon_id : client.list_witness_daemons()) text += " " + std::to_string(daemon_id);
  return text;
}

std::string handle_event(clustermap::Client& client, LocalState& state, Heartbeats& heartbeats,
                         std::istringstream event) {
  std::string type;
  event >> type;
  if (type == "write") return handle_write(client, event);
  if (type == "witnesses") return format_witness_daemons(client);
  if (type == "read") return handle_snapshot_read(client.get_map(), event);
  clustermap::PoolId pool_id = 0;
  clustermap::Epoch epoch = 0;
  if (type == "settings") return event >> epoch ? state.format_settings(epoch) : "malformed";
  if (type == "trim") return event >> pool_id >> epoch ? state.trim_snapshots(pool_id, epoch) : "malformed";
  clustermap::DaemonId peer_id = 0;
  if (!(event >> peer_id)) return "malformed";
  if (type == "sent") {
    heartbeats[peer_id] = client.start_heartbeat(peer_id);
    return "started";
  }
  // From these outcomes, the library proves that the peer is cut off, and not this daemon.
  if ((type == "answered" || type == "unanswered") && heartbeats.contains(peer_id)) {
    client.finish_heartbeat(heartbeats.extract(peer_id).mapped(), type == "answered");
    return "finished";
  }
  if (type == "failed") {
    client.report_failure(peer_id);
    return "reported";
  }
  if (type == "recovered") {
    client.withdraw_failure_report(peer_id);
    return "withdrawn";
  }
  return "malformed";
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 6) throw std::invalid_argument("usage: example-daemon CONFIG_FILE KEY_FILE CACHE_DIRECTORY ID IP:PORT");
  const clustermap::DaemonId daemon_id = std::stoul(argv[4]);
  LocalState state(daemon_id);
  const auto handle_update = [&state](clustermap::Client& /*client*/, const clustermap::EpochUpdate& update) {
    print_changes(update);
    state.apply_update(update);
  };
  clustermap::Client client(
      {.config_file = argv[1], .daemon_id = daemon_id, .cache_directory = argv[3], .on_epoch = handle_update},
      clustermap::PrivateKey::load_file(argv[2]));
  client.enable_namespaces();
  client.boot_daemon({argv[5]});
  std::cout << "up\n";
  Heartbeats heartbeats;
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << handle_event(client, state, heartbeats, std::istringstream(line)) << '\n';
  }
  client.shut_down_daemon();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
