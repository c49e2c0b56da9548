#include "records/sha256.h"

// The EVP interface allocates a context for each hash, and a snapshot hashes every record separately.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace clustermap {

Digest compute_sha256(std::initializer_list<std::string_view> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const std::string_view part : parts) SHA256_Update(&context, part.data(), part.size());
  Digest digest;
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return digest;
}

}  // namespace clustermap
