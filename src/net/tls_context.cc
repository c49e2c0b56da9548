#include "net/tls_context.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include "base/revocation.h"
#include "net/check_allocation.h"
#include "net/denied_keys.h"
#include "net/endorsement.h"
#include "net/initialize_tls.h"
#include "os/files.h"
#include "os/fork_blocker.h"

namespace clustermap::net {
namespace {

constexpr std::chrono::seconds kReloadCheckInterval{1};

std::atomic<bool> is_logging_enabled = false;

// OpenSSL's exit handler would otherwise run before the destructor of a global variable that owns a connection, and
// while the thread of that connection still runs.
[[gnu::constructor]] void disable_openssl_cleanup() {
  // Comes before OpenSSL creates its pthread key, whose destructor takes a global lock without a ForkBlocker.
  os::ForkBlocker::set_thread_exit_handler(release_tls_thread_state);
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

std::string read_contents(const TlsFiles& files) {
  const std::string identity = files.identity_file.empty() ? "" : os::read_file(files.identity_file);
  return os::read_file_despite_descriptor_limit(files.ca_file) + identity;
}

bool has_revocation(const RecordReader* records, std::string_view subject) {
  return records != nullptr && records->find_record(make_revocation_key(subject));
}

Status check_key_revocation(const PeerIdentity& peer, const RecordReader* records,
                            const std::set<std::string>& denied_keys) {
  if (peer.key_sha256.empty()) return {};
  const bool is_denied_locally = denied_keys.contains(peer.key_sha256);
  if (!is_denied_locally && !has_revocation(records, peer.key_sha256)) return {};
  return Error{ErrorCode::kRevoked, fmt::format("the key {} of {} is on the {} deny list", peer.key_sha256, peer.name,
                                                is_denied_locally ? "local" : "cluster's")};
}

void check_loaded(int result, std::string_view item, const std::filesystem::path& file) {
  if (result == 1) return;
  char reason[256];
  ERR_error_string_n(ERR_get_error(), reason, sizeof reason);
  ERR_clear_error();
  throw std::runtime_error(fmt::format("cannot load the {} from {}: {}", item, file.string(), reason));
}

void check_certificate_name(X509* certificate, const std::string& expected_name, const std::filesystem::path& file) {
  const std::string name = get_identity(certificate).name;
  if (expected_name.empty() || name == expected_name) return;
  throw std::runtime_error(
      fmt::format("the certificate in {} has the name {:?}, expected {:?}", file.string(), name, expected_name));
}

// SSL_CTX_load_verify_file() for the contents of the file, so that it needs no descriptor.
int load_authorities(SSL_CTX* context, std::string_view pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      check_allocation(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size()))), BIO_free);
  const auto free_items = [](STACK_OF(X509_INFO) * items) { sk_X509_INFO_pop_free(items, X509_INFO_free); };
  char empty_passphrase[] = "";  // Prevents a prompt on the terminal.
  const std::unique_ptr<STACK_OF(X509_INFO), decltype(free_items)> items(
      PEM_X509_INFO_read_bio(input.get(), nullptr, nullptr, empty_passphrase));
  if (!items) return 0;
  X509_STORE* store = SSL_CTX_get_cert_store(context);
  for (int index = 0; index < sk_X509_INFO_num(items.get()); ++index) {
    X509* authority = sk_X509_INFO_value(items.get(), index)->x509;
    if (authority != nullptr && (X509_STORE_add_cert(store, authority) != 1 || !is_fully_decoded(authority))) return 0;
  }
  if (sk_X509_OBJECT_num(X509_STORE_get0_objects(store)) > 0) return 1;
  ERR_raise(ERR_LIB_X509, X509_R_NO_CERTIFICATE_OR_CRL_FOUND);
  return 0;
}

// Without an endorser, the context is that of a client, which requires the server's host instead.
int verify_chain(X509_STORE_CTX* verifier, void* /*argument*/) try {
  if (X509_verify_cert(verifier) != 1) return 0;
  if (!has_endorser(X509_STORE_CTX_get0_store(verifier)) || is_cluster_certificate(verifier)) return 1;
  X509_STORE_CTX_set_error(verifier, X509_V_ERR_APPLICATION_VERIFICATION);
  return 0;
} catch (const std::bad_alloc&) {
  X509_STORE_CTX_set_error(verifier, X509_V_ERR_OUT_OF_MEM);
  return 0;
}

