#pragma once

#include "base/generation.h"
#include "protocol/epoch_codec.h"
#include "protocol/generation.pb.h"

// Reads and writes the records of base/generation.h.
namespace clustermap {

// These describe Ancestry::Source::earlier_hashes. Every subscriber receives them, so they are few and short.
inline constexpr size_t kHashPrefixBytes = 4;
inline constexpr size_t kMaxEarlierHashCount = 2048;

// Appends the writes that give a map the generation `generation`.
void add_generation_writes(Writes& writes, const Generation& generation);

// Appends the writes with which a restore of `source_records` starts `generation` as restoring. `source` is appended
// to the ancestry. If `source_records` are restoring themselves, the facts of their own state are kept.
void add_restoring_writes(Writes& writes, const Generation& generation, const RecordReader& source_records,
                          const pb::Ancestry::Source& source, pb::RestoreState state);

// Each returns an empty message unless a restore has created the generation of `records`.
pb::Ancestry read_ancestry(const RecordReader& records);
pb::RestoreState read_restore_state(const RecordReader& records);

// Returns the first kHashPrefixBytes of the hash of `epoch`, or an empty string if `source` does not list it.
std::string_view find_hash_prefix(const pb::Ancestry::Source& source, uint64_t epoch);

// Returns the source that is of the generation of `position`, or null. A position without a generation is judged by its
// epoch, because no two generations share one.
const pb::Ancestry::Source* find_source(const pb::Ancestry& ancestry, const pb::MapPosition& position);

// Whether the restores of `ancestry` have kept the state `position`, of which it uses the generation, the epoch and the
// hash. An epoch below its source's counts as kept unless both sides have its hash.
bool descends_from(const pb::Ancestry& ancestry, const pb::MapPosition& position);

}  // namespace clustermap
