// A daemon of the object store. It runs until SIGTERM or SIGINT.
#include <csignal>
#include <iostream>

#include "heartbeats.h"
#include "primary_pg.h"

namespace object_store {
namespace {

constexpr uint64_t kCapacityBytes = 1 << 30;

void require_listed_daemon(const ClusterMap& map, const clustermap::PeerIdentity& sender) {
  if (clustermap::check_identity(map, sender) != clustermap::AccessDecision::kAllowed)
    throw std::runtime_error("the map does not admit the sender as daemon " + std::to_string(*sender.daemon_id));
}

// Runs a PrimaryPg for each PG that the daemon is the primary of, and routes requests.
class Daemon {
 public:
  Daemon(const std::filesystem::path& config_file, const std::filesystem::path& key_file,
         const std::filesystem::path& directory, DaemonId id)
      : id_(id),
        directory_(directory),
        pgs_(id),
        local_copies_(client_, id, directory),
        client_({.config_file = config_file,
                 .daemon_id = id,
                 .cache_directory = directory / "map",
                 .on_epoch = [this](auto&, const clustermap::EpochUpdate& update) { handle_epoch(update); }},
                clustermap::PrivateKey::load_file(key_file)),
        heartbeats_(client_, id) {
    client_.set_serving_rule(clustermap::ServingRule::kPeering);
    client_.enable_namespaces();
    is_constructed_ = true;
    is_constructed_.notify_all();
  }

  void listen(const std::string& address) {
    start_server(client_, address, std::bind_front(&Daemon::handle_request, this));
  }

  void boot(const std::string& address) {
    local_copies_.record_boot(client_.wait_until_fresh(clustermap::Client::Timeout::max()));
    client_.boot_daemon({address}, clustermap::Client::Timeout::max());
    local_copies_.record_completed_boot();
  }

  void report_status() {
    clustermap::StatusReport report{.used_bytes = std::filesystem::file_size(directory_ / "journal"),
                                    .capacity_bytes = kCapacityBytes};
    std::unique_lock lock(mutex_);
    report.epoch = map_.get_epoch();
    if (report.epoch == 0) return;  // The first callback has not run yet.
    std::vector<clustermap::PgBlocker> blockers;
    for (const auto& [id, primary] : primaries_) {
      report.pgs.push_back(primary->get_status());
      for (const DaemonId blocker_id : primary->list_blockers()) blockers.push_back({id.pool_id, id.pg, blocker_id});
    }
    lock.unlock();
    for (clustermap::PgStatus& pg : report.pgs) pg.byte_count = local_copies_.count_bytes({pg.pool_id, pg.pg});
    client_.report_status(report, blockers);
  }

  // It serves until it is marked down, and its peers then need neither detect a failure nor wait for its leases.
  void shut_down() {
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    std::vector<std::jthread> threads;
    threads.reserve(primaries_.size());
    for (const auto& [id, primary] : primaries_) threads.emplace_back(&PrimaryPg::release_lease, primary);
    lock.unlock();
    threads.clear();
    client_.shut_down_daemon(std::chrono::seconds(10));
  }

 private:
  Json handle_request(const Json& request, const clustermap::PeerIdentity& sender) {
    if (sender.daemon_id) return handle_daemon_request(request, sender);
    if (request.at("type") != "get" && request.at("type") != "put")
      throw std::runtime_error("a client may send only get and put");
    heartbeats_.check_not_declared_stopped();
    if (is_value_too_large(request)) return {{"too_large", true}};
    return find_primary(request)->handle_request(request, sender);
  }

  Json handle_daemon_request(const Json& request, const clustermap::PeerIdentity& sender) {
    const std::string type = request.at("type");
    if (request.at("sender_id") != *sender.daemon_id ||
        request.value("instance_id", sender.instance_id) != sender.instance_id) {
      throw std::runtime_error("sender_id or instance_id differs from the identity of the connection");
    }
    // A heartbeat changes nothing here. Its answer stops a replaced process, whose key the map no longer lists.
    if (type == "heartbeat") return heartbeats_.handle_request(request);
    if (type == "declare_stopped") {
      require_listed_daemon(client_.get_map(), sender);
      heartbeats_.handle_declaration(request);
      return {};
    }
    heartbeats_.check_not_declared_stopped();
    if (request.at("receiver_instance_id") != client_.get_instance_id())
      throw std::runtime_error("the address belongs to another process, of daemon " + std::to_string(id_));
    // An earlier map may lack the key of a new primary.
    require_listed_daemon(client_.wait_for_epoch(request.at("ballot").at(0), kEpochTimeout), sender);
    return local_copies_.handle_request(request);
  }

