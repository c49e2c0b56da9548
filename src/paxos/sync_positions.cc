#include "paxos/sync_positions.h"

#include <algorithm>
#include <utility>

namespace clustermap::paxos {
namespace {

uint64_t count_suspect_starts(uint64_t incarnation) { return incarnation / kSuspectIncarnationIncrement; }

MemberId get_member_id(const pb::ReplacedPosition& replaced) { return replaced.sync_position().member_id(); }

}  // namespace

bool is_ahead(const pb::SyncPosition& left, const pb::SyncPosition& right) {
  return std::pair(left.incarnation(), left.write_sequence()) > std::pair(right.incarnation(), right.write_sequence());
}

// A suspect start after the confirmed one adds the whole increment to at least the confirmed incarnation.
bool is_abandoned(const pb::SyncPosition& sync_position, const pb::SyncPosition* replaced_position,
                  uint64_t confirmed_incarnation) {
  // An intact start enters the next block too, from the last incarnation of its own.
  if (replaced_position != nullptr && (replaced_position->incarnation() + 1) % kSuspectIncarnationIncrement == 0)
    return false;
  return count_suspect_starts(sync_position.incarnation()) > count_suspect_starts(confirmed_incarnation) &&
         sync_position.incarnation() < confirmed_incarnation + kSuspectIncarnationIncrement;
}

const pb::SyncPosition* find_replaced_position(const ReplacedPositions& replaced_positions,
                                               const pb::SyncPosition& sync_position) {
  const auto entry = std::ranges::find(replaced_positions, sync_position.member_id(), get_member_id);
  return entry != replaced_positions.end() && entry->latest_incarnation() == sync_position.incarnation()
             ? &entry->sync_position()
             : nullptr;
}

void merge_sync_position(pb::SyncPosition& known_position, ReplacedPositions& replaced_positions,
                         const pb::SyncPosition& sync_position, const pb::SyncPosition* replaced_position) {
  const uint64_t latest_incarnation = std::max(known_position.incarnation(), sync_position.incarnation());
  const pb::SyncPosition* highest = &pb::SyncPosition::default_instance();
  for (const pb::SyncPosition* candidate : {find_replaced_position(replaced_positions, known_position),
                                            replaced_position, &std::as_const(known_position), &sync_position}) {
    if (candidate != nullptr && is_ahead(*candidate, *highest) &&
        count_suspect_starts(candidate->incarnation()) < count_suspect_starts(latest_incarnation)) {
      highest = candidate;
    }
  }
  if (highest->incarnation() > 0) {
    const auto found = std::ranges::find(replaced_positions, sync_position.member_id(), get_member_id);
    pb::ReplacedPosition& entry = found == replaced_positions.end() ? *replaced_positions.Add() : *found;
    *entry.mutable_sync_position() = *highest;
    entry.set_latest_incarnation(latest_incarnation);
  }
  if (is_ahead(sync_position, known_position)) known_position = sync_position;
}

}  // namespace clustermap::paxos
