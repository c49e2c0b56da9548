#include "net/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include "os/files.h"

namespace clustermap::net {
namespace {

constexpr std::chrono::seconds kReloadCheckInterval{1};

std::string read_contents(const TlsFiles& files) {
  return os::read_file(files.ca_file) + (files.identity_file.empty() ? "" : os::read_file(files.identity_file));
}

void check_loaded(int result, std::string_view item, const std::filesystem::path& file) {
  if (result == 1) return;
  char reason[256];
  ERR_error_string_n(ERR_get_error(), reason, sizeof reason);
  ERR_clear_error();
  throw std::runtime_error(fmt::format("cannot load the {} from {}: {}", item, file.string(), reason));
}

std::shared_ptr<SSL_CTX> load_context(const TlsFiles& files, TlsContext::Mode mode) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* handle = context.get();
  const bool verifies_peer = mode == TlsContext::Mode::kVerifyPeer;
  SSL_CTX_set_min_proto_version(handle, verifies_peer ? TLS1_3_VERSION : TLS1_2_VERSION);
  SSL_CTX_set_verify(handle, verifies_peer ? SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT : SSL_VERIFY_NONE,
                     nullptr);
  SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_cipher_list(handle, "ECDHE+AESGCM");
  // A host's default may prefer P-384, with which a handshake costs a relay 7 times as much; see
  // journal/reconnection.md.
  SSL_CTX_set1_groups_list(handle, "X25519:P-256:P-384:P-521");
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  // Every peer already has the CA certificate; sending it would only cost the peer a parse.
  SSL_CTX_set_mode(handle, SSL_MODE_NO_AUTO_CHAIN);
  check_loaded(SSL_CTX_load_verify_file(handle, files.ca_file.c_str()), "CA certificate", files.ca_file);
  if (const auto& file = files.identity_file; !file.empty()) {
    check_loaded(SSL_CTX_use_certificate_chain_file(handle, file.c_str()), "certificate", file);
    check_loaded(SSL_CTX_use_PrivateKey_file(handle, file.c_str(), SSL_FILETYPE_PEM), "private key", file);
  }
  return context;
}

}  // namespace

TlsContext::TlsContext(TlsFiles files, Mode mode)
    : files_(std::move(files)),
      mode_(mode),
      loaded_contents_(read_contents(files_)),
      context_(load_context(files_, mode)) {}

SSL_CTX* TlsContext::get_current() {
  if (const auto now = Clock::now(); now >= next_check_time_) {
    next_check_time_ = now + kReloadCheckInterval;
    try {
      if (std::string contents = read_contents(files_); contents != loaded_contents_) {
        context_ = load_context(files_, mode_);
        loaded_contents_ = std::move(contents);
        spdlog::info("certificate_reloaded file={}", files_.identity_file.string());
      }
    } catch (const std::runtime_error& error) {
      spdlog::warn("certificate_reload_failed error={}", error.what());
    }
  }
  return context_.get();
}

// SSL_set1_host recognizes an IP address.
void require_peer_host(SSL* session, const std::string& host) { SSL_set1_host(session, host.c_str()); }

std::string get_peer_common_name(const SSL* session) {
  char name[256] = "";
  if (const X509* certificate = SSL_get0_peer_certificate(session)) {
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name, sizeof name);
  }
  return name;
}

}  // namespace clustermap::net
