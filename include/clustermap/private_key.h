#pragma once

#include <filesystem>
#include <string>

#include "clustermap/error.h"

namespace clustermap::inline v1 {

// The Ed25519 key with which a daemon or a client proves its identity. A key file is unencrypted PKCS #8 PEM, as
// written by `openssl genpkey -algorithm ed25519`.
class PrivateKey {
 public:
  static PrivateKey generate();
  // Throws `io_error` or `invalid_argument`.
  static PrivateKey load_file(const std::filesystem::path& key_file);
  // Throws `invalid_argument` unless `seed` has 32 bytes.
  explicit PrivateKey(std::string seed);

  // Creates `key_file` durably with mode 0600. Throws `already_exists` or `io_error`.
  void save_file(const std::filesystem::path& key_file) const;
  // In base64, as `client.grant` and `daemon.create` take it.
  std::string get_public_key() const;
  const std::string& get_seed() const { return seed_; }

 private:
  std::string seed_;
};

}  // namespace clustermap::inline v1
