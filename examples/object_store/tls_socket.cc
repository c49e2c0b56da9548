#include "tls_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <memory>
#include <string_view>
#include <utility>

namespace object_store {
namespace {

constexpr std::string_view kExporterLabel = "EXPORTER-Channel-Binding";
constexpr size_t kChannelBindingBytes = 32;

// TLS requires a certificate of the server, so each process generates one.
SSL_CTX* create_context() {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL sends without MSG_NOSIGNAL.
  // Detached threads still use OpenSSL while the process exits.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                                                EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  if (!key || !certificate || context == nullptr ||
      X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0) == nullptr ||
      X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0) == nullptr ||
      X509_set_pubkey(certificate.get(), key.get()) != 1 || X509_sign(certificate.get(), key.get(), nullptr) == 0 ||
      SSL_CTX_use_certificate(context, certificate.get()) != 1 || SSL_CTX_use_PrivateKey(context, key.get()) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 || SSL_CTX_set_num_tickets(context, 0) != 1) {
    SSL_CTX_free(context);
    throw std::runtime_error("OpenSSL failed to create a TLS context");
  }
  return context;
}

}  // namespace

TlsSocket::TlsSocket(int descriptor) : descriptor_(descriptor) {
  const int is_enabled = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
}

TlsSocket::~TlsSocket() {
  SSL_free(connection_);
  close(descriptor_);
}

void TlsSocket::set_timeout(Duration timeout) const {
  const timeval value{timeout.count() / 1000, timeout.count() % 1000 * 1000};
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) setsockopt(descriptor_, SOL_SOCKET, option, &value, sizeof value);
}

std::string TlsSocket::run_handshake(bool is_server, const Predicate& should_wait) {
  static SSL_CTX* const kContext = create_context();
  if (connection_ == nullptr) {
    connection_ = SSL_new(kContext);
    if (connection_ == nullptr || SSL_set_fd(connection_, descriptor_) != 1)
      throw std::runtime_error("OpenSSL failed to create a connection");
  }
  retry_call([&] { return is_server ? SSL_accept(connection_) : SSL_connect(connection_); }, "the TLS handshake",
             should_wait);
  std::string binding(kChannelBindingBytes, '\0');
  if (SSL_export_keying_material(connection_, reinterpret_cast<unsigned char*>(binding.data()), binding.size(),
                                 kExporterLabel.data(), kExporterLabel.size(), nullptr, 0, 0) != 1) {
    throw std::runtime_error("OpenSSL failed to export the channel binding");
  }
  return binding;
}

void TlsSocket::send_line(const std::string& line, const Predicate& should_wait) {
  const std::string bytes = line + '\n';
  retry_call([&] { return SSL_write(connection_, bytes.data(), static_cast<int>(bytes.size())); }, "send", should_wait);
}

// The newline is the last byte of a read.
std::string TlsSocket::receive_line(size_t max_byte_count, const Predicate& should_wait) {
  while (!line_.ends_with('\n')) {
    char buffer[16 << 10];
    line_.append(buffer, retry_call([&] { return SSL_read(connection_, buffer, sizeof buffer); }, "recv", should_wait));
    if (line_.size() > max_byte_count)
      throw std::runtime_error("the message exceeds " + std::to_string(max_byte_count) + " bytes");
  }
  return std::exchange(line_, {});
}

int TlsSocket::retry_call(const std::function<int()>& call, const char* name, const Predicate& should_wait) {
  while (true) {
    ERR_clear_error();
    const int result = call();
    if (result > 0) return result;
    const int error = SSL_get_error(connection_, result);
    if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) {
      const char* reason = ERR_reason_error_string(ERR_peek_error());
      throw std::runtime_error(std::string(name) + " failed: " + (reason != nullptr ? reason : "connection closed"));
    }
    if (!should_wait || !should_wait()) throw TimeoutError(std::string(name) + " timed out");
  }
}

}  // namespace object_store
