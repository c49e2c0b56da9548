#include "gateway/barrier/barrier.h"

namespace clustermap::gateway {

void Barrier::record_confirmations(const DaemonProcesses::Confirmations& confirmations, feed::TimePoint now) {
  for (const auto& [epochs, boot_epoch] : confirmations) {
    if (epochs.first < epoch_ && epoch_ <= epochs.second && boot_epoch <= start_epoch_) confirmation_time_ = now;
  }
}

bool Barrier::has_pending_daemons(const ProcessSummary& summary) const {
  return std::any_of(summary.up_groups.begin(), summary.up_groups.lower_bound(epoch_),
                     [this](const auto& entry) { return entry.second.min_boot_epoch <= start_epoch_; });
}

std::vector<DaemonId> Barrier::list_pending_daemons(const ProcessSummary& summary) const {
  std::vector<DaemonId> ids;
  for (const auto& [held_epoch, group] : summary.up_groups) {
    if (held_epoch >= epoch_) break;
    for (const auto& [id, boot_epoch] : group.boot_epochs) {
      if (boot_epoch <= start_epoch_) ids.push_back(id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

bool Barrier::is_stopping(const ProcessSummary::Stop& stop) const {
  return stop.held_epoch < epoch_ && stop.down_time + DaemonProcesses::kStopDelay > start_time_;
}

bool Barrier::needs_declaration(const ProcessSummary::Stop& stop) const {
  if (stop.held_epoch >= epoch_ || stop.declaration_epoch == 0) return false;
  const auto peered_epoch = std::ranges::lower_bound(peered_epochs_, stop.down_epoch);
  return peered_epoch == peered_epochs_.end() || *peered_epoch >= stop.declaration_epoch;
}

feed::TimePoint Barrier::get_stop_time(const ProcessSummary& summary) const {
  feed::TimePoint time = summary.processes.get_gap_time();
  for (const auto& [stop, ids] : summary.recently_down) {
    if (!is_stopping(stop)) continue;
    time = std::max(time, stop.may_serve_stale_map ? confirmation_time_ : std::min(stop.down_time, start_time_));
    if (needs_declaration(stop)) time = std::max(time, stop.down_time);
  }
  return time + DaemonProcesses::kStopDelay;
}

std::vector<DaemonId> Barrier::list_stopping_daemons(const ProcessSummary& summary) const {
  std::vector<DaemonId> ids;
  for (const auto& [stop, group_ids] : summary.declared) {
    if (needs_declaration(stop)) ids.insert(ids.end(), group_ids.begin(), group_ids.end());
  }
  for (const auto& [stop, group_ids] : summary.recently_down) {
    if (is_stopping(stop)) ids.insert(ids.end(), group_ids.begin(), group_ids.end());
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

void Barrier::record_peering(const ProcessSummary& summary, EpochNumber current_epoch) {
  const uint64_t hash_sum = summary.find_unconfirmed(epoch_).hash_sum;
  if (std::exchange(peered_hash_sum_, hash_sum) != hash_sum) peered_epochs_.push_back(current_epoch);
}

const std::set<DaemonId>& Barrier::list_daemons_without_declaration(const ProcessSummary& summary) const {
  static const std::set<DaemonId> no_ids;
  const DaemonProcesses::PendingDeclarations& declarations = summary.processes.get_pending_declarations();
  const bool is_needed =
      declarations.snapshot_epoch != 0 ||
      std::ranges::any_of(summary.declared, [this](const auto& entry) { return needs_declaration(entry.first); });
  return is_needed ? declarations.lagging_ids : no_ids;
}

}  // namespace clustermap::gateway
