#include "clustermap/private_key.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/encoding.h"
#include "net/check_allocation.h"
#include "net/ed25519.h"
#include "os/files.h"
#include "os/fork_blocker.h"

namespace clustermap::inline v1 {
namespace {

using BioPtr = std::unique_ptr<BIO, decltype(&BIO_free)>;
using KeyPtr = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Seed = std::array<unsigned char, net::kEd25519KeyBytes>;

std::string encode_pem(std::string_view seed) {
  const os::ForkBlocker fork_blocker;
  const auto* seed_bytes = reinterpret_cast<const unsigned char*>(seed.data());
  const KeyPtr key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed_bytes, seed.size()), EVP_PKEY_free);
  const BioPtr output(net::check_allocation(BIO_new(BIO_s_mem())), BIO_free);
  if (PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
    throw ClientError("io_error", "OpenSSL failed to encode an Ed25519 key");
  }
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

std::optional<Seed> decode_pem(std::string_view pem) {
  const os::ForkBlocker fork_blocker;
  const BioPtr input(net::check_allocation(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size()))), BIO_free);
  // OpenSSL's default callback would prompt on the terminal.
  const auto refuse_passphrase = [](char*, int, int, void*) { return -1; };
  // PEM_read_bio_PrivateKey() would take over 1 ms to try the decoders of every algorithm.
  const std::unique_ptr<PKCS8_PRIV_KEY_INFO, decltype(&PKCS8_PRIV_KEY_INFO_free)> key(
      PEM_read_bio_PKCS8_PRIV_KEY_INFO(input.get(), nullptr, refuse_passphrase, nullptr), PKCS8_PRIV_KEY_INFO_free);
  ERR_clear_error();
  const ASN1_OBJECT* algorithm = nullptr;
  const unsigned char* bytes = nullptr;
  int size = 0;
  Seed seed{};
  // The seed is an OCTET STRING, with a tag and a length of one byte each.
  if (!key || PKCS8_pkey_get0(&algorithm, &bytes, &size, nullptr, key.get()) != 1 ||
      OBJ_obj2nid(algorithm) != NID_ED25519 || size != 2 + seed.size() || bytes[0] != V_ASN1_OCTET_STRING ||
      bytes[1] != seed.size()) {
    return std::nullopt;
  }
  std::copy_n(bytes + 2, seed.size(), seed.begin());
  return seed;
}

}  // namespace

PrivateKey::PrivateKey(std::string seed) : seed_(std::move(seed)) {
  if (seed_.size() != net::kEd25519KeyBytes) {
    throw ClientError("invalid_argument",
                      fmt::format("seed has {} bytes, expected {}", seed_.size(), net::kEd25519KeyBytes));
  }
}

PrivateKey PrivateKey::generate() {
  const os::ForkBlocker fork_blocker;
  Seed seed{};
  if (RAND_priv_bytes(seed.data(), seed.size()) != 1) throw ClientError("io_error", "OpenSSL failed to generate a key");
  return PrivateKey(std::string(seed.begin(), seed.end()));
}

PrivateKey PrivateKey::load_file(const std::filesystem::path& key_file) {
  try {
    if (const auto seed = decode_pem(os::read_file(key_file)))
      return PrivateKey(std::string(seed->begin(), seed->end()));
  } catch (const std::system_error& error) {
    throw ClientError("io_error", error.what());
  }
  throw ClientError("invalid_argument", key_file.string() + " is not an unencrypted Ed25519 private key in PEM format");
}

void PrivateKey::save_file(const std::filesystem::path& key_file) const {
  try {
    // O_EXCL reserves the name, so an existing key is never replaced.
    const os::File reservation(key_file, O_WRONLY | O_CREAT | O_EXCL, 0600);
    try {
      os::write_file(key_file, encode_pem(seed_));
    } catch (...) {
      unlink(key_file.c_str());
      throw;
    }
  } catch (const std::system_error& error) {
    throw ClientError(error.code() == std::errc::file_exists ? "already_exists" : "io_error", error.what());
  }
}

std::string PrivateKey::get_public_key() const { return encode_base64(net::SigningKey(seed_).get_public_key()); }

}  // namespace clustermap::inline v1
