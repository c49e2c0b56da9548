#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "map/keys.h"

// A restore keeps each token's name, role and scope, and gives it a void hash, which is that of no known secret.
namespace clustermap::map {

// To find a secret whose SHA-256 starts with these bytes takes 2^176 attempts.
inline constexpr std::string_view kVoidTokenHashPrefix = "void since the restore";

// Returns 32 bytes, which differ for each `token_index`.
inline std::string make_void_token_hash(uint32_t token_index) {
  return join_parts({kVoidTokenHashPrefix, format_key_number(token_index)});
}

inline bool is_void_token_hash(std::string_view token_sha256) { return token_sha256.starts_with(kVoidTokenHashPrefix); }

// Of the records of one name, the current one has the greatest rank. A rotation with an overlap also writes the
// previous record, which then expires first.
inline std::pair<uint64_t, int64_t> get_token_rank(uint64_t version, int64_t expires_at_ms) {
  return {version, expires_at_ms == 0 ? INT64_MAX : expires_at_ms};
}

}  // namespace clustermap::map
