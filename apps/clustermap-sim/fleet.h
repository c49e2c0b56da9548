#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/section.h"
#include "config/config.h"

// Names and keys of the simulated fleet. None depends on the fleet's size, so runs of any size can share a cluster.
namespace clustermap::sim {

inline constexpr uint32_t kRackCount = 20;
inline constexpr uint32_t kHostsPerRack = 10;
// The identity of the connections that belong to the simulator itself.
inline constexpr std::string_view kObserverName = "sim-observer";

inline constexpr SectionMask kPlacementClientSections = to_mask(Section::kTopology) | to_mask(Section::kPools);

inline uint32_t get_rack_index(DaemonId id) { return id % kRackCount; }
std::string make_rack_name(uint32_t rack_index);
std::string make_host_name(DaemonId id);
std::string make_daemon_name(DaemonId id);
std::string make_daemon_address(DaemonId id);
std::string make_client_name(uint32_t index);
std::string generate_instance_id();

// Hosts are numbered: those of the daemons from 0, and those of the clients from kDaemonHostCount.
inline constexpr uint32_t kDaemonHostCount = kRackCount * kHostsPerRack;
inline constexpr uint32_t kClientsPerHost = 30;
inline uint32_t get_daemon_host(DaemonId id) { return id % kDaemonHostCount; }
inline uint32_t get_client_host(uint32_t index) { return kDaemonHostCount + index / kClientsPerHost; }
std::vector<uint32_t> list_hosts(uint32_t daemon_count, uint32_t client_count);
std::string make_agent_host_name(uint32_t host_index);
std::string make_agent_name(std::string_view host);

// The hosts of the clients fill the racks of the daemons, and then further ones.
inline constexpr uint32_t kMaxHostsPerRack = 40;
inline constexpr uint32_t kRelaysPerRack = 2;
uint32_t get_host_rack(uint32_t host_index);
// Below kMaxHostsPerRack.
uint32_t get_index_in_rack(uint32_t host_index);
// The racks take turns among the sites.
inline uint32_t get_rack_site(uint32_t rack_index, uint32_t site_count) { return rack_index % site_count; }
std::string make_site_name(uint32_t site_index);
inline constexpr uint32_t kFailingSite = 0;
inline bool is_in_failing_site(uint32_t host_index, uint32_t site_count) {
  return get_rack_site(get_host_rack(host_index), site_count) == kFailingSite;
}

inline constexpr std::string_view kRackRelayNamePrefix = "sim-rack-";
std::string make_rack_relay_name(uint32_t rack_index, uint32_t relay_index);
inline constexpr std::string_view kStandaloneRelayNamePrefix = "sim-standalone-";
std::string make_standalone_relay_name(size_t index);

// Access to one cluster. Every secret derives from the API token, so only its holder can act as the fleet.
struct ClusterAccess {
  ClientConfig config;
  std::string token;

  // Returns 32 bytes, such as the Ed25519 seed of the daemon or client `name`.
  std::string derive_secret(std::string_view name) const;
  // In base64.
  std::string derive_public_key(std::string_view name) const;
};

std::filesystem::path get_authority_key_file(const ClientConfig& config);
// Throws std::runtime_error if a file cannot be loaded.
ClusterAccess load_cluster_access(const std::filesystem::path& config_file);

}  // namespace clustermap::sim
