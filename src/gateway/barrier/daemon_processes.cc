#include "gateway/barrier/daemon_processes.h"

#include <absl/strings/numbers.h>

#include "feed/name_hash.h"
#include "map/alive_epochs.h"
#include "map/copies.h"
#include "map/keys.h"
#include "map/serving.h"

namespace clustermap::gateway {
namespace {

std::optional<DaemonId> parse_daemon_key(std::string_view key) {
  uint32_t id = 0;
  if (!key.starts_with(map::kDaemonPrefix)) return std::nullopt;
  return absl::SimpleAtoi(std::string(key.substr(map::kDaemonPrefix.size())), &id) ? std::optional<DaemonId>(id)
                                                                                   : std::nullopt;
}

}  // namespace

void DaemonProcesses::handle_snapshot(const EpochState& state, feed::TimePoint now) {
  ++version_;
  for (const auto& [key, progress] : progress_index_) progress->held_epoch = 0;
  std::set<DaemonId> ids = undecodable_ids_;
  for (const auto& [id, process] : latest_) ids.insert(id);
  state.records.scan_records(map::kDaemonPrefix, {}, [&ids](std::string_view key, std::string_view) {
    if (const std::optional<DaemonId> id = parse_daemon_key(key)) ids.insert(*id);
    return true;
  });
  for (const DaemonId id : ids) update_daemon(state, id, now);
  // The skipped epochs may have booted a daemon and marked it down again.
  for (auto& [id, process] : latest_) process.down_epoch = state.epoch;
  if (!latest_.empty()) gap_time_ = now;
  if (std::ranges::any_of(latest_, [](const auto& entry) { return entry.second.may_serve_stale_map; }))
    declarations_.snapshot_epoch = state.epoch;
  update_declarations(now);
}

void DaemonProcesses::handle_delta(const EpochState& state, const pb::EpochDelta& delta, feed::TimePoint now) {
  bool repairs_record = false;
  for (const pb::Write& write : delta.writes()) {
    const std::optional<DaemonId> id = parse_daemon_key(write.key());
    if (!id) continue;
    repairs_record |= undecodable_ids_.contains(*id);
    update_daemon(state, *id, now);
  }
  if (!repairs_record) return update_declarations(now);
  // The previous value named an unknown process, like a skipped epoch.
  gap_time_ = std::max(gap_time_, now);
  handle_snapshot(state, now);
}

DaemonProcesses::Confirmations DaemonProcesses::record_held_epochs(std::span<const feed::HeldEpoch> daemons,
                                                                   feed::TimePoint now) {
  Confirmations confirmations;
  for (const feed::HeldEpoch& daemon : daemons) {
    const auto entry = progress_index_.find(std::pair(daemon.daemon_id, daemon.instance_hash));
    if (entry == progress_index_.end() || daemon.epoch <= entry->second->held_epoch) continue;
    ++version_;
    Progress& progress = *entry->second;
    const EpochNumber previous_epoch = std::exchange(progress.held_epoch, daemon.epoch);
    if (progress.boot_epoch == 0) continue;
    EpochNumber& boot_epoch = confirmations.try_emplace({previous_epoch, daemon.epoch}, UINT64_MAX).first->second;
    boot_epoch = std::min(boot_epoch, progress.boot_epoch);
    if (daemon.epoch >= declarations_.epoch) declarations_.lagging_ids.erase(daemon.daemon_id);
  }
  update_declarations(now);
  return confirmations;
}

void DaemonProcesses::discard_stopped_processes(feed::TimePoint start_time) {
  while (!recently_down_.empty() && recently_down_.front().down_time + kStopDelay <= start_time) {
    recently_down_.pop_front();
    ++version_;
  }
  if (progress_index_.size() > 2 * (latest_.size() + recently_down_.size() + declarations_.processes.size()))
    absl::erase_if(progress_index_, [](const auto& entry) { return entry.second.use_count() == 1; });
}

std::shared_ptr<DaemonProcesses::Progress> DaemonProcesses::find_or_add_progress(DaemonId id,
                                                                                 std::string_view instance_id) {
  std::shared_ptr<Progress>& progress = progress_index_[{id, feed::hash_name(instance_id)}];
  if (!progress) progress = std::make_shared<Progress>();
  return progress;
}

void DaemonProcesses::add_declaration(const Process& process, EpochNumber epoch) {
  declarations_.processes.emplace_back(process).declaration_epoch = epoch;
}

void DaemonProcesses::update_declarations(feed::TimePoint now) {
  const feed::TimePoint min_down_time = now + kAnswerLifetime - kStopDelay;
  while (declarations_.lagging_ids.empty()) {
    const EpochNumber held_epoch = declarations_.epoch;
    if (declarations_.snapshot_epoch != 0 && declarations_.snapshot_epoch <= held_epoch) {
      declarations_.snapshot_epoch = 0;
      gap_time_ = std::max(gap_time_, min_down_time);
    }
    declarations_.epoch = declarations_.snapshot_epoch;
    for (Process& process : std::exchange(declarations_.processes, {})) {
      if (process.declaration_epoch <= held_epoch) {
        ++version_;
        process.down_time = std::max(process.down_time, min_down_time);
        recently_down_.push_back(std::move(process));
      } else {
        declarations_.epoch = std::max(declarations_.epoch, process.declaration_epoch);
        declarations_.processes.push_back(std::move(process));
      }
    }
    if (declarations_.epoch == 0) return;
    for (const auto& [id, process] : latest_) {
      if (process.is_up && process.progress->held_epoch < declarations_.epoch) declarations_.lagging_ids.insert(id);
    }
  }
}

// A record that does not decode counts as absent until its next write.
void DaemonProcesses::update_daemon(const EpochState& state, DaemonId id, feed::TimePoint now) {
  ++version_;
  const auto value = state.records.find_record(map::make_daemon_key(id));
  const auto* daemon = value ? map::decode_record<fb::Daemon>(*value) : nullptr;
  undecodable_ids_.erase(id);
  if (value && daemon == nullptr) undecodable_ids_.insert(id);
  Process& process = latest_.try_emplace(id, Process{.id = id, .down_epoch = state.epoch}).first->second;
  const bool is_same_process = daemon != nullptr && map::to_view(daemon->instance_id()) == process.instance_id;
  const bool is_declared_stopped =
      process.may_serve_stale_map && (!is_same_process || map::is_declared_stopped(*daemon));
  const bool is_marked_down = process.is_up && !(is_same_process && daemon->up());
  if (is_marked_down) {
    process.down_epoch = state.epoch;
    process.progress->boot_epoch = 0;
    declarations_.lagging_ids.erase(id);
  }
  if (is_marked_down || is_declared_stopped) {
    process.down_time = now;
    recently_down_.emplace_back(process).declaration_epoch = is_declared_stopped ? state.epoch : EpochNumber(0);
  }
  if (is_declared_stopped && (daemon == nullptr || map::is_declared_stopped(*daemon)))
    add_declaration(process, state.epoch);
  if (daemon == nullptr || (!daemon->up() && daemon->up_from_epoch() == 0)) {
    latest_.erase(id);
    return;
  }
  process.instance_id = map::to_view(daemon->instance_id());
  process.is_up = daemon->up();
  process.progress = find_or_add_progress(id, process.instance_id);
  // A second boot of the same process must not exempt it from a barrier that waits for it.
  if (process.is_up && process.progress->boot_epoch == 0)
    process.progress->boot_epoch = std::max<uint64_t>(daemon->up_from_epoch(), 1);
  // A process serves only once it holds its boot, and confirms as alive only an epoch that it holds.
  if (!process.is_up)
    process.min_serving_epoch =
        std::max<uint64_t>(daemon->up_from_epoch(), map::find_alive_through_epoch(state.records, id));
  process.may_serve_stale_map = map::may_serve_stale_map(*daemon);
  // A snapshot shows a process that was marked lost in a skipped epoch.
  if (!is_same_process && daemon->serves_by_peering() && daemon->down_reason() != fb::DownReason::Shutdown &&
      !process.instance_id.empty() && map::is_declared_stopped(*daemon))
    add_declaration(process,
                    daemon->lost_epoch() >= daemon->up_from_epoch() ? EpochNumber(daemon->lost_epoch()) : state.epoch);
  const std::vector<std::string_view> device_classes = map::list_data_classes(*daemon);
  process.device_classes.assign(device_classes.begin(), device_classes.end());
}

}  // namespace clustermap::gateway
