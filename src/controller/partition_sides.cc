#include "controller/partition_sides.h"

#include <algorithm>

namespace clustermap::controller {
namespace {

// A daemon without a majority sends its mask every second. Each may take 3 s to arrive, and some may be lost.
constexpr ServiceTime kMaskLifetime{6000};
// Send times are rounded down to this, which bounds the memory of a side.
constexpr ServiceTime kTimeResolution{100};

}  // namespace

void PartitionSides::add_mask(const map::WitnessSet& set, const fb::Daemon& sender, map::WitnessMask mask,
                              ServiceTime send_time) {
  const map::WitnessMask side = set.is_majority(mask) ? kMajoritySide : mask & set.get_full_mask();
  if (sender.up()) side_times_[side].insert(send_time - send_time % kTimeResolution);
  const auto entry = minority_daemons_.find(sender.id());
  if (entry != minority_daemons_.end() && send_time < entry->second.last_time) return;
  if (entry != minority_daemons_.end() &&
      (side == kMajoritySide || entry->second.up_from_epoch != sender.up_from_epoch()))
    minority_daemons_.erase(entry);
  if (side == kMajoritySide) return;
  const MinorityDaemon first{.up_from_epoch = sender.up_from_epoch(), .first_time = send_time};
  MinorityDaemon& daemon = minority_daemons_.try_emplace(sender.id(), first).first->second;
  daemon.last_time = send_time;
  std::vector<MaskChange>& changes = daemon.changes;
  if (changes.empty() || changes.back().mask != side) changes.push_back({side, send_time});
  while (changes.size() > 1 && changes[1].send_time < send_time - kMaskLifetime) changes.erase(changes.begin());
}

void PartitionSides::clear_masks() {
  minority_daemons_.clear();
  side_times_.clear();
}

void PartitionSides::drop_expired_masks(ServiceTime now) {
  const ServiceTime oldest_time = now - kMaskLifetime;
  std::erase_if(minority_daemons_, [&](const auto& item) { return item.second.last_time < oldest_time; });
  for (auto& [side, times] : side_times_) times.erase(times.begin(), times.lower_bound(oldest_time));
  std::erase_if(side_times_, [](const auto& item) { return item.second.empty(); });
}

std::vector<DaemonId> PartitionSides::list_minority_ids() const {
  std::vector<DaemonId> ids;
  ids.reserve(minority_daemons_.size());
  for (const auto& [id, daemon] : minority_daemons_) ids.push_back(id);
  return ids;
}

bool PartitionSides::has_empty_mask(DaemonId id) const {
  const auto entry = minority_daemons_.find(id);
  return entry != minority_daemons_.end() && entry->second.changes.back().mask == 0;
}

bool PartitionSides::is_settled_minority(DaemonId id) const { return get_minority_duration(id) >= 2 * kMaskSettleTime; }

bool PartitionSides::is_ranked_minority(DaemonId id) const { return get_minority_duration(id) >= kMaskLifetime; }

ServiceTime PartitionSides::get_minority_duration(DaemonId id) const {
  const auto entry = minority_daemons_.find(id);
  return entry == minority_daemons_.end() ? ServiceTime() : entry->second.last_time - entry->second.first_time;
}

bool PartitionSides::is_outranked(DaemonId id) const {
  const auto entry = minority_daemons_.find(id);
  if (entry == minority_daemons_.end()) return false;
  const MinorityDaemon& daemon = entry->second;
  return std::ranges::any_of(side_times_, [&](const auto& side) {
    const std::optional<ServiceTime> start_time = find_outranked_time(side.first, daemon);
    // A side that has sent nothing since the daemon's masks settled may have ended at the same moment.
    return start_time &&
           *side.second.rbegin() >= std::min(*start_time + kMaskSettleTime, daemon.last_time - kMaskSettleTime);
  });
}

bool PartitionSides::is_cut_off(const fb::Daemon& record) const {
  if (!is_settled_minority(record.id())) return false;
  const MinorityDaemon& daemon = minority_daemons_.at(record.id());
  if (daemon.up_from_epoch != record.up_from_epoch()) return false;
  return std::ranges::any_of(side_times_, [&](const auto& side) {
    const std::optional<ServiceTime> start_time = find_outranked_time(side.first, daemon);
    const auto time = start_time ? side.second.lower_bound(*start_time + kMaskSettleTime) : side.second.end();
    return time != side.second.end() && *time <= daemon.last_time - kMaskSettleTime;
  });
}

std::optional<ServiceTime> PartitionSides::find_outranked_time(map::WitnessMask side, const MinorityDaemon& daemon) {
  std::optional<ServiceTime> start_time;
  for (auto change = daemon.changes.rbegin(); change != daemon.changes.rend() && outranks(side, change->mask); ++change)
    start_time = change->send_time;
  return start_time;
}

bool PartitionSides::outranks(map::WitnessMask side, map::WitnessMask mask) {
  if (side == kMajoritySide) return true;
  if (side == mask || 2 * std::popcount(side & mask) > std::popcount(side)) return false;
  if (std::popcount(side) != std::popcount(mask)) return std::popcount(side) > std::popcount(mask);
  return (side >> std::countr_zero(side ^ mask) & 1) != 0;
}

}  // namespace clustermap::controller
