#include "net/ed25519.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <unistd.h>

#include <stdexcept>

#include "net/check_allocation.h"
#include "os/fork_blocker.h"
#include "os/system_call.h"

namespace clustermap::net {
namespace {

constexpr size_t kSignatureBytes = 64;
constexpr int kChallengeBytes = 32;

using DigestContext = std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)>;

const unsigned char* to_input(std::string_view bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* to_output(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

}  // namespace

SigningKey::SigningKey(std::string_view seed) {
  const os::ForkBlocker fork_blocker;
  key_.reset(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, to_input(seed), seed.size()),
             os::kForkSafeDeleter<EVP_PKEY_free>);
  if (!key_) {
    throw std::invalid_argument("an Ed25519 seed has 32 bytes, but this one has " + std::to_string(seed.size()));
  }
}

std::string SigningKey::get_public_key() const {
  const os::ForkBlocker fork_blocker;
  std::string public_key(kEd25519KeyBytes, '\0');
  size_t size = public_key.size();
  EVP_PKEY_get_raw_public_key(key_.get(), to_output(public_key), &size);
  return public_key;
}

std::string SigningKey::sign_message(std::string_view message) const {
  const os::ForkBlocker fork_blocker;
  const DigestContext context(check_allocation(EVP_MD_CTX_new()), EVP_MD_CTX_free);
  std::string signature(kSignatureBytes, '\0');
  size_t size = signature.size();
  if (EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key_.get()) != 1 ||
      EVP_DigestSign(context.get(), to_output(signature), &size, to_input(message), message.size()) != 1) {
    throw std::runtime_error("OpenSSL failed to create an Ed25519 signature");
  }
  return signature;
}

bool verify_signature(std::string_view public_key, std::string_view message, std::string_view signature) {
  const os::ForkBlocker fork_blocker;
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, to_input(public_key), public_key.size()), EVP_PKEY_free);
  const DigestContext context(check_allocation(EVP_MD_CTX_new()), EVP_MD_CTX_free);
  const bool is_valid =
      key && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
      EVP_DigestVerify(context.get(), to_input(signature), signature.size(), to_input(message), message.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

std::string generate_challenge() {
  std::string challenge(kChallengeBytes, '\0');
  // OpenSSL's generator takes 0.8 ms to initialize, and an attached subscriber has no other use for it.
  check_system_call(getentropy(challenge.data(), challenge.size()), "getentropy");
  return challenge;
}

}  // namespace clustermap::net
