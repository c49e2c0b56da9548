#include "clustermap-sim/fleet.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/encoding.h"
#include "net/ed25519.h"
#include "os/files.h"
#include "records/sha256.h"

namespace clustermap::sim {
namespace {

uint32_t get_host_index(DaemonId id) { return id / kRackCount % kHostsPerRack; }

// Numbers the hosts rack by rack.
uint32_t get_slot(uint32_t host_index) {
  constexpr uint32_t kClientHostsPerRack = kMaxHostsPerRack - kHostsPerRack;
  if (host_index < kDaemonHostCount) return get_rack_index(host_index) * kMaxHostsPerRack + get_host_index(host_index);
  if (host_index >= kRackCount * kMaxHostsPerRack) return host_index;
  const uint32_t number = host_index - kDaemonHostCount;
  return number / kClientHostsPerRack * kMaxHostsPerRack + kHostsPerRack + number % kClientHostsPerRack;
}

}  // namespace

std::string make_rack_name(uint32_t rack_index) { return fmt::format("sim-r{:02}", rack_index); }

std::string make_host_name(DaemonId id) {
  return fmt::format("{}-h{}", make_rack_name(get_rack_index(id)), get_host_index(id));
}

std::string make_daemon_name(DaemonId id) { return fmt::format("daemon {}", id); }

std::string make_daemon_address(DaemonId id) {
  return fmt::format("10.{}.{}.1:{}", 200 + get_rack_index(id), get_host_index(id),
                     6800 + id / (kRackCount * kHostsPerRack));
}

std::string make_client_name(uint32_t index) { return fmt::format("sim-vm-{}", index); }

std::string generate_instance_id() { return encode_hex(net::generate_challenge().substr(0, 8)); }

std::vector<uint32_t> list_hosts(uint32_t daemon_count, uint32_t client_count) {
  std::vector<uint32_t> hosts;
  hosts.reserve(kDaemonHostCount + client_count / kClientsPerHost + 1);
  for (DaemonId id = 0; id < std::min(daemon_count, kDaemonHostCount); ++id) hosts.push_back(get_daemon_host(id));
  for (uint32_t index = 0; index < client_count; index += kClientsPerHost) hosts.push_back(get_client_host(index));
  return hosts;
}

std::string make_agent_host_name(uint32_t host_index) {
  return host_index < kDaemonHostCount ? make_host_name(host_index)
                                       : fmt::format("sim-hv-{}", host_index - kDaemonHostCount);
}

std::string make_agent_name(std::string_view host) { return fmt::format("agent {}", host); }

uint32_t get_host_rack(uint32_t host_index) { return get_slot(host_index) / kMaxHostsPerRack; }

uint32_t get_index_in_rack(uint32_t host_index) { return get_slot(host_index) % kMaxHostsPerRack; }

std::string make_site_name(uint32_t site_index) { return fmt::format("sim-s{}", site_index); }

std::string make_standalone_relay_name(size_t index) { return fmt::format("{}{}", kStandaloneRelayNamePrefix, index); }

std::string make_rack_relay_name(uint32_t rack_index, uint32_t relay_index) {
  return fmt::format("{}{}-{}", kRackRelayNamePrefix, rack_index, relay_index);
}

std::string ClusterAccess::derive_secret(std::string_view name) const {
  return std::string(to_view(compute_sha256({"clustermap-sim\n", name, "\n", token})));
}

std::string ClusterAccess::derive_public_key(std::string_view name) const {
  return encode_base64(net::SigningKey(derive_secret(name)).get_public_key());
}

std::filesystem::path get_authority_key_file(const ClientConfig& config) {
  return config.ca_file.parent_path() / "ca.key";
}

ClusterAccess load_cluster_access(const std::filesystem::path& config_file) {
  const ClientConfig config = load_client_config(config_file);
  if (config.token_file.empty()) throw std::runtime_error(config_file.string() + ": token_file is not set");
  return {config, std::string(absl::StripAsciiWhitespace(os::read_file(config.token_file)))};
}

}  // namespace clustermap::sim
