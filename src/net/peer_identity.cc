#include "net/peer_identity.h"

#include <openssl/x509.h>

#include <array>

#include "base/encoding.h"

namespace clustermap::net {

PeerIdentity get_identity(const X509* certificate) {
  if (certificate == nullptr) return {};
  std::array<char, 256> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  if (ASN1_item_digest(ASN1_ITEM_rptr(X509_PUBKEY), EVP_sha256(), X509_get_X509_PUBKEY(certificate),
                       reinterpret_cast<unsigned char*>(digest.data()), nullptr) != 1) {
    throw std::bad_alloc();
  }
  return {name.data(), encode_hex(digest)};
}

}  // namespace clustermap::net
