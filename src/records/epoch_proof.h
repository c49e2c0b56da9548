#pragma once

#include <string>

#include "base/ids.h"
#include "base/record_reader.h"

// An epoch's proof is a MAC of its generation, number and hash, under a key that only the members have. It travels with
// the epoch. A subscriber cannot check it, but shows with it that the members have chosen that epoch.
namespace clustermap {

// Random bytes, from the first start, the finalization of release 0.7 or a restore.
inline constexpr std::string_view kEpochProofKey = "s/module/epoch_proof_key";
// Short enough for a std::string without an allocation.
inline constexpr size_t kEpochProofBytes = 12;

// Uses the generation and the key in `records`. Returns an empty string if they have no key.
std::string compute_epoch_proof(const RecordReader& records, EpochNumber epoch, std::string_view hash);
bool is_valid_epoch_proof(const RecordReader& records, EpochNumber epoch, std::string_view hash,
                          std::string_view proof);

}  // namespace clustermap
