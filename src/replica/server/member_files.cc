#include "replica/server/member_files.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "os/files.h"
#include "records/sha256.h"

namespace clustermap::replica {
namespace {

std::filesystem::path get_members_file(const NodeConfig& config) { return config.file.parent_path() / "members.bin"; }

// The file starts with a checksum, so that a truncation cannot remove it. It is encoded as field 15 with 32 bytes,
// which release 0.4 skips. That release wrote no checksum, and its file starts with the tag of field 1.
constexpr std::string_view kChecksumHeader = "\x7a\x20";
constexpr char kMemberTag = '\x0a';

std::string add_checksum(std::string_view members) {
  return fmt::format("{}{}{}", kChecksumHeader, to_view(compute_sha256({members})), members);
}

std::optional<pb::RecordedMembers> parse_members_file(const std::string& contents) {
  const bool has_checksum = !contents.starts_with(kMemberTag);
  const std::string members = contents.substr(has_checksum ? std::min(contents.size(), add_checksum("").size()) : 0);
  pb::RecordedMembers configuration;
  if ((has_checksum && add_checksum(members) != contents) || !configuration.ParseFromString(members))
    return std::nullopt;
  return configuration;
}

// Returns nullopt if the file has an unreadable sector.
std::optional<std::string> read_unless_unreadable(const std::filesystem::path& file) try {
  return os::read_file(file);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::io_error) throw;
  return std::nullopt;
}

}  // namespace

store::DataDirectory get_data_directory(const NodeConfig& config) {
  return {config.data_directory,
          config.file.parent_path(),
          fmt::format("/dev/shm/clustermap-{}-{}-", config.cluster_id, config.member_id),
          {config.cluster_id, config.member_id}};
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

std::optional<pb::RecordedMembers> read_recorded_members(const NodeConfig& config) {
  const std::filesystem::path file = get_members_file(config);
  if (!std::filesystem::exists(file)) return std::nullopt;
  const std::optional<std::string> contents = read_unless_unreadable(file);
  if (auto configuration = parse_members_file(contents.value_or(""))) return configuration;
  spdlog::warn("members_file_damaged file={}", file.string());
  pb::RecordedMembers record;
  *record.mutable_members() = get_configured_members(config).members();
  return record;
}

pb::PaxosConfiguration select_seed_members(const NodeConfig& config,
                                           const std::optional<pb::RecordedMembers>& recorded_members) {
  if (!recorded_members) return get_configured_members(config);
  // Ids increase, so a list with a higher id was written after every recorded member's addition. If it lacks one, it
  // follows a removal that the record precedes.
  const auto is_older = [&](const pb::PaxosMember& member) {
    return config.members.upper_bound(member.id()) != config.members.end();
  };
  const auto is_removed = [&](const pb::PaxosMember& member) { return !config.members.contains(member.id()); };
  const auto& members = recorded_members->members();
  const bool has_later_member = std::ranges::all_of(members, is_older);
  if (has_later_member && std::ranges::any_of(members, is_removed)) return get_configured_members(config);
  pb::PaxosConfiguration configuration;
  *configuration.mutable_members() = members;
  if (!has_later_member) return configuration;
  // The later members are learners here, so that they are asked, but do not change the majority by which a loss of
  // data is judged.
  MemberId highest_id = 0;
  for (const pb::PaxosMember& member : members) highest_id = std::max<MemberId>(highest_id, member.id());
  for (const pb::PaxosConfiguration configured = get_configured_members(config);
       const auto& member : configured.members()) {
    if (member.id() > highest_id) (*configuration.add_members() = member).set_learner(true);
  }
  return configuration;
}

void record_members(const NodeConfig& config, const pb::PaxosConfiguration& members) {
  pb::RecordedMembers record;
  *record.mutable_members() = members.members();
  const std::filesystem::path file = get_members_file(config);
  const std::string contents = add_checksum(record.SerializeAsString());
  if (!std::filesystem::exists(file) || read_unless_unreadable(file) != contents) os::write_file(file, contents);
}

}  // namespace clustermap::replica
