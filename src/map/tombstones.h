#pragma once

#include <algorithm>

#include "map/keys.h"
#include "map/record_codec.h"

// A disk that leaves its daemon may hold the only copy of a write. Its tombstone makes peering wait for it until an
// operator declares it lost or releases it, and only the release permits its erasure.
namespace clustermap::map {

inline std::string make_tombstone_key(DaemonId id) { return join_parts({kTombstonePrefix, format_key_number(id)}); }

// Returns the first epoch in which the daemon had none of the disks of `tombstone`.
inline EpochNumber get_retirement_epoch(const fb::Tombstone& tombstone) {
  const auto& disks = *tombstone.disks();
  return disks.size() == 0 ? 0 : disks.Get(disks.size() - 1)->epoch();
}

// Whether the declaration of loss of `tombstone` follows the last boot of each of its disks.
inline bool are_all_disks_lost(const fb::Tombstone& tombstone) {
  return std::all_of(tombstone.disks()->begin(), tombstone.disks()->end(), [&](const fb::RetiredDisk* disk) {
    return tombstone.lost_epoch() > disk->daemon()->up_from_epoch();
  });
}

}  // namespace clustermap::map
