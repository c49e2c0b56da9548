#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

// AES-128-GCM for one TLS record. Throws std::runtime_error if OpenSSL lacks that cipher.
namespace clustermap::net {

inline constexpr size_t kCipherTagBytes = 16;
using CipherNonce = std::array<unsigned char, 12>;

struct CipherKey {
  std::array<unsigned char, 16> bytes;
  uint64_t id;  // Unique in the process. A cipher that has this key already does not expand it again.
};
CipherKey make_cipher_key(const std::array<unsigned char, 16>& bytes);

// Encrypts `body` in place, and writes the tag to its last kCipherTagBytes.
void encrypt_body(const CipherKey& key, const CipherNonce& nonce, std::string_view header, std::span<char> body);
// `body` ends with the tag; `plaintext` needs room for the rest. Returns false if authentication fails.
[[nodiscard]] bool try_decrypt_body(const CipherKey& key, const CipherNonce& nonce, std::string_view header,
                                    std::string_view body, char* plaintext);

}  // namespace clustermap::net
