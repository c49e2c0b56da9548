#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <set>

#include "base/record_reader.h"
#include "base/result.h"
#include "net/event_loop.h"
#include "net/peer_identity.h"

namespace clustermap::net {

struct TlsFiles {
  std::filesystem::path ca_file;        // One CA certificate, or two during a rotation.
  std::filesystem::path identity_file;  // Certificate and private key in one PEM file; empty for none.
  std::string required_name{};          // Unless empty, a certificate with another common name does not load.
  std::string host{};                   // Unless empty, a reload needs this host or one of the previous certificate.
};

// A TLS 1.3 context that trusts only `ca_file` and reloads its files when they change. Not thread-safe.
// A certificate's common name is "member-ID" or "relay-NAME", and its alternative name is the node's host.
class TlsContext {
 public:
  enum class Mode {
    kVerifyPeer,              // A client, or either end of a mutually authenticated connection.
    kServer,                  // A server whose clients authenticate above TLS. Also accepts TLS 1.2.
    kServerWithOptionalPeer,  // As kServer, and verifies the certificate of a client that sends one.
  };

  // Throws std::runtime_error if a file cannot be loaded.
  TlsContext(TlsFiles files, Mode mode);

  // Returns the context for a new connection. Checks the files at most once per second, and keeps the previous contents
  // of one that does not load. The pointer is valid until the next call; an SSL object holds its own reference.
  SSL_CTX* get_current();

  // Returns `revoked` if the local deny list has the key of `peer`, or if `records` has a revocation of its key or its
  // name. `records` may be null. A handshake checks neither, so call this after it, for each new epoch, and
  // periodically.
  Status check_peer(const PeerIdentity& peer, const RecordReader* records);
  // As check_peer(), without the name.
  Status check_key(const PeerIdentity& peer, const RecordReader* records);
  // Returns `io_error` while the local deny list has a change that a lack of resources keeps this process from reading.
  Status check_deny_list();
  // Of the certificate that a new connection presents.
  const PeerIdentity& get_own_identity();
  // Why a file does not load, so that its previous contents are still in use; otherwise empty.
  const std::string& get_reload_error();

  // Makes every context of this process log its reloads. The library must not, because the output is the application's.
  static void enable_logging();
  const std::set<std::string>& get_denied_keys() const { return denied_keys_; }

 private:
  void reload_files();
  void reload_authorities();

  TlsFiles files_;
  Mode mode_;
  std::string loaded_contents_;
  std::string loaded_ca_contents_;  // Only while the identity file does not load.
  std::shared_ptr<SSL_CTX> context_;
  PeerIdentity own_identity_;
  std::set<std::string> denied_keys_;
  bool is_deny_list_outdated_ = false;
  std::string reload_error_;
  Clock::time_point next_check_time_;
};

// TlsContext::check_peer() for a caller without a context.
Status check_revocations(const PeerIdentity& peer, const RecordReader* records,
                         const std::set<std::string>& denied_keys);
Error make_removal_error(const PeerIdentity& peer);

// Makes the handshake of `session` fail unless the peer's certificate is for `host`, a DNS name or an IP address.
// Throws std::bad_alloc.
void require_peer_host(SSL* session, const std::string& host);

}  // namespace clustermap::net
