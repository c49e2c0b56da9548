#include "net/tls_socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>
#include <utility>

#include "base/encoding.h"
#include "net/check_allocation.h"
#include "net/endorsement.h"
#include "net/tls_context.h"
#include "os/fork_blocker.h"
#include "os/thread_object.h"

namespace clustermap::net {

struct TlsSocket::Handshake {
  ~Handshake() { OPENSSL_cleanse(&secrets, sizeof(secrets)); }

  std::unique_ptr<SSL, void (*)(SSL*)> session{nullptr, os::kForkSafeDeleter<SSL_free>};
  struct {
    std::optional<TlsRecordLayer::Secret> client;
    std::optional<TlsRecordLayer::Secret> server;
  } secrets;
};

namespace {

// The ciphertext that the current OpenSSL call of this thread consumes and produces.
thread_local std::string_view bio_input;
thread_local std::string* bio_output = nullptr;

struct CiphertextBuffer {
  std::string bytes;
};

int read_bio(BIO* bio, char* buffer, size_t capacity, size_t* size) {
  BIO_clear_retry_flags(bio);
  *size = bio_input.copy(buffer, capacity);
  bio_input.remove_prefix(*size);
  if (*size == 0) BIO_set_retry_read(bio);
  return *size > 0 ? 1 : 0;
}

int write_bio(BIO* /*bio*/, const char* data, size_t size, size_t* written_size) {
  bio_output->append(data, size);
  *written_size = size;
  return 1;
}

BIO* create_bio() {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* created = check_allocation(BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSocket"));
    BIO_meth_set_read_ex(created, read_bio);
    BIO_meth_set_write_ex(created, write_bio);
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return created;
  }();
  return BIO_new(method);
}

int get_handshake_index() {
  static const int index = [] {
    const int created_index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
    if (created_index < 0) throw std::bad_alloc();
    return created_index;
  }();
  return index;
}

// The key log is OpenSSL's only interface to the traffic secrets. `text` is "LABEL CLIENT_RANDOM SECRET".
void capture_secret(const SSL* session, const char* text) {
  auto* handshake = static_cast<TlsSocket::Handshake*>(SSL_get_ex_data(session, get_handshake_index()));
  const std::string_view line = text;
  const bool is_client_secret = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (handshake == nullptr || !(is_client_secret || line.starts_with("SERVER_TRAFFIC_SECRET_0 "))) return;
  std::string bytes = decode_hex(line.substr(line.rfind(' ') + 1)).value_or("");
  if (bytes.size() != sizeof(TlsRecordLayer::Secret)) return;
  auto& secret = is_client_secret ? handshake->secrets.client : handshake->secrets.server;
  std::ranges::copy(bytes, secret.emplace().begin());
  OPENSSL_cleanse(bytes.data(), bytes.size());
}

bool is_transient(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

Error make_socket_error() { return {ErrorCode::kConnectionClosed, std::system_category().message(errno)}; }

Error make_tls_error(const SSL* session) {
  const long verify_result = SSL_get_verify_result(session);
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  std::string message = std::string("TLS failed: ") + (reason == nullptr ? "unknown reason" : reason);
  if (verify_result != X509_V_OK) message.append(": ").append(describe_verification_error(verify_result));
  return {ErrorCode::kTlsError, std::move(message)};
}

size_t get_max_fragment_length(const SSL* session) {
  const uint8_t code = SSL_SESSION_get_max_fragment_length(SSL_get0_session(session));
  const bool is_negotiated = code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096;
  return is_negotiated ? size_t{256} << code : TlsRecordLayer::kMaxContentBytes;
}

}  // namespace

TlsSocket::TlsSocket(SSL_CTX* context, int descriptor)
    : descriptor_(descriptor), process_id_(getpid()), handshake_(std::make_unique<Handshake>()) {
  const os::ForkBlocker fork_blocker;
  SSL_CTX_set_keylog_callback(context, capture_secret);
  SSL* session = check_allocation(SSL_new(context));
  handshake_->session.reset(session);
  BIO* bio = check_allocation(create_bio());
  SSL_set_bio(session, bio, bio);
  SSL_set_min_proto_version(session, TLS1_3_VERSION);
  SSL_set_mode(session, SSL_MODE_RELEASE_BUFFERS);
  if (SSL_set_ex_data(session, get_handshake_index(), handshake_.get()) != 1) throw std::bad_alloc();
  // A ticket would use a sequence number that the record layer uses again.
  SSL_set_num_tickets(session, 0);
  SSL_set_accept_state(session);
}

TlsSocket::TlsSocket(SSL_CTX* context, int descriptor, const std::string& peer_host, std::string_view alpn_list)
    : TlsSocket(context, descriptor) {
  const os::ForkBlocker fork_blocker;
  SSL_set_connect_state(handshake_->session.get());
  require_peer_host(handshake_->session.get(), peer_host);
  SSL_set_alpn_protos(handshake_->session.get(), reinterpret_cast<const unsigned char*>(alpn_list.data()),
                      alpn_list.size());
  is_connecting_ = true;
}

TlsSocket::~TlsSocket() {
  if (records_ && getpid() == process_id_) {
    try {
      records_->encrypt_closing_alert(unsent_);
      ::send(descriptor_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): without memory, the alert is omitted.
    }
  }
}

Status TlsSocket::read_available(std::string& plaintext) {
  if (deferred_read_error_) return *deferred_read_error_;
  std::array<char, 64 << 10> buffer;
  const ssize_t size = ::recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  if (size == 0) return Error{ErrorCode::kConnectionClosed, "the peer closed the connection"};
  if (size < 0) return is_transient(errno) ? Status() : make_socket_error();
  std::string_view ciphertext(buffer.data(), static_cast<size_t>(size));
  if (!records_) {
    if (Status status = advance_handshake(ciphertext); !status || !records_) return status;
  }
  const size_t previous_size = plaintext.size();
  Status status = records_->decrypt_bytes(ciphertext, plaintext);
  if (status || plaintext.size() == previous_size) return status;
  deferred_read_error_ = std::make_unique<Error>(status.error());
  ::shutdown(descriptor_.get(), SHUT_RD);
  return {};
}

Status TlsSocket::write_bytes(std::string_view plaintext) {
  const auto buffer = os::get_thread_object<CiphertextBuffer>();
  std::string& ciphertext = buffer->bytes;
  ciphertext.clear();
  records_.value().encrypt_bytes(plaintext, ciphertext);
  return send_ciphertext(ciphertext);
}

Status TlsSocket::flush_output() {
  if (std::exchange(is_connecting_, false)) {
    std::string_view no_input;
    return advance_handshake(no_input);
  }
  std::string ciphertext;
  ciphertext.swap(unsent_);
  return send_ciphertext(ciphertext);
}

Status TlsSocket::advance_handshake(std::string_view& ciphertext) {
  SSL* session = handshake_->session.get();
  bio_input = ciphertext;
  const auto buffer = os::get_thread_object<CiphertextBuffer>();
  bio_output = &buffer->bytes;
  bio_output->clear();
  const os::ForkBlocker fork_blocker;
  ERR_clear_error();
  const int error = SSL_get_error(session, SSL_do_handshake(session));
  ciphertext = bio_input;
  Status sent = send_ciphertext(*bio_output);
  if (error == SSL_ERROR_WANT_READ) return sent;
  if (error != SSL_ERROR_NONE) return make_tls_error(session);

  const auto& [client_secret, server_secret] = handshake_->secrets;
  if (SSL_CIPHER_get_id(SSL_get_current_cipher(session)) != TLS1_3_CK_AES_128_GCM_SHA256) {
    return Error{ErrorCode::kTlsError,
                 std::string("TLS failed: unsupported cipher suite ") + SSL_get_cipher_name(session)};
  }
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  if (SSL_export_keying_material(session, reinterpret_cast<unsigned char*>(channel_binding_.data()),
                                 channel_binding_.size(), kLabel.data(), kLabel.size(), nullptr, 0, 0) != 1) {
    return make_tls_error(session);
  }
  peer_ = get_identity(SSL_get0_peer_certificate(session));
  const bool is_server = SSL_is_server(session) == 1;
  records_.emplace((is_server ? server_secret : client_secret).value(),
                   (is_server ? client_secret : server_secret).value(), get_max_fragment_length(session));
  handshake_.reset();
  return sent;
}

Status TlsSocket::send_ciphertext(std::string_view ciphertext) {
  if (unsent_.empty() && !ciphertext.empty()) {
    const ssize_t size = ::send(descriptor_.get(), ciphertext.data(), ciphertext.size(), MSG_NOSIGNAL);
    if (size < 0 && !is_transient(errno)) return make_socket_error();
    if (size > 0) ciphertext.remove_prefix(static_cast<size_t>(size));
  }
  unsent_.append(ciphertext);
  return {};
}

}  // namespace clustermap::net
