#include "replica/server/revocations.h"

#include <spdlog/spdlog.h>

#include "base/revocation.h"
#include "os/files.h"
#include "paxos/configuration.h"
#include "replica/server/handshake.h"
#include "replica/server/recorded_tokens.h"

namespace clustermap::replica {
namespace {

constexpr std::string_view kFileName = "revocations.bin";

std::string read_contents(const std::filesystem::path& file) {
  return std::filesystem::exists(file) ? os::read_file(file) : "";
}

bool try_write_files(const std::filesystem::path& member_directory, const RecordSet& records,
                     CommandIndex command_index) try {
  pb::WriteSet write_set;
  records.scan_records(kRevocationPrefix, {}, [&](std::string_view key, std::string_view value) {
    add_write(*write_set.mutable_writes(), key, value);
    return true;
  });
  const std::string contents = write_set.SerializeAsString();
  const std::filesystem::path file = member_directory / kFileName;
  if (contents != read_contents(file)) os::write_file(file, contents);
  record_tokens(member_directory, records, command_index);
  return true;
} catch (const std::system_error& error) {
  spdlog::error("revocations_not_recorded error={}", error.what());
  return false;
}

}  // namespace

Status Revocations::check_peer(const net::PeerIdentity& peer) const {
  const store::StateStore& store = node_.get_store();
  if (const MemberId id = parse_member_name(peer.name); id != 0) {
    // The removal of a member may need its vote until the new configuration is chosen.
    if (paxos::find_member(node_.get_core().get_configuration(), id) != nullptr ||
        store.get_state().membership_change().member_id() == id) {
      return tls_context_.check_key(peer, &store.get_installed_reader());
    }
    if (std::ranges::count(store.get_state().removed_member_ids(), id) > 0) return net::make_removal_error(peer);
  }
  return tls_context_.check_peer(peer, &store.get_installed_reader());
}

void Revocations::record_revocations() {
  const CommandIndex installed_index = node_.get_store().get_state().installed_command_index();
  if (!node_.has_quorum() || recorded_index_ == installed_index || std::exchange(is_recording_, true)) return;
  writer_thread_.run_task([directory = config_.file.parent_path(), records = node_.get_store().get_installed_records(),
                           installed_index] { return try_write_files(directory, records, installed_index); },
                          [this, installed_index](bool is_written) {
                            is_recording_ = false;
                            if (is_written) recorded_index_ = installed_index;
                          });
}

pb::WriteSet read_recorded_revocations(const std::filesystem::path& member_directory) {
  const std::filesystem::path file = member_directory / kFileName;
  pb::WriteSet write_set;
  const auto is_revocation = [](const pb::Write& write) { return write.key().starts_with(kRevocationPrefix); };
  if (!write_set.ParseFromString(read_contents(file)) || !std::ranges::all_of(write_set.writes(), is_revocation)) {
    throw std::runtime_error(file.string() + " is damaged; replace it with another member's, or delete it");
  }
  return write_set;
}

}  // namespace clustermap::replica