  void handle_epoch(const clustermap::EpochUpdate& update) {
    is_constructed_.wait(false);
    const ClusterMap& map = update.map;
    local_copies_.record_map_update(update);
    heartbeats_.record_epoch(map.get_epoch());
    if (update.has_gap || !update.changed_daemon_ids.empty()) heartbeats_.update_peers(map);
    const clustermap::PgChanges changes = pgs_.update_map(map);
    std::set<PgId> restarted_pgs;
    for (const auto* ids : {&changes.added, &changes.changed, &changes.removed})
      restarted_pgs.insert(ids->begin(), ids->end());
    // A gap may hide intervals, and messages name the pool's pg_count.
    for (const PgId id : pgs_.list_pgs()) {
      const auto previous_pool = update.previous_map.find_pool(id.pool_id);
      if (update.has_gap || !previous_pool || previous_pool->pg_count != map.find_pool(id.pool_id)->pg_count) {
        restarted_pgs.insert(id);
      }
    }
    const std::lock_guard lock(mutex_);
    for (const PgId id : restarted_pgs) restart_pg(map, id);
    for (const auto& [id, primary] : primaries_) primary->extend_interval(map.get_epoch());
    map_ = map;
    map_condition_.notify_all();
  }

  void restart_pg(const ClusterMap& map, PgId id) {
    if (const auto entry = primaries_.extract(id)) entry.mapped()->stop();
    const auto pool = map.find_pool(id.pool_id);
    // A restore can lower pg_count.
    if (!pool || pool->erasure_k > 0 || id.pg >= pool->pg_count) return;
    if (map.locate_pg(id.pool_id, id.pg).primary != id_) return;
    // The map may still show an earlier process of this daemon as up.
    if (map.find_daemon_details(id_)->instance_id != client_.get_instance_id()) return;
    (primaries_[id] = std::make_shared<PrimaryPg>(client_, local_copies_, map, id, !is_stopping_))->start();
  }

  std::shared_ptr<PrimaryPg> find_primary(const Json& request) {
    std::unique_lock lock(mutex_);
    const Epoch epoch = request.value("min_epoch", request.at("epoch").get<Epoch>());
    if (!map_condition_.wait_for(lock, kEpochTimeout, [&] { return map_.get_epoch() >= epoch; })) {
      throw std::runtime_error("the daemon lacks the client's epoch");
    }
    const clustermap::PoolId pool_id = request.at("pool_id");
    const auto entry =
        primaries_.find({pool_id, map_.locate_object(pool_id, request.at("name").get<std::string>()).pg});
    if (entry == primaries_.end()) throw std::runtime_error("the daemon is not the primary");
    return entry->second;
  }

  const DaemonId id_;
  const std::filesystem::path directory_;
  clustermap::DaemonPgs pgs_;
  std::atomic<bool> is_constructed_ = false;  // Callbacks start before the constructor ends.
  std::mutex mutex_;                          // Guards the next four members.
  std::condition_variable map_condition_;
  ClusterMap map_;
  bool is_stopping_ = false;
  std::map<PgId, std::shared_ptr<PrimaryPg>> primaries_;
  LocalCopies local_copies_;  // Its constructor may throw, so it runs before a callback can wait for `is_constructed_`.
  clustermap::Client client_;
  Heartbeats heartbeats_;
};

void shut_down_and_exit(Daemon& daemon) try {
  daemon.shut_down();
  std::_Exit(0);
} catch (const clustermap::ClientError& error) {
  std::cerr << error.what() << '\n';
  std::_Exit(1);
}

}  // namespace
}  // namespace object_store

int main(int argc, char** argv) try {
  if (argc != 6 && argc != 7) {
    throw std::invalid_argument(
        "usage: object-store-daemon CONFIG_FILE KEY_FILE DIRECTORY ID IP:PORT [PUBLIC_IP:PORT]");
  }
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  // Detached threads use the daemon, so it is never destroyed.
  static auto& daemon = *new object_store::Daemon(argv[1], argv[2], argv[3], std::stoul(argv[4]));
  daemon.listen(argv[5]);
  std::thread([signals] {
    int signal_number = 0;
    sigwait(&signals, &signal_number);
    object_store::shut_down_and_exit(daemon);
  }).detach();
  daemon.boot(argv[argc - 1]);
  std::cout << "up\n" << std::flush;
  while (true) {
    daemon.report_status();
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  std::_Exit(1);
}
