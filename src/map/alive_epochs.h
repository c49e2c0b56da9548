#pragma once

#include "map/keys.h"
#include "map/record_codec.h"

// The epoch through which each daemon has confirmed that it was alive. Nearly every daemon confirms after a rack
// fails, so these are kept apart from the daemon records, kAliveGroupSize consecutive ids in one record.
namespace clustermap::map {

// `group` is that of `id`, or null if it has no record. Returns 0 before the first confirmation.
inline EpochNumber get_alive_through_epoch(const fb::AliveGroup* group, DaemonId id) {
  const uint32_t offset = id % kAliveGroupSize;
  return group != nullptr && offset < group->epochs()->size() ? group->epochs()->Get(offset) : 0;
}

// Treats a malformed record as absent.
inline EpochNumber find_alive_through_epoch(const RecordReader& records, DaemonId id) {
  return get_alive_through_epoch(find_decoded<fb::AliveGroup>(records, make_alive_group_key(id)), id);
}

}  // namespace clustermap::map
