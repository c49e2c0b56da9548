#pragma once

#include "paxos/types.h"

// The order of sync positions, and what the number of an incarnation proves. See journal/abandoned-incarnations.md.
namespace clustermap::paxos {

using ReplacedPositions = google::protobuf::RepeatedPtrField<pb::ReplacedPosition>;

// An intact member may vote in an incarnation that only a minority has seen. A suspect one skips past all of those.
inline constexpr uint64_t kSuspectIncarnationIncrement = 1 << 20;
// Puts the writes of a confirmed incarnation ahead of those of an abandoned start with the same number.
inline constexpr uint64_t kConfirmedSequenceOffset = uint64_t{1} << 34;

bool is_ahead(const pb::SyncPosition& left, const pb::SyncPosition& right);

// Whether `sync_position` is of a suspect start that preceded `confirmed_incarnation`, and therefore never voted.
// `replaced_position` is that of `sync_position`, and may be null.
bool is_abandoned(const pb::SyncPosition& sync_position, const pb::SyncPosition* replaced_position,
                  uint64_t confirmed_incarnation);

// Returns the highest sync position from before the suspect start that `sync_position` descends from, or null if none
// is known.
const pb::SyncPosition* find_replaced_position(const ReplacedPositions& replaced_positions,
                                               const pb::SyncPosition& sync_position);

// Raises `known_position` and its entry in `replaced_positions` by another pair of that member. `replaced_position` may
// be null.
void merge_sync_position(pb::SyncPosition& known_position, ReplacedPositions& replaced_positions,
                         const pb::SyncPosition& sync_position, const pb::SyncPosition* replaced_position);

}  // namespace clustermap::paxos
