#include "map/tombstones.h"

#include <algorithm>

namespace clustermap::map {
namespace {

// Returns the first epoch from `epoch` on in which the daemon had `disk`, and that no declaration of loss covers.
EpochNumber find_disk_epoch(const fb::DaemonT& disk, uint64_t end_epoch, uint64_t epoch) {
  epoch = std::max({epoch, disk.lost_epoch, disk.disk_lost_epoch});
  for (const fb::EpochRange& range : disk.earlier_ranges) {
    if (epoch < range.end_epoch()) return std::max(epoch, range.first_epoch());
  }
  // A caller names the current disk by `up_from_epoch`, which is another disk's boot until a returned one has booted.
  const bool is_returned = end_epoch == kNoAwaitedEpoch && !disk.earlier_ranges.empty();
  const uint64_t first_epoch = is_returned ? std::min(disk.attached_epoch, disk.up_from_epoch) : disk.attached_epoch;
  return epoch < end_epoch ? std::max(epoch, first_epoch) : kNoAwaitedEpoch;
}

}  // namespace

void add_retired_disk(fb::TombstoneT& tombstone, const fb::DaemonT& daemon, EpochNumber epoch, bool is_removal) {
  auto& disks = tombstone.disks;
  if (disks.size() >= kMaxRetiredDiskCount) {
    const auto lost_disk = std::ranges::find_if(
        disks, [&](const auto& disk) { return is_disk_lost(*disk->daemon, tombstone.lost_epoch); });
    if (lost_disk == disks.end()) {
      fb::DaemonT& next = *disks[1]->daemon;
      next.earlier_ranges.clear();
      next.attached_epoch = next.disk_lost_epoch = 0;
    }
    disks.erase(lost_disk == disks.end() ? disks.begin() : lost_disk);
  }
  fb::RetiredDiskT& disk = *disks.emplace_back(std::make_unique<fb::RetiredDiskT>());
  disk.epoch = epoch;
  disk.daemon = std::make_unique<fb::DaemonT>(daemon);
  disk.is_removed = is_removal;
}

bool are_all_disks_lost(const fb::Tombstone& tombstone) {
  return std::all_of(tombstone.disks()->begin(), tombstone.disks()->end(), [&](const fb::RetiredDisk* disk) {
    return is_disk_lost(unpack_record(*disk->daemon()), tombstone.lost_epoch());
  });
}

EpochNumber find_awaited_epoch(const fb::DaemonT* daemon, const fb::TombstoneT& tombstone, EpochNumber epoch) {
  const uint64_t lost_epoch = std::max(tombstone.lost_epoch, daemon == nullptr ? 0 : daemon->lost_epoch);
  epoch = std::max<uint64_t>(epoch, lost_epoch);
  EpochNumber awaited_epoch = kNoAwaitedEpoch;
  if (daemon != nullptr) {
    awaited_epoch = find_disk_epoch(*daemon, kNoAwaitedEpoch, epoch);
  } else if (!tombstone.disks.empty()) {
    // No declaration covers the epochs after the removal.
    awaited_epoch = std::max<uint64_t>(epoch, tombstone.disks.back()->epoch);
  }
  for (const auto& disk : tombstone.disks) {
    if (!is_disk_lost(*disk->daemon, lost_epoch))
      awaited_epoch = std::min(awaited_epoch, find_disk_epoch(*disk->daemon, disk->epoch, epoch));
  }
  return awaited_epoch;
}

}  // namespace clustermap::map
