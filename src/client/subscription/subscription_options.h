#pragma once

#include <functional>
#include <optional>

#include "base/section.h"
#include "clustermap/cluster_map.h"
#include "config/config.h"

// What the library's interfaces take from the application. The functions throw ClientError `invalid_argument`.
namespace clustermap::client {

struct SubscriptionOptions {
  std::optional<DaemonId> daemon_id{};  // Absent for a client.
  std::string client_name{};
  std::string instance_id{};  // Random if empty.
  std::string private_key{};  // The 32-byte Ed25519 seed.
  SectionMask sections = kPublishedSections;
  std::filesystem::path cache_directory{};
  std::string source_address{};
  std::optional<std::filesystem::path> agent_socket{};  // By default get_agent_socket_path(). Empty for no agent.
  bool allows_direct_connection = true;
  std::vector<net::Endpoint> fixed_relays{};  // If there are any, no other relay and no agent is used.
  // Takes the maps in increasing order. Without it, an epoch from an agent wakes nobody.
  std::function<void(const ClusterMap&)> on_map{};
};

// Validates `options`, and sets `instance_id` and `agent_socket`.
SubscriptionOptions complete_options(SubscriptionOptions options, const ClientConfig& config);
// Returns `io_error` if `cause` is a lack of resources, and otherwise `invalid_argument`.
ClientError make_open_error(const std::runtime_error& cause);
// Throws make_open_error().
ClientConfig read_client_config(const std::filesystem::path& config_file);
std::vector<std::string> canonicalize_boot_addresses(const std::vector<std::string>& addresses);

}  // namespace clustermap::client
