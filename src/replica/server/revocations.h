#pragma once

#include "config/config.h"
#include "net/background_thread.h"
#include "replica/node.h"
#include "replica/server/handshake.h"

namespace clustermap::replica {

// Decides which certificates may talk to this replica. It tests only keys of records, and decodes no value.
class Revocations {
 public:
  Revocations(net::EventLoop& loop, const NodeConfig& config, net::TlsContext& tls_context, const Node& node)
      : config_(config), tls_context_(tls_context), node_(node), writer_thread_(loop) {}

  // Returns `revoked` for a denied key and for a removed node.
  PeerVerdict check_peer(const net::PeerIdentity& peer) const { return {check_identity(peer), get_recorded_index()}; }
  Status check_own_certificate() const { return check_identity(net::PeerIdentity(tls_context_.get_own_identity())); }
  // Copies the revocations and the tokens to files beside config.toml, where a restore from an older backup finds them.
  // A thread writes and syncs them.
  void record_revocations();
  // The files must show `command_index`, even if they have the same records at an earlier one: a backup between the two
  // may have a token that both lack.
  void require_index(CommandIndex command_index) { required_index_ = std::max(required_index_, command_index); }
  void require_installed_index() { require_index(node_.get_store().get_state().installed_command_index()); }
  // Calls record_revocations() if a required index is installed and not recorded, unless the last write has failed.
  void record_if_required();
  CommandIndex get_required_index() const { return required_index_; }
  CommandIndex get_recorded_index() const { return recorded_index_.value_or(0); }
  // Empty unless the latest write has failed. Each call of record_revocations() repeats that write.
  const std::string& get_write_error() const { return write_error_; }

 private:
  Status check_identity(const net::PeerIdentity& peer) const;

  const NodeConfig& config_;
  net::TlsContext& tls_context_;
  const Node& node_;
  std::optional<CommandIndex> recorded_index_;
  CommandIndex required_index_ = 0;
  bool is_recording_ = false;
  std::string write_error_;
  net::BackgroundThread writer_thread_;
};

// Removes the entries that `records` lack from that member's revocations.bin. Adds none, because the restore that made
// `records` may be discarded before its first quorum. Throws std::runtime_error.
void remove_lifted_revocations(const std::filesystem::path& member_directory, const RecordSet& records);

// Returns no writes if that member has recorded none.
pb::WriteSet read_recorded_revocations(const std::filesystem::path& member_directory);

}  // namespace clustermap::replica
