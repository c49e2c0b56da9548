#include "client/subscription/subscription_options.h"

#include <fmt/core.h>

#include <random>

#include "client/transport/attachment.h"
#include "map/address.h"
#include "map/keys.h"
#include "module/map_limits.h"
#include "os/resource_error.h"

namespace clustermap::client {
namespace {

void require_argument(bool is_valid, const std::string& message) {
  if (!is_valid) throw ClientError(get_name(ErrorCode::kInvalidArgument), message);
}

void validate_name(std::string_view field, std::string_view name) {
  require_argument(
      map::is_valid_name(name),
      fmt::format("{} must match [A-Za-z0-9_][A-Za-z0-9_.:@+-]* and have at most {} bytes", field, map::kMaxNameBytes));
}

std::string generate_instance_id() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

}  // namespace

SubscriptionOptions complete_options(SubscriptionOptions options, const ClientConfig& config) {
  if (options.instance_id.empty()) options.instance_id = generate_instance_id();
  if (!options.fixed_relays.empty()) options.agent_socket = "";
  if (!options.agent_socket) options.agent_socket = get_agent_socket_path(config.cluster_id);
  require_argument(options.daemon_id.has_value() == options.client_name.empty(),
                   "exactly one of daemon_id and client_name must be set");
  if (!options.daemon_id) validate_name("client_name", options.client_name);
  validate_name("instance_id", options.instance_id);
  require_argument(options.sections != 0, "sections selects no section");
  require_argument((options.sections & ~kPublishedSections) == 0, "sections selects an unknown section");
  require_argument(!options.daemon_id || (options.sections & to_mask(Section::kTopology)) != 0,
                   "a daemon needs sections.topology");
  require_argument(options.source_address.empty() || net::is_ip_address(options.source_address),
                   fmt::format("source_address '{}' is not an IP address", options.source_address));
  return options;
}

ClientError make_open_error(const std::runtime_error& cause) {
  return {get_name(os::is_resource_error(cause) ? ErrorCode::kIoError : ErrorCode::kInvalidArgument), cause.what()};
}

ClientConfig read_client_config(const std::filesystem::path& config_file) {
  require_argument(!config_file.empty(), "config_file is not set");
  try {
    return load_client_config(config_file);
  } catch (const std::runtime_error& error) {
    throw make_open_error(error);
  }
}

std::vector<std::string> canonicalize_boot_addresses(const std::vector<std::string>& addresses) {
  require_argument(
      !addresses.empty() && addresses.size() <= module::kMaxDaemonAddressCount,
      fmt::format("addresses has {} elements, expected 1 to {}", addresses.size(), module::kMaxDaemonAddressCount));
  std::vector<std::string> canonical_addresses;
  for (const std::string& text : addresses) {
    const auto address = map::parse_socket_address(text);
    if (!address) require_argument(false, fmt::format("address '{}': {}", text, address.error().message));
    canonical_addresses.push_back(map::format_socket_address(*address));
  }
  return canonical_addresses;
}

}  // namespace clustermap::client
