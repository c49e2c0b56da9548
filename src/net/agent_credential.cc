#include "net/agent_credential.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <map>
#include <memory>

#include "base/revocation.h"
#include "net/check_allocation.h"
#include "net/denied_keys.h"
#include "net/endorsement.h"
#include "net/tls_context.h"
#include "os/files.h"
#include "os/fork_blocker.h"
#include "os/thread_object.h"
#include "protocol/agent.pb.h"
#include "protocol/framing.h"

namespace clustermap::net {
namespace {

constexpr size_t kMaxDecodedCount = 32;

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

// The prefix keeps the message distinct from those of a TLS handshake, which start with spaces.
std::string make_claims_message(const pb::AgentCredential& credential) {
  return "clustermap agent credential v1" + credential.claims();
}

const unsigned char* to_input(const std::string& bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* to_output(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

Error make_credential_error(std::string_view cause) {
  ERR_clear_error();
  return {ErrorCode::kTlsError, fmt::format("the agent's credential {}", cause)};
}

// OpenSSL 3.0 takes longer to decode a certificate than to verify it, so each thread keeps what it has decoded, by its
// bytes. No result of a verification is kept.
template <typename T>
std::shared_ptr<T> decode_once(const std::string& bytes, const auto& decode) {
  const auto objects = os::get_thread_object<std::map<std::string, std::shared_ptr<T>>>();
  if (const auto entry = objects->find(bytes); entry != objects->end()) return entry->second;
  if (objects->size() == kMaxDecodedCount) objects->clear();
  std::shared_ptr<T> object = decode();
  if (object) objects->emplace(bytes, object);
  return object;
}

std::shared_ptr<X509> decode_certificate(const std::string& bytes) {
  return decode_once<X509>(bytes, [&] {
    const unsigned char* input = to_input(bytes);
    Owned<X509> certificate(d2i_X509(nullptr, &input, std::ssize(bytes)), X509_free);
    if (certificate && !is_fully_decoded(certificate.get())) certificate.reset();
    return certificate;
  });
}

// Returns nullptr if `ca_file` is unreadable or has no certificate.
std::shared_ptr<X509_STORE> load_authorities(const std::filesystem::path& ca_file) try {
  const std::string text = os::read_file(ca_file);
  return decode_once<X509_STORE>(text, [&] {
    const Owned<BIO> input(check_allocation(BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))), BIO_vfree);
    Owned<X509_STORE> store(nullptr, X509_STORE_free);
    while (const Owned<X509> certificate{PEM_read_bio_X509_AUX(input.get(), nullptr, nullptr, nullptr), X509_free}) {
      if (!store) store.reset(check_allocation(X509_STORE_new()));
      if (is_fully_decoded(certificate.get()) && X509_STORE_add_cert(store.get(), certificate.get()) == 1) continue;
      store.reset();
      break;
    }
    ERR_clear_error();
    return store;
  });
} catch (const std::system_error&) {
  return nullptr;
}

std::string encode_certificate(const X509* certificate) {
  std::string bytes(i2d_X509(certificate, nullptr), '\0');
  unsigned char* output = to_output(bytes);
  i2d_X509(certificate, &output);
  return bytes;
}

Owned<STACK_OF(X509)> decode_chain(const pb::AgentCredential& credential) {
  Owned<STACK_OF(X509)> chain(check_allocation(sk_X509_new_null()),
                              [](STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); });
  for (const std::string& bytes : credential.chain()) {
    if (const auto link = decode_certificate(bytes)) X509_add_cert(chain.get(), link.get(), X509_ADD_FLAG_UP_REF);
  }
  return chain;
}

Status verify_certificate(X509* certificate, STACK_OF(X509) * chain, const std::filesystem::path& ca_file,
                          int64_t unix_time_ms) {
  const std::shared_ptr<X509_STORE> store = load_authorities(ca_file);
  if (!store) return make_credential_error(fmt::format("cannot be verified: {} does not load", ca_file.string()));
  const Owned<X509_STORE_CTX> context(check_allocation(X509_STORE_CTX_new()), X509_STORE_CTX_free);
  if (X509_STORE_CTX_init(context.get(), store.get(), certificate, chain) != 1) throw std::bad_alloc();
  X509_STORE_CTX_set_time(context.get(), 0, unix_time_ms / 1000);
  if (X509_verify_cert(context.get()) == 1) {
    if (is_cluster_certificate(context.get())) return {};
    X509_STORE_CTX_set_error(context.get(), X509_V_ERR_APPLICATION_VERIFICATION);
  }
  return make_credential_error(fmt::format("has a certificate that {} does not verify: {}", ca_file.string(),
                                           describe_verification_error(X509_STORE_CTX_get_error(context.get()))));
}

Status check_issuer(const X509* certificate, const std::filesystem::path& ca_file, const RecordReader& records) try {
  const PeerIdentity issuer = get_identity(certificate);
  if (!issuer.name.starts_with(kMemberNamePrefix)) {
    return make_credential_error(
        fmt::format("is signed by {}, not by a member; upgrade the relays and the members", issuer.name));
  }
  const Status status = check_revocations(issuer, &records, reload_denied_keys(get_denied_keys_file(ca_file)));
  return status ? status : make_credential_error("has a revoked issuer: " + status.error().message);
} catch (const std::runtime_error& error) {
  return make_credential_error(fmt::format("cannot be verified: {}", error.what()));
}

Status check_expiry(const pb::AgentCredential::Claims& claims, int64_t unix_time_ms) {
  if (claims.expires_at_ms() <= unix_time_ms) {
    return make_credential_error(fmt::format("expired {} s ago", (unix_time_ms - claims.expires_at_ms()) / 1000));
  }
  // The factor allows for the difference between the clocks.
  if (claims.expires_at_ms() - unix_time_ms > 2 * std::chrono::milliseconds(kAgentCredentialLifetime).count()) {
    return make_credential_error(
        fmt::format("expires in {} s, later than a member permits", (claims.expires_at_ms() - unix_time_ms) / 1000));
  }
  return {};
}

bool is_signed_by(const pb::AgentCredential& credential, X509* certificate) {
  const std::string message = make_claims_message(credential);
  const Owned<EVP_MD_CTX> context(check_allocation(EVP_MD_CTX_new()), EVP_MD_CTX_free);
  return EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, X509_get0_pubkey(certificate)) == 1 &&
         EVP_DigestVerify(context.get(), to_input(credential.signature()), credential.signature().size(),
                          to_input(message), message.size()) == 1;
}

}  // namespace

