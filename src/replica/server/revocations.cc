#include "replica/server/revocations.h"

#include <spdlog/spdlog.h>

#include "base/revocation.h"
#include "os/files.h"
#include "paxos/configuration.h"
#include "replica/server/handshake.h"

namespace clustermap::replica {
namespace {

constexpr std::string_view kFileName = "revocations.bin";

std::string read_contents(const std::filesystem::path& file) {
  return std::filesystem::exists(file) ? os::read_file(file) : "";
}

RecordSet copy_revocations(const RecordSet& records) {
  RecordSet revocations;
  records.scan_records(kRevocationPrefix, {}, [&](std::string_view key, std::string_view value) {
    revocations.put_record(key, value);
    return true;
  });
  return revocations;
}

// A restore may have missed this member's file, so a denied key stays in it until the member sees the denial lifted:
// until `previous_revocations` have it and `revocations` do not. A damaged file is replaced.
void write_revocations(const std::filesystem::path& member_directory, RecordSet revocations,
                       const RecordSet& previous_revocations) {
  const std::filesystem::path file = member_directory / kFileName;
  const std::string previous_contents = read_contents(file);
  pb::WriteSet write_set;
  if (!write_set.ParseFromString(previous_contents)) write_set.Clear();
  for (const pb::Write& write : write_set.writes()) {
    if (write.key().starts_with(kRevocationPrefix) && is_key_sha256(write.key().substr(kRevocationPrefix.size())) &&
        !previous_revocations.find_record(write.key()) && !revocations.find_record(write.key()))
      revocations.put_record(write.key(), write.value());
  }
  write_set.Clear();
  revocations.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
    add_write(*write_set.mutable_writes(), key, value);
    return true;
  });
  if (const std::string contents = write_set.SerializeAsString(); contents != previous_contents)
    os::write_file(file, contents);
}

}  // namespace

Revocations::Revocations(net::EventLoop& loop, const NodeConfig& config, net::TlsContext& tls_context, const Node& node)
    : config_(config),
      tls_context_(tls_context),
      node_(node),
      recorded_revocations_(copy_revocations(node.get_store().get_installed_records())),
      writer_thread_(loop) {}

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
  if (!node_.has_quorum() || checked_index_ == installed_index || std::exchange(is_recording_, true)) return;
  const RecordSet records = node_.get_store().get_installed_records();
  writer_thread_.run_task(
      [=, this, directory = config_.file.parent_path()]() -> Status {
        try {
          const RecordSet revocations = copy_revocations(records);
          write_revocations(directory, revocations, recorded_revocations_);
          recorded_revocations_ = revocations;
          return {};
        } catch (const std::system_error& error) {
          return Error{ErrorCode::kUnknown, error.what()};
        }
      },
      [=, this](const Status& status) {
        is_recording_ = false;
        if (!status) {
          if (std::exchange(write_error_, status.error().message).empty())
            spdlog::error("revocations_not_recorded error={}", write_error_);
          return;
        }
        write_error_.clear();
        checked_index_ = installed_index;
      });
}

RecordSet read_recorded_revocations(const std::filesystem::path& member_directory) {
  const std::filesystem::path file = member_directory / kFileName;
  pb::WriteSet write_set;
  const auto is_revocation = [](const pb::Write& write) { return write.key().starts_with(kRevocationPrefix); };
  if (!write_set.ParseFromString(read_contents(file)) || !std::ranges::all_of(write_set.writes(), is_revocation)) {
    throw std::runtime_error(file.string() + " is damaged; replace it with another member's, or delete it");
  }
  RecordSet revocations;
  apply_writes(revocations, write_set.writes());
  return revocations;
}

}  // namespace clustermap::replica
