#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

// Ed25519 (RFC 8032) on raw bytes. Thread-safe.
namespace clustermap::net {

inline constexpr size_t kEd25519KeyBytes = 32;  // Of a seed and of a public key.

class SigningKey {
 public:
  // Throws std::invalid_argument unless `seed` has kEd25519KeyBytes bytes.
  explicit SigningKey(std::string_view seed);

  std::string get_public_key() const;
  std::string sign_message(std::string_view message) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
};

// Also returns false if `public_key` or `signature` has the wrong size.
bool verify_signature(std::string_view public_key, std::string_view message, std::string_view signature);

// Returns 32 random bytes for the peer to sign.
std::string generate_challenge();

}  // namespace clustermap::net