std::string issue_agent_credential(SSL_CTX* context, std::string_view cluster_id, std::string_view host,
                                   std::string_view public_key, int64_t unix_time_ms) {
  pb::AgentCredential::Claims claims;
  claims.set_cluster_id(std::string(cluster_id));
  claims.set_host(std::string(host));
  claims.set_public_key(std::string(public_key));
  claims.set_expires_at_ms(unix_time_ms + std::chrono::milliseconds(kAgentCredentialLifetime).count());
  pb::AgentCredential credential;
  credential.set_claims(claims.SerializeAsString());

  credential.set_certificate(encode_certificate(SSL_CTX_get0_certificate(context)));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  for (int index = 0; index < sk_X509_num(chain); ++index)
    credential.add_chain(encode_certificate(sk_X509_value(chain, index)));

  EVP_PKEY* key = SSL_CTX_get0_privatekey(context);
  const std::string message = make_claims_message(credential);
  std::string& signature = *credential.mutable_signature();
  signature.resize(EVP_PKEY_get_size(key));
  size_t size = signature.size();
  const Owned<EVP_MD_CTX> digest(check_allocation(EVP_MD_CTX_new()), EVP_MD_CTX_free);
  if (EVP_DigestSignInit(digest.get(), nullptr, nullptr, nullptr, key) != 1 ||
      EVP_DigestSign(digest.get(), to_output(signature), &size, to_input(message), message.size()) != 1) {
    throw std::runtime_error("OpenSSL failed to sign an agent's credential");
  }
  signature.resize(size);
  return credential.SerializeAsString();
}

bool has_credential_expired(std::string_view encoded_credential, int64_t unix_time_ms) {
  pb::AgentCredential credential;
  pb::AgentCredential::Claims claims;
  return !parse_message(encoded_credential, credential) || !parse_message(credential.claims(), claims) ||
         claims.expires_at_ms() <= unix_time_ms;
}

Result<AgentClaims> verify_agent_credential(std::string_view encoded_credential, const std::filesystem::path& ca_file,
                                            std::string_view cluster_id, const RecordReader& records,
                                            int64_t unix_time_ms) {
  const os::ForkBlocker fork_blocker;
  pb::AgentCredential credential;
  pb::AgentCredential::Claims claims;
  if (!parse_message(encoded_credential, credential) || !parse_message(credential.claims(), claims)) {
    return make_credential_error("is malformed");
  }
  const std::shared_ptr<X509> certificate = decode_certificate(credential.certificate());
  if (!certificate) return make_credential_error("has no certificate");
  if (Status status = verify_certificate(certificate.get(), decode_chain(credential).get(), ca_file, unix_time_ms);
      !status)
    return status.error();
  if (Status status = check_issuer(certificate.get(), ca_file, records); !status) return status.error();
  if (!is_signed_by(credential, certificate.get())) return make_credential_error("has a wrong signature");
  if (claims.cluster_id() != cluster_id) {
    return make_credential_error(fmt::format("has cluster_id {:?}, not {:?}", claims.cluster_id(), cluster_id));
  }
  if (Status status = check_expiry(claims, unix_time_ms); !status) return status.error();
  return AgentClaims{claims.public_key(), claims.expires_at_ms()};
}

}  // namespace clustermap::net
