#include "controller/partition_sides.h"

#include <algorithm>

#include "feed/heartbeat_log.h"

namespace clustermap::controller {
namespace {

// Send times are rounded down to this, which bounds the memory of a side.
constexpr ServiceTime kTimeResolution{100};

}  // namespace

void PartitionSides::add_mask(const map::WitnessSet& set, const fb::Daemon& sender, const map::WitnessStatus& status,
                              ServiceTime send_time) {
  const auto get_side = [&](map::WitnessMask mask) {
    return set.is_majority(mask) ? kMajoritySide : mask & set.get_full_mask();
  };
  const map::WitnessMask side = get_side(status.answered_mask);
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
  const map::WitnessMask possible_side = get_side(status.answered_mask | status.unknown_mask);
  const auto update_start_time = [&](std::optional<ServiceTime>& start_time, bool has_state) {
    start_time = has_state ? start_time.value_or(send_time) : std::optional<ServiceTime>();
  };
  update_start_time(daemon.minority_time, possible_side != kMajoritySide);
  update_start_time(daemon.stall_time, status.is_stalled);
  std::vector<MaskChange>& changes = daemon.changes;
  if (changes.empty() || changes.back().answered_mask != side || changes.back().possible_mask != possible_side)
    changes.push_back({side, possible_side, send_time});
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

PartitionSides::Durations PartitionSides::get_durations(DaemonId id) const {
  const auto entry = minority_daemons_.find(id);
  if (entry == minority_daemons_.end()) return {};
  const MinorityDaemon& daemon = entry->second;
  return {.without_majority = daemon.last_time - daemon.first_time,
          .in_minority = daemon.last_time - daemon.minority_time.value_or(daemon.last_time),
          .stalled = daemon.last_time - daemon.stall_time.value_or(daemon.last_time)};
}

bool PartitionSides::is_outranked(DaemonId id) const {
  const auto entry = minority_daemons_.find(id);
  if (entry == minority_daemons_.end()) return false;
  const MinorityDaemon& daemon = entry->second;
  return std::ranges::any_of(side_times_, [&](const auto& side) {
    const std::optional<ServiceTime> start_time = find_outranked_time(side.first, daemon, &MaskChange::answered_mask);
    // A side that has sent nothing since the daemon's masks settled may have ended at the same moment.
    return start_time &&
           *side.second.rbegin() >= std::min(*start_time + kMaskSettleTime, daemon.last_time - kMaskSettleTime);
  });
}

bool PartitionSides::is_cut_off(const fb::Daemon& record) const {
  const auto entry = minority_daemons_.find(record.id());
  if (entry == minority_daemons_.end() || entry->second.up_from_epoch != record.up_from_epoch()) return false;
  const MinorityDaemon& daemon = entry->second;
  if (daemon.stall_time) {
    // A mask shows a majority for kAnswerLifetime after its end.
    const auto majority = side_times_.find(kMajoritySide);
    return majority != side_times_.end() && has_bracketed_time(majority->second, *daemon.stall_time, daemon) &&
           *majority->second.rbegin() >= *daemon.stall_time + kMaskSettleTime + feed::HeartbeatLog::kAnswerLifetime;
  }
  return std::ranges::any_of(side_times_, [&](const auto& side) {
    const std::optional<ServiceTime> start_time = find_outranked_time(side.first, daemon, &MaskChange::possible_mask);
    return start_time && has_bracketed_time(side.second, *start_time, daemon);
  });
}

bool PartitionSides::has_bracketed_time(const std::set<ServiceTime>& times, ServiceTime start_time,
                                        const MinorityDaemon& daemon) {
  const auto time = times.lower_bound(start_time + kMaskSettleTime);
  return time != times.end() && *time <= daemon.last_time - kMaskSettleTime;
}

std::optional<ServiceTime> PartitionSides::find_outranked_time(map::WitnessMask side, const MinorityDaemon& daemon,
                                                               map::WitnessMask MaskChange::* mask) {
  std::optional<ServiceTime> start_time;
  for (auto change = daemon.changes.rbegin(); change != daemon.changes.rend() && outranks(side, *change.*mask);
       ++change)
    start_time = change->send_time;
  return start_time;
}

bool PartitionSides::outranks(map::WitnessMask side, map::WitnessMask mask) {
  if (mask == kMajoritySide || side == kMajoritySide) return mask != kMajoritySide;
  if (side == mask || 2 * std::popcount(side & mask) > std::popcount(side)) return false;
  if (std::popcount(side) != std::popcount(mask)) return std::popcount(side) > std::popcount(mask);
  return (side >> std::countr_zero(side ^ mask) & 1) != 0;
}

}  // namespace clustermap::controller
