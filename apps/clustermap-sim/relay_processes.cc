#include "clustermap-sim/relay_processes.h"

#include <fmt/format.h>

#include "base/revocation.h"
#include "clustermapd/certificates.h"
#include "net/connection.h"
#include "os/files.h"

namespace clustermap::sim {
namespace {

// Below every usual range of ephemeral ports.
constexpr uint16_t kFirstPort = 10'000;
constexpr uint16_t kEndPort = 16'300;
// Whoever listens at the first port of such a range owns all of it. The tests' clusters follow the same rule.
constexpr uint16_t kPortRangeSize = 100;
constexpr int kCertificateDays = 30;

std::optional<UniqueDescriptor> try_listen(const net::Endpoint& endpoint) try {
  return UniqueDescriptor(net::open_tcp_listener(endpoint, false));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

bool is_standalone(std::string_view name) { return name.find(kStandaloneRelayNamePrefix) != std::string_view::npos; }

}  // namespace

uint16_t RelayProcesses::allocate_port() {
  for (uint16_t port = std::max<uint16_t>(last_port_ + 1, kFirstPort); port < kEndPort; ++port) {
    std::optional<UniqueDescriptor> listener = try_listen({host_, port});
    if (port % kPortRangeSize != 0) {
      if (listener) return last_port_ = port;
    } else if (listener) {
      port_reservations_.push_back(*std::move(listener));
    } else {
      port += kPortRangeSize - 1;
    }
  }
  throw std::runtime_error(fmt::format("{} has no free port from {} to {} for a relay", host_, kFirstPort, kEndPort));
}

std::string RelayProcesses::create_relay(const std::string& name) {
  const ClientConfig& config = access_.config;
  const server::CertifiedKey authority =
      server::find_authority(os::read_file(config.ca_file), os::read_file(get_authority_key_file(config)));
  const server::CertifiedKey identity =
      server::issue_certificate(authority, make_relay_name(name), host_, kCertificateDays);
  std::string address = net::format_endpoint({host_, allocate_port()});
  const std::filesystem::path& directory =
      directories_.emplace_back(options_.scratch_directory / make_relay_name(name));
  create_directory(directory);
  copy_file(config.ca_file, directory / "ca.pem");
  os::write_file(directory / "identity.pem", identity.certificate + identity.private_key);
  std::string text = fmt::format("cluster_id = {:?}\nlisten = {:?}\n", config.cluster_id, address);
  text += "ca_file = \"ca.pem\"\nidentity_file = \"identity.pem\"\n[members]\n";
  for (size_t index = 0; index < config.members.size(); ++index) {
    text += fmt::format("{} = {:?}\n", index + 1, net::format_endpoint(config.members[index]));
  }
  if (is_standalone(name)) text += "[relay]\nprocess_count = 1\n";  // It shares its machine.
  os::write_file(directory / "config.toml", text);
  return address;
}

void RelayProcesses::start_relays() {
  for (const std::filesystem::path& directory : directories_) {
    processes_.emplace_back(loop_, recorder_,
                            ServerProcess::Plan{.arguments = {"relay", "--config", directory / "config.toml"},
                                                .log_file = directory / "log",
                                                .description = directory.filename()});
  }
}

size_t RelayProcesses::count_ready_relays(const std::vector<std::string>& standalone_addresses) const {
  return std::ranges::count_if(processes_, [&](const ServerProcess& process) {
    const ServerProcess::Plan& plan = process.get_plan();
    return os::read_file(plan.log_file).find("map_received") != std::string::npos &&
           (standalone_addresses.empty() || is_standalone(plan.description) ||
            std::ranges::count(standalone_addresses, process.read_feeding_relay()) > 0);
  });
}

void RelayProcesses::silence_relays(const std::set<std::string>& names) {
  for (const std::string& name : names) {
    const auto has_name = [&](const auto& process) { return process.get_plan().description == make_relay_name(name); };
    const auto process = std::ranges::find_if(processes_, has_name);
    if (process != processes_.end()) silent_processes_.emplace_back(&*process)->pause_process();
  }
}

void RelayProcesses::restart_silent_relays() {
  for (const ServerProcess* process : std::exchange(silent_processes_, {})) process->kill_process();
}

void RelayProcesses::restart_exited_relays() {
  if (processes_.empty() || get_time_ns() < next_check_time_) return;
  next_check_time_ = get_time_ns() + ServerProcess::kCheckInterval;
  loop_.post([this] { loop_.stop(); });
  loop_.run();
}

}  // namespace clustermap::sim
