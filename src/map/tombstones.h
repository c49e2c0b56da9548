#pragma once

#include <algorithm>

#include "map/keys.h"
#include "map/record_codec.h"

// A disk that leaves its daemon may hold the only copy of a write. Its tombstone makes peering wait for it until an
// operator declares it lost or releases it, and only the release permits its erasure.
//
// Each disk records the epochs in which its daemon had it, and its own declaration of loss. A library up to release 0.6
// reads only `lost_epoch`, which therefore ends at the first epoch of any disk that is not lost.
namespace clustermap::map {

inline std::string make_tombstone_key(DaemonId id) { return join_parts({kTombstonePrefix, format_key_number(id)}); }

// Returns the first epoch in which the daemon had none of the disks of `tombstone`.
inline EpochNumber get_retirement_epoch(const fb::Tombstone& tombstone) {
  const auto& disks = *tombstone.disks();
  return disks.size() == 0 ? 0 : disks.Get(disks.size() - 1)->epoch();
}

// A further disk displaces one, which can then no longer be restored.
inline constexpr size_t kMaxRetiredDiskCount = 8;

// Appends `daemon` as the disk that `epoch` retires. A full tombstone drops its oldest lost disk. If none is lost, it
// drops the oldest, and peering waits for the next one in its place.
void add_retired_disk(fb::TombstoneT& tombstone, const fb::DaemonT& daemon, EpochNumber epoch, bool is_removal);

// Whether a declaration of loss follows the last boot of `disk`. `lost_epoch` is that of its daemon or its tombstone.
inline bool is_disk_lost(const fb::DaemonT& disk, uint64_t lost_epoch) {
  return std::max({lost_epoch, disk.lost_epoch, disk.disk_lost_epoch}) > disk.up_from_epoch;
}

bool are_all_disks_lost(const fb::Tombstone& tombstone);

inline constexpr uint64_t kNoAwaitedEpoch = UINT64_MAX;

// Returns the first epoch from `epoch` on for which peering must wait for a disk of this daemon id, or kNoAwaitedEpoch.
// `daemon` is null for a removed daemon, and `tombstone` has no disks if the map has none.
EpochNumber find_awaited_epoch(const fb::DaemonT* daemon, const fb::TombstoneT& tombstone, EpochNumber epoch);

}  // namespace clustermap::map