// A node accepts peers by their names.
void require_endorser(SSL_CTX* context, const std::filesystem::path& ca_file) {
  if (!lacks_endorser(SSL_CTX_get_cert_store(context))) return;
  throw std::runtime_error(
      fmt::format("{} has an external CA and no endorser, so any certificate of that CA could act as a node; run "
                  "`clustermapd ca rotate --external-ca`, as docs/runbooks/external-ca.md describes",
                  ca_file.string()));
}

std::shared_ptr<SSL_CTX> load_context(const TlsFiles& files, TlsContext::Mode mode) {
  const std::string authorities = os::read_file_despite_descriptor_limit(files.ca_file);
  const os::ForkBlocker fork_blocker;
  std::shared_ptr<SSL_CTX> context(check_allocation(SSL_CTX_new(TLS_method())), os::kForkSafeDeleter<SSL_CTX_free>);
  SSL_CTX* handle = context.get();
  const bool verifies_peer = mode == TlsContext::Mode::kVerifyPeer;
  SSL_CTX_set_min_proto_version(handle, verifies_peer ? TLS1_3_VERSION : TLS1_2_VERSION);
  if (mode != TlsContext::Mode::kServer) {
    SSL_CTX_set_verify(handle, SSL_VERIFY_PEER | (verifies_peer ? SSL_VERIFY_FAIL_IF_NO_PEER_CERT : 0), nullptr);
  }
  SSL_CTX_set_cert_verify_callback(handle, verify_chain, nullptr);
  if (SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set_cipher_list(handle, "ECDHE+AESGCM") != 1) {
    throw std::bad_alloc();
  }
  // A host's default may prefer P-384, with which a handshake costs a relay 7 times as much; see
  // journal/reconnection.md.
  SSL_CTX_set1_groups_list(handle, "X25519:P-256:P-384:P-521");
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  // Every peer already has the CA certificate; sending it would only cost the peer a parse.
  SSL_CTX_set_mode(handle, SSL_MODE_NO_AUTO_CHAIN);
  check_loaded(load_authorities(handle, authorities), "CA certificate", files.ca_file);
  if (const auto& file = files.identity_file; !file.empty()) {
    check_loaded(SSL_CTX_use_certificate_chain_file(handle, file.c_str()), "certificate", file);
    check_loaded(SSL_CTX_use_PrivateKey_file(handle, file.c_str(), SSL_FILETYPE_PEM), "private key", file);
    check_certificate_name(SSL_CTX_get0_certificate(handle), files.required_name, file);
    require_endorser(handle, files.ca_file);
  }
  return context;
}

// Open connections outlive a reload, so a certificate that the peers refuse would otherwise go unnoticed.
void verify_own_certificate(SSL_CTX* context, const TlsFiles& files) {
  const os::ForkBlocker fork_blocker;
  if (files.identity_file.empty()) return;
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verifier(check_allocation(X509_STORE_CTX_new()),
                                                                                 X509_STORE_CTX_free);
  check_loaded(
      X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context), chain),
      "certificate", files.identity_file);
  if (verify_chain(verifier.get(), nullptr) == 1) return;
  ERR_clear_error();
  throw std::runtime_error(fmt::format("the certificate in {} does not verify against {}: {}",
                                       files.identity_file.string(), files.ca_file.string(),
                                       describe_verification_error(X509_STORE_CTX_get_error(verifier.get()))));
}

std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> read_alternative_names(const X509* certificate) {
  return {static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)),
          GENERAL_NAMES_free};
}

// A node's host is its first alternative name. Other nodes may share the further ones.
bool has_previous_host(const X509* certificate, const X509* previous) {
  const auto names = read_alternative_names(certificate);
  const auto previous_names = read_alternative_names(previous);
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    if (GENERAL_NAME_cmp(sk_GENERAL_NAME_value(names.get(), index), sk_GENERAL_NAME_value(previous_names.get(), 0)) ==
        0)
      return true;
  }
  return false;
}

// A relay's configuration has no name, and may have no host, so this compares with the previous certificate.
void check_same_node(X509* certificate, X509* previous, const TlsFiles& files) {
  const os::ForkBlocker fork_blocker;
  if (files.identity_file.empty()) return;
  check_certificate_name(certificate, get_identity(previous).name, files.identity_file);
  if (files.host.empty() || has_previous_host(certificate, previous) ||
      X509_check_ip_asc(certificate, files.host.c_str(), 0) == 1 ||
      X509_check_host(certificate, files.host.data(), files.host.size(), 0, nullptr) == 1) {
    return;
  }
  ERR_clear_error();
  throw std::runtime_error(
      fmt::format("the certificate in {} is for another host than the previous one; if the node has moved, restart it",
                  files.identity_file.string()));
}

}  // namespace

