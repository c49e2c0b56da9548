#include "node.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <thread>

#include "canary/canary.h"
#include "cluster_directory.h"
#include "controller/controller.h"
#include "file_owner.h"
#include "gateway/gateway.h"
#include "initial_records.h"
#include "logging.h"
#include "net/connection.h"
#include "node_file_syncer.h"
#include "quarantine_file.h"
#include "relay/relay.h"
#include "replica/replica.h"
#include "replica/server/member_files.h"
#include "sandbox/embedded_module.h"
#include "supervisor.h"

namespace clustermap::server {
namespace {

using namespace std::chrono_literals;

// The processes of a node that was just killed hold its lock and ports until they have exited.
constexpr auto kReleaseTimeout = 3s;
constexpr int kDevelopmentMemberCount = 5;
constexpr int kDevelopmentPortStep = 10;
constexpr uint16_t kFirstDevelopmentPort = 7100;

void retry_until_released(const std::function<void()>& acquire) {
  const auto deadline = net::Clock::now() + kReleaseTimeout;
  while (true) {
    try {
      return acquire();
    } catch (const std::runtime_error&) {
      if (net::Clock::now() >= deadline) throw;
      std::this_thread::sleep_for(10ms);
    }
  }
}

// Relays bind with SO_REUSEPORT, so without this check they would silently share a port with another node.
std::vector<net::Endpoint> list_endpoints(const net::Endpoint& listen, bool is_member) {
  if (!is_member) return {listen};
  return {listen, net::get_https_endpoint(listen), net::get_subscriber_endpoint(listen)};
}

void check_ports_unused(const net::Endpoint& listen, bool is_member) {
  for (const net::Endpoint& endpoint : list_endpoints(listen, is_member))
    close(net::open_tcp_listener(endpoint, false));
}

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Also checks each role's settings, so that a mistake ends the node and not only a child.
std::vector<std::string> list_roles(const NodeConfig& config) {
  std::vector<std::string> roles;
  if (config.member_id != 0) {
    replica::check_settings(config);
    gateway::check_settings(config);
    controller::check_settings(config);
    roles = {"replica", "canary", "gateway", "controller"};
  }
  roles.insert(roles.end(), relay::get_process_count(config), "relay");
  return roles;
}

std::vector<std::string> select_development_addresses(uint16_t base_port) {
  std::vector<std::string> addresses;
  for (int port = base_port != 0 ? base_port : kFirstDevelopmentPort; addresses.size() < kDevelopmentMemberCount;
       port += kDevelopmentPortStep) {
    const net::Endpoint endpoint{"127.0.0.1", static_cast<uint16_t>(port)};
    try {
      check_ports_unused(endpoint, true);
      addresses.push_back(net::format_endpoint(endpoint));
    } catch (const std::runtime_error&) {
      if (base_port != 0 || port > INT16_MAX) throw;
    }
  }
  return addresses;
}

}  // namespace

void lock_node(const NodeConfig& config) { lock_node(config.file.parent_path()); }

void lock_node(const std::filesystem::path& directory) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  retry_until_released([&] {
    if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
      throw std::runtime_error(fmt::format("cannot lock {}: this node is already running", directory.string()));
    }
  });
}

void run_node(const NodeConfig& config) {
  // systemd would take this signal for a clean stop. Certificates are reloaded without it. The roles inherit this.
  std::signal(SIGHUP, SIG_IGN);
  switch_to_owner(config.file.parent_path(), RootAccess::kDrop);
  configure_logging("supervisor", config.member_id);
  std::vector<ChildSpecification> children;
  const std::filesystem::path canary_socket = config.run_directory / "canary.sock";
  const std::vector<std::string> roles = list_roles(config);
  for (const std::string& role : roles) {
    std::vector<std::string>& arguments =
        children.emplace_back(role).arguments = {"role", role, "--config", config.file, "--send-heartbeats"};
    if (config.member_id != 0 && (role == "canary" || role == "relay")) {
      arguments.insert(arguments.end(), {"--canary-socket", canary_socket});
    }
    if (config.member_id != 0 && role == "relay") {
      arguments.insert(arguments.end(), {"--process-count", std::to_string(std::ranges::count(roles, role))});
    }
  }
  // Reports an unusable certificate before any child starts.
  const net::TlsContext tls_context(config.tls, net::TlsContext::Mode::kVerifyPeer);
  for (ChildSpecification& child : children | std::views::drop(1))
    child.required_path = relay::get_scale_out_marker(config);
  lock_node(config);
  if (config.member_id != 0) replica::get_data_directory(config).check_startable();
  const NodeFileSyncer file_syncer(config);
  retry_until_released([&] { check_ports_unused(config.listen, config.member_id != 0); });
  std::filesystem::create_directory(config.run_directory);
  std::filesystem::permissions(config.run_directory, std::filesystem::perms::owner_all);
  raise_open_file_limit();
  spdlog::info("starting listen={} module={}", net::format_endpoint(config.listen), get_embedded_module_hash());
  supervise_children(children, config.restart_counts_file, list_endpoints(config.listen, config.member_id != 0));
  // Some tools fail to copy a directory that holds a socket.
  std::filesystem::remove(config.replica_socket);
  std::filesystem::remove(canary_socket);
}

int run_role(const NodeConfig& config, const std::string& role) {
  if (role == "canary") return canary::run_canary(config);
  const auto run_in_scope = [&](std::optional<QuarantineScope> scope, const auto& run) {
    return run_with_quarantine(config.quarantine_file, scope, run);
  };
  if (role == "replica") {
    return run_in_scope(std::nullopt, [&] {
      return replica::run_replica(config, get_embedded_module_hash(), make_bootstrap_writes(config));
    });
  }
  if (role == "gateway") {
    return run_in_scope(QuarantineScope::kGateway,
                        [&] { return gateway::run_gateway(config, sandbox::get_embedded_module().wasm); });
  }
  if (role == "controller") {
    return run_in_scope(QuarantineScope::kController, [&] { return controller::run_controller(config); });
  }
  return run_in_scope(QuarantineScope::kRelay, [&] { return relay::run_relay(config); });
}

void run_development_cluster(const std::filesystem::path& directory, uint16_t base_port) {
  configure_logging("dev", 0);
  if (!is_cluster_directory(directory)) create_cluster_directory(directory, select_development_addresses(base_port));
  std::vector<ChildSpecification> children;
  for (const std::filesystem::path& file : list_member_configs(directory)) {
    const NodeConfig config = load_node_config(file);
    retry_until_released([&] { check_ports_unused(config.listen, true); });
    fmt::print("member {}: https://{}/\n", config.member_id,
               net::format_endpoint(net::get_https_endpoint(config.listen)));
    children.push_back({fmt::format("member-{}", config.member_id), {"run", "--config", config.file}});
  }
  if (children.empty()) throw std::runtime_error(directory.string() + " has no member-N directory");
  fmt::print("export CLUSTERMAP_CONFIG={}\n", std::filesystem::absolute(directory / "client.toml").string());
  std::fflush(stdout);
  supervise_children(children, "");
}

}  // namespace clustermap::server
