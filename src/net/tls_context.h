#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>

#include "net/event_loop.h"

namespace clustermap::net {

struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path identity_file;  // Certificate and private key in one PEM file; empty for none.
};

// A TLS 1.3 context that trusts only `ca_file` and reloads its files when they change. Not thread-safe.
// A certificate's common name is "member-ID" or "relay-NAME", and its alternative name is the node's host.
class TlsContext {
 public:
  enum class Mode {
    kVerifyPeer,  // A client, or either end of a mutually authenticated connection.
    kServer,      // A server whose clients authenticate above TLS. Also accepts TLS 1.2.
  };

  // Throws std::runtime_error if a file cannot be loaded.
  TlsContext(TlsFiles files, Mode mode);

  // Returns the context for a new connection. Checks the files at most once per second, and keeps the previous context
  // if they do not load. The pointer is valid until the next call; an SSL object holds its own reference.
  SSL_CTX* get_current();

 private:
  TlsFiles files_;
  Mode mode_;
  std::string loaded_contents_;
  std::shared_ptr<SSL_CTX> context_;
  Clock::time_point next_check_time_;
};

// Makes the handshake of `session` fail unless the peer's certificate is for `host`, a DNS name or an IP address.
void require_peer_host(SSL* session, const std::string& host);
// Empty if the peer sent no certificate.
std::string get_peer_common_name(const SSL* session);

}  // namespace clustermap::net