TlsContext::TlsContext(TlsFiles files, Mode mode)
    : files_(std::move(files)),
      mode_(mode),
      loaded_contents_(read_contents(files_)),
      context_(load_context(files_, mode)),
      own_identity_(get_identity(SSL_CTX_get0_certificate(context_.get()))),
      denied_keys_(reload_denied_keys(get_denied_keys_file(files_.ca_file))) {}

void TlsContext::reload_files() {
  const auto now = Clock::now();
  if (now < next_check_time_) return;
  next_check_time_ = now + kReloadCheckInterval;
  reload_error_.clear();
  is_deny_list_outdated_ = false;
  denied_keys_ = reload_denied_keys(get_denied_keys_file(files_.ca_file), &reload_error_, &is_deny_list_outdated_);
  if (!reload_error_.empty() && is_logging_enabled) spdlog::warn("denied_keys_reload_failed error={}", reload_error_);
  try {
    if (std::string contents = read_contents(files_); contents != loaded_contents_) {
      std::shared_ptr<SSL_CTX> context = load_context(files_, mode_);
      verify_own_certificate(context.get(), files_);
      check_same_node(SSL_CTX_get0_certificate(context.get()), SSL_CTX_get0_certificate(context_.get()), files_);
      context_ = std::move(context);
      own_identity_ = get_identity(SSL_CTX_get0_certificate(context_.get()));
      loaded_contents_ = std::move(contents);
      loaded_ca_contents_.clear();
      if (is_logging_enabled) spdlog::info("certificate_reloaded file={}", files_.identity_file.string());
    }
  } catch (const std::runtime_error& error) {
    reload_error_ = error.what();
    if (is_logging_enabled) spdlog::warn("certificate_reload_failed error={}", reload_error_);
    reload_authorities();
  }
}

// Keeps the loaded certificate, so that an unusable identity file does not keep a retired CA trusted.
void TlsContext::reload_authorities() try {
  if (files_.identity_file.empty()) return;
  std::string contents = os::read_file_despite_descriptor_limit(files_.ca_file);
  if (contents == loaded_ca_contents_) return;
  std::shared_ptr<SSL_CTX> context = load_context({.ca_file = files_.ca_file}, mode_);
  const os::ForkBlocker fork_blocker;
  require_endorser(context.get(), files_.ca_file);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context_.get(), static_cast<void*>(&chain));
  check_loaded(SSL_CTX_use_cert_and_key(context.get(), SSL_CTX_get0_certificate(context_.get()),
                                        SSL_CTX_get0_privatekey(context_.get()), chain, 1),
               "previous certificate", files_.identity_file);
  context_ = std::move(context);
  loaded_ca_contents_ = std::move(contents);
  loaded_contents_.clear();
} catch (const std::runtime_error& error) {
  reload_error_ = error.what();
}

void TlsContext::enable_logging() { is_logging_enabled = true; }

const std::string& TlsContext::get_reload_error() {
  reload_files();
  return reload_error_;
}

SSL_CTX* TlsContext::get_current() {
  reload_files();
  return context_.get();
}

const PeerIdentity& TlsContext::get_own_identity() {
  reload_files();
  return own_identity_;
}

Status TlsContext::check_peer(const PeerIdentity& peer, const RecordReader* records) {
  reload_files();
  return check_revocations(peer, records, denied_keys_);
}

Status TlsContext::check_key(const PeerIdentity& peer, const RecordReader* records) {
  reload_files();
  return check_key_revocation(peer, records, denied_keys_);
}

Status TlsContext::check_deny_list() {
  reload_files();
  if (!is_deny_list_outdated_) return {};
  return Error{ErrorCode::kIoError, "the local deny list has changed, but cannot be read: " + reload_error_};
}

Status check_revocations(const PeerIdentity& peer, const RecordReader* records,
                         const std::set<std::string>& denied_keys) {
  if (!peer.name.empty() && has_revocation(records, peer.name)) return make_removal_error(peer);
  return check_key_revocation(peer, records, denied_keys);
}

Error make_removal_error(const PeerIdentity& peer) {
  return {ErrorCode::kRevoked, peer.name + " was removed from the cluster"};
}

// SSL_set1_host recognizes an IP address.
void require_peer_host(SSL* session, const std::string& host) {
  if (SSL_set1_host(session, host.c_str()) != 1) throw std::bad_alloc();
}

}  // namespace clustermap::net
