#include "replica/server/member_files.h"

#include <fmt/core.h>

#include "os/files.h"

namespace clustermap::replica {
namespace {

std::filesystem::path get_members_file(const NodeConfig& config) { return config.file.parent_path() / "members.bin"; }

// Returns nullopt if the file has an unreadable sector.
std::optional<std::string> read_unless_unreadable(const std::filesystem::path& file) try {
  return os::read_file(file);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::io_error) throw;
  return std::nullopt;
}

}  // namespace

store::DataDirectory get_data_directory(const NodeConfig& config) {
  return {config.data_directory, config.file.parent_path() / "progress.bin",
          fmt::format("/dev/shm/clustermap-{}-{}-", config.cluster_id, config.member_id)};
}

pb::PaxosConfiguration get_configured_members(const NodeConfig& config) {
  pb::PaxosConfiguration configuration;
  for (const auto& [id, endpoint] : config.members) {
    if (config.joins_cluster && id == config.member_id) continue;
    pb::PaxosMember& member = *configuration.add_members();
    member.set_id(id);
    member.set_address(net::format_endpoint(endpoint));
  }
  return configuration;
}

std::optional<pb::PaxosConfiguration> read_recorded_members(const NodeConfig& config) {
  const std::filesystem::path file = get_members_file(config);
  if (!std::filesystem::exists(file)) return std::nullopt;
  pb::PaxosConfiguration configuration;
  const std::optional<std::string> contents = read_unless_unreadable(file);
  if (!contents) return get_configured_members(config);
  if (!configuration.ParseFromString(*contents)) {
    throw std::runtime_error(file.string() + " is damaged; check the members in config.toml, then delete this file");
  }
  return configuration;
}

void record_members(const NodeConfig& config, const pb::PaxosConfiguration& members) {
  const std::filesystem::path file = get_members_file(config);
  const std::string contents = members.SerializeAsString();
  if (!std::filesystem::exists(file) || read_unless_unreadable(file) != contents) os::write_file(file, contents);
}

}  // namespace clustermap::replica
