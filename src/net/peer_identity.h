#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>

namespace clustermap::net {

// What a verified certificate says. Both fields are empty for a peer without one.
struct PeerIdentity {
  std::string name;  // The common name: "member-ID" or "relay-NAME".
  // Of the SubjectPublicKeyInfo, in lowercase hexadecimal. A hash of the whole certificate would not do: whoever has a
  // certificate can derive a second valid ECDSA signature for it.
  std::string key_sha256;
};

// `certificate` may be null.
PeerIdentity get_identity(const X509* certificate);
// Accepts 64 hexadecimal digits in either case, with any colons and spaces.
std::optional<std::string> parse_key_sha256(std::string text);

}  // namespace clustermap::net
