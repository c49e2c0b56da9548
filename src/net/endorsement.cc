#include "net/endorsement.h"

#include <openssl/err.h>
#include <openssl/x509.h>

#include "base/encoding.h"
#include "net/peer_identity.h"

namespace clustermap::net {
namespace {

bool has_cluster_name(const X509* certificate, std::string_view prefix) {
  const std::string name = get_identity(certificate).name;
  return name.starts_with(prefix) && decode_hex(name.substr(prefix.size())).value_or("").size() == kClusterIdBytes;
}

bool is_endorser(const X509* certificate) { return has_cluster_name(certificate, kEndorserNamePrefix); }

bool has_certificate(X509_STORE* store, const auto& predicate) {
  const STACK_OF(X509_OBJECT)* objects = X509_STORE_get0_objects(store);
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    const X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
    if (certificate != nullptr && predicate(certificate)) return true;
  }
  return false;
}

}  // namespace

bool has_endorser(X509_STORE* store) { return has_certificate(store, is_endorser); }

bool lacks_endorser(X509_STORE* store) {
  const auto is_external = [](const X509* authority) { return !has_cluster_name(authority, kAuthorityNamePrefix); };
  return !has_endorser(store) && has_certificate(store, is_external);
}

bool is_cluster_certificate(X509_STORE_CTX* verifier) {
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier);
  if (has_cluster_name(sk_X509_value(chain, sk_X509_num(chain) - 1), kAuthorityNamePrefix)) return true;
  const PeerIdentity identity = get_identity(sk_X509_value(chain, 0));
  const STACK_OF(X509)* candidates = X509_STORE_CTX_get0_untrusted(verifier);
  for (int index = 0; index < sk_X509_num(candidates); ++index) {
    X509* candidate = sk_X509_value(candidates, index);
    const PeerIdentity endorsed = get_identity(candidate);
    if (endorsed.name != identity.name || endorsed.key_sha256 != identity.key_sha256) continue;
    const bool is_signed = has_certificate(X509_STORE_CTX_get0_store(verifier), [&](const X509* endorser) {
      return X509_NAME_cmp(X509_get_issuer_name(candidate), X509_get_subject_name(endorser)) == 0 &&
             is_endorser(endorser) && X509_verify(candidate, X509_get0_pubkey(endorser)) == 1;
    });
    ERR_clear_error();
    if (is_signed) return true;
  }
  return false;
}

const char* describe_verification_error(long error) {
  return error == X509_V_ERR_APPLICATION_VERIFICATION
             ? "no endorser in the CA file has endorsed the certificate's name and key"
             : X509_verify_cert_error_string(error);
}

}  // namespace clustermap::net
