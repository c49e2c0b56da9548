#include "replica/server/revocations.h"

#include <spdlog/spdlog.h>

#include <future>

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

void write_revocations(const std::filesystem::path& member_directory, const RecordSet& records) {
  pb::WriteSet write_set;
  records.scan_records(kRevocationPrefix, {}, [&](std::string_view key, std::string_view value) {
    add_write(*write_set.mutable_writes(), key, value);
    return true;
  });
  const std::string contents = write_set.SerializeAsString();
  const std::filesystem::path file = member_directory / kFileName;
  if (contents != read_contents(file)) os::write_file(file, contents);
}

// Returns the message of a failure, or an empty string. A failure of one file does not affect the other.
std::string write_files(const std::filesystem::path& member_directory, const RecordSet& records,
                        CommandIndex command_index, CommandIndex change_index) {
  std::string message;
  const auto try_write = [&message](const auto& write_file) {
    try {
      write_file();
    } catch (const std::system_error& error) {
      message = error.what();
    }
  };
  // Each file needs two fsyncs.
  auto revocations_write = std::async([&] { write_revocations(member_directory, records); });
  try_write([&] { record_tokens(member_directory, records, command_index, change_index); });
  try_write([&] { revocations_write.get(); });
  return message;
}

}  // namespace

Status Revocations::check_identity(const net::PeerIdentity& peer) const {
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

void Revocations::record_if_required() {
  if (get_recorded_index() < required_index_ && write_error_.empty() &&
      required_index_ <= node_.get_store().get_state().installed_command_index())
    record_revocations();
}

void Revocations::record_revocations() {
  const CommandIndex installed_index = node_.get_store().get_state().installed_command_index();
  if (!node_.has_quorum() || recorded_index_ == installed_index || std::exchange(is_recording_, true)) return;
  if (!recorded_index_) require_installed_index();
  writer_thread_.run_task(
      [directory = config_.file.parent_path(), records = node_.get_store().get_installed_records(), installed_index,
       change_index = required_index_] { return write_files(directory, records, installed_index, change_index); },
      [this, installed_index](const std::string& error) {
        is_recording_ = false;
        if (error.empty()) recorded_index_ = installed_index;
        if (std::exchange(write_error_, error).empty() && !error.empty())
          spdlog::error("revocations_not_recorded error={}", error);
      });
}

void remove_lifted_revocations(const std::filesystem::path& member_directory, const RecordSet& records) {
  const pb::WriteSet recorded = read_recorded_revocations(member_directory);
  RecordSet kept;
  for (const pb::Write& write : recorded.writes()) {
    if (records.find_record(write.key())) kept.put_record(write.key(), write.value());
  }
  write_revocations(member_directory, kept);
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
