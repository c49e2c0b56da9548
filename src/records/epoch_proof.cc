#include "records/epoch_proof.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/generation.h"
#include "records/sha256.h"

namespace clustermap {

std::string compute_epoch_proof(const RecordReader& records, EpochNumber epoch, std::string_view hash) {
  const std::optional<std::string_view> key = records.find_record(kEpochProofKey);
  if (!key) return {};
  const std::string message =
      fmt::format("{} {} {}", records.find_record(kGenerationKeys[0]).value_or(""), uint64_t{epoch}, hash);
  Digest digest{};
  if (HMAC(EVP_sha256(), key->data(), static_cast<int>(key->size()),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(),
           reinterpret_cast<unsigned char*>(digest.data()), nullptr) == nullptr) {
    throw std::bad_alloc();
  }
  return {digest.data(), kEpochProofBytes};
}

bool is_valid_epoch_proof(const RecordReader& records, EpochNumber epoch, std::string_view hash,
                          std::string_view proof) {
  if (proof.size() != kEpochProofBytes) return false;
  const std::string expected_proof = compute_epoch_proof(records, epoch, hash);
  return !expected_proof.empty() && CRYPTO_memcmp(expected_proof.data(), proof.data(), kEpochProofBytes) == 0;
}

}  // namespace clustermap
