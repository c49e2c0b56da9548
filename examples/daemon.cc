// A storage daemon: boots, handles one event per line of standard input, and shuts down at the end of the input.
//   write POOL_ID EPOCH CLIENT INSTANCE_ID PUBLIC_KEY ADDRESS   a client's request; the object's namespace may follow
//   witnesses                                                   a round of heartbeats begins; prints whom to probe too
//   sent DAEMON_ID                                              a heartbeat to a peer or a witness is sent
//   answered DAEMON_ID, unanswered DAEMON_ID                    that heartbeat has its answer, or has timed out
//   failed DAEMON_ID                                            a peer has missed its heartbeats
//   recovered DAEMON_ID                                         that peer answers again
#include <clustermap/client.h>

#include <iostream>
#include <map>
#include <sstream>

namespace {

void print_changes(clustermap::Client& /*client*/, const clustermap::EpochUpdate& update) {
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

using Heartbeats = std::map<clustermap::DaemonId, clustermap::Heartbeat>;

std::string format_witness_daemons(clustermap::Client& client) {
  std::string text = "probe";
  for (const clustermap::DaemonId daemon_id : client.list_witness_daemons()) text += " " + std::to_string(daemon_id);
  return text;
}

std::string handle_event(clustermap::Client& client, Heartbeats& heartbeats, std::istringstream event) {
  std::string type;
  event >> type;
  if (type == "write") return handle_write(client, event);
  if (type == "witnesses") return format_witness_daemons(client);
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
  clustermap::Client client(
      {.config_file = argv[1], .daemon_id = std::stoul(argv[4]), .cache_directory = argv[3], .on_epoch = print_changes},
      clustermap::PrivateKey::load_file(argv[2]));
  client.enable_namespaces();
  client.boot_daemon({argv[5]});
  std::cout << "up\n";
  Heartbeats heartbeats;
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << handle_event(client, heartbeats, std::istringstream(line)) << '\n';
  }
  client.shut_down_daemon();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
