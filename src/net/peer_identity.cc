#include "net/peer_identity.h"

#include <openssl/x509.h>

#include <algorithm>
#include <array>

#include "base/encoding.h"
#include "base/revocation.h"
#include "os/fork_blocker.h"

namespace clustermap::net {

PeerIdentity get_identity(const X509* certificate) {
  if (certificate == nullptr) return {};
  const os::ForkBlocker fork_blocker;
  std::array<char, 256> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  if (ASN1_item_digest(ASN1_ITEM_rptr(X509_PUBKEY), EVP_sha256(), X509_get_X509_PUBKEY(certificate),
                       reinterpret_cast<unsigned char*>(digest.data()), nullptr) != 1) {
    throw std::bad_alloc();
  }
  return {name.data(), encode_hex(digest)};
}

std::optional<std::string> parse_key_sha256(std::string text) {
  std::erase_if(text, [](unsigned char character) { return std::isspace(character) != 0 || character == ':'; });
  std::ranges::transform(text, text.begin(), [](unsigned char character) { return std::tolower(character); });
  return is_key_sha256(text) ? std::optional(std::move(text)) : std::nullopt;
}

}  // namespace clustermap::net
