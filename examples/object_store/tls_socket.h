#pragma once

#include <openssl/types.h>

#include <chrono>
#include <functional>
#include <stdexcept>
#include <string>

namespace object_store {

using Duration = std::chrono::milliseconds;

struct TimeoutError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A blocking TLS 1.3 connection that carries lines. It trusts no certificate: the peers prove their identities
// afterwards, by signing its channel binding. The functions throw std::runtime_error. Each time that one makes no
// progress for the timeout, it throws TimeoutError unless `should_wait` returns true.
class TlsSocket {
 public:
  using Predicate = std::function<bool()>;

  // Takes ownership of a TCP socket.
  explicit TlsSocket(int descriptor);
  TlsSocket(const TlsSocket&) = delete;
  ~TlsSocket();

  int get_descriptor() const { return descriptor_; }
  // 0 for none.
  void set_timeout(Duration timeout) const;
  // Returns the channel binding of RFC 9266, which both ends share with each other and with no other connection.
  // It can continue after a timeout.
  std::string run_handshake(bool is_server, const Predicate& should_wait = {});
  void send_line(const std::string& line, const Predicate& should_wait = {});
  // At most one line may be in flight. It can continue after a timeout.
  std::string receive_line(size_t max_byte_count, const Predicate& should_wait = {});

 private:
  // Repeats an OpenSSL call until it succeeds, and returns its result.
  int retry_call(const std::function<int()>& call, const char* name, const Predicate& should_wait);

  int descriptor_;
  SSL* connection_ = nullptr;
  std::string line_;  // The received part of the next line.
};

}  // namespace object_store
