#pragma once

#include <openssl/types.h>
#include <sys/types.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "net/peer_identity.h"
#include "net/tls_record_layer.h"
#include "os/descriptors.h"

namespace clustermap::net {

// A TLS 1.3 stream over a non-blocking TCP descriptor, for a process that serves many connections with level-triggered
// epoll. Call read_available() on EPOLLIN, EPOLLERR or EPOLLHUP, and flush_output() on EPOLLOUT while needs_flush().
// An idle socket holds no buffer. Errors are `connection_closed` and `tls_error`; after one, destroy the socket.
// Different threads may use different sockets.
class TlsSocket {
 public:
  struct Handshake;

  // The server side. Takes ownership of `descriptor`, also if it throws.
  TlsSocket(SSL_CTX* context, int descriptor);
  // The client side, whose connect() may be in progress. The first flush_output() starts the handshake, which fails
  // unless the peer's certificate is for `peer_host`.
  TlsSocket(SSL_CTX* context, int descriptor, const std::string& peer_host, std::string_view alpn_list = {});
  TlsSocket(const TlsSocket&) = delete;
  // Sends close_notify or the alert for a TLS error, if the kernel accepts it at once, but not in a child of fork().
  ~TlsSocket();

  int get_descriptor() const { return descriptor_.get(); }
  bool is_established() const { return records_.has_value(); }
  // These three require is_established(). The first has the 32 bytes of RFC 9266, which only the two ends know.
  std::string_view get_channel_binding() const { return {channel_binding_.data(), channel_binding_.size()}; }
  const PeerIdentity& get_peer() const { return peer_; }
  const std::string& get_peer_name() const { return peer_.name; }
  // Each of the three calls below may change this.
  bool needs_flush() const { return is_connecting_ || !unsent_.empty(); }
  size_t get_unsent_bytes() const { return unsent_.size(); }

  // Receives once, at most 64 KiB, advances the handshake and appends the decrypted bytes, if any, to `plaintext`.
  // An error that follows data is returned by the next call, for which the descriptor stays readable.
  Status read_available(std::string& plaintext);
  // Encrypts all of `plaintext`, sends what the kernel accepts and keeps the rest, which the caller bounds with
  // get_unsent_bytes(). Requires is_established().
  Status write_bytes(std::string_view plaintext);
  Status flush_output();

 private:
  // Removes the handshake's records from `ciphertext`.
  Status advance_handshake(std::string_view& ciphertext);
  Status send_ciphertext(std::string_view ciphertext);

  UniqueDescriptor descriptor_;
  pid_t process_id_;
  std::unique_ptr<Error> deferred_read_error_;
  bool is_connecting_ = false;
  std::string unsent_;
  std::optional<TlsRecordLayer> records_;
  std::unique_ptr<Handshake> handshake_;  // Until `records_` replaces it.
  std::array<char, 32> channel_binding_{};
  PeerIdentity peer_;
};

}  // namespace clustermap::net
