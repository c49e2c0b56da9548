#include "net/tls_socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>
#include <utility>

#include "net/tls_context.h"

namespace clustermap::net {
namespace {

// The ciphertext that the current OpenSSL call of this thread consumes and produces.
thread_local std::string_view bio_input;
thread_local std::string bio_output;

int read_bio(BIO* bio, char* buffer, size_t capacity, size_t* size) {
  BIO_clear_retry_flags(bio);
  *size = bio_input.copy(buffer, capacity);
  bio_input.remove_prefix(*size);
  if (*size == 0) BIO_set_retry_read(bio);
  return *size > 0 ? 1 : 0;
}

int write_bio(BIO* /*bio*/, const char* data, size_t size, size_t* written_size) {
  bio_output.append(data, size);
  *written_size = size;
  return 1;
}

BIO* create_bio() {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSocket");
    BIO_meth_set_read_ex(created, read_bio);
    BIO_meth_set_write_ex(created, write_bio);
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return created;
  }();
  return BIO_new(method);
}

bool is_transient(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

Error make_socket_error() { return {"connection_closed", std::system_category().message(errno)}; }

Error make_tls_error(const SSL* session) {
  const long verify_result = SSL_get_verify_result(session);
  const char* reason = verify_result == X509_V_OK ? ERR_reason_error_string(ERR_peek_error())
                                                  : X509_verify_cert_error_string(verify_result);
  ERR_clear_error();
  return {"tls_error", std::string("TLS failed: ") + (reason == nullptr ? "unknown reason" : reason)};
}

}  // namespace

TlsSocket::TlsSocket(SSL_CTX* context, int descriptor) : descriptor_(descriptor), session_(SSL_new(context), SSL_free) {
  BIO* bio = create_bio();
  if (!session_ || bio == nullptr) throw std::bad_alloc();
  SSL_set_bio(session_.get(), bio, bio);
  SSL_set_min_proto_version(session_.get(), TLS1_3_VERSION);
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_num_tickets(session_.get(), 0);
  SSL_set_accept_state(session_.get());
}

TlsSocket::TlsSocket(SSL_CTX* context, int descriptor, const std::string& peer_host) : TlsSocket(context, descriptor) {
  SSL_set_connect_state(session_.get());
  require_peer_host(session_.get(), peer_host);
  is_connecting_ = true;
}

TlsSocket::~TlsSocket() { ::close(descriptor_); }

Status TlsSocket::read_available(std::string& plaintext) {
  std::array<char, 64 << 10> buffer;
  const ssize_t size = ::recv(descriptor_, buffer.data(), buffer.size(), 0);
  if (size == 0) return Error{"connection_closed", "the peer closed the connection"};
  if (size < 0) return is_transient(errno) ? Status() : make_socket_error();
  return process_input({buffer.data(), static_cast<size_t>(size)}, plaintext);
}

Status TlsSocket::write_bytes(std::string_view plaintext) {
  bio_output.clear();
  size_t size = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    return make_tls_error(session_.get());
  }
  return send_ciphertext(bio_output);
}

Status TlsSocket::flush_output() {
  if (std::exchange(is_connecting_, false)) {
    std::string plaintext;
    return process_input({}, plaintext);
  }
  std::string ciphertext;
  ciphertext.swap(unsent_);
  return send_ciphertext(ciphertext);
}

Status TlsSocket::process_input(std::string_view ciphertext, std::string& plaintext) {
  bio_input = ciphertext;
  bio_output.clear();
  ERR_clear_error();
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> buffer;
  size_t size = 0;
  while (SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size) == 1) plaintext.append(buffer.data(), size);
  is_established_ = SSL_is_init_finished(session_.get()) == 1;
  const int error = SSL_get_error(session_.get(), 0);
  Status sent = send_ciphertext(bio_output);
  if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_ZERO_RETURN) return make_tls_error(session_.get());
  return sent;
}

Status TlsSocket::send_ciphertext(std::string_view ciphertext) {
  if (unsent_.empty() && !ciphertext.empty()) {
    const ssize_t size = ::send(descriptor_, ciphertext.data(), ciphertext.size(), MSG_NOSIGNAL);
    if (size < 0 && !is_transient(errno)) return make_socket_error();
    if (size > 0) ciphertext.remove_prefix(static_cast<size_t>(size));
  }
  unsent_.append(ciphertext);
  return {};
}

}  // namespace clustermap::net
