#pragma once

#include "config/config.h"
#include "net/background_thread.h"
#include "replica/node.h"
#include "replica/server/handshake.h"

namespace clustermap::replica {

// Decides which certificates may talk to this replica. It tests only keys of records, and decodes no value.
class Revocations {
 public:
  Revocations(net::EventLoop& loop, const NodeConfig& config, net::TlsContext& tls_context, const Node& node);

  // Returns `revoked` for a denied key and for a removed node.
  Status check_peer(const net::PeerIdentity& peer) const;
  Status check_own_certificate() const { return check_peer(net::PeerIdentity(tls_context_.get_own_identity())); }
  // Starts a thread that copies the revocations to a file beside config.toml, where a restore from an older backup
  // finds them.
  void record_revocations();
  // Empty unless the latest write has failed. Each call of record_revocations() repeats that write.
  const std::string& get_write_error() const { return write_error_; }

 private:
  const NodeConfig& config_;
  net::TlsContext& tls_context_;
  const Node& node_;
  CommandIndex checked_index_ = 0;  // The file has the records as of this command.
  RecordSet recorded_revocations_;  // Only `writer_thread_` uses it after the construction.
  bool is_recording_ = false;
  std::string write_error_;
  net::BackgroundThread writer_thread_;
};

// Returns no records if that member has recorded none. Throws std::runtime_error if the file is damaged.
RecordSet read_recorded_revocations(const std::filesystem::path& member_directory);

}  // namespace clustermap::replica
