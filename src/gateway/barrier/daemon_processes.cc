#include "gateway/barrier/daemon_processes.h"

#include <absl/strings/numbers.h>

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
  while (!recently_down_.empty() && recently_down_.front().down_time + kStopDelay <= now) recently_down_.pop_front();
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

void DaemonProcesses::record_held_epochs(const pb::RelayAnswer& answer, feed::TimePoint now) {
  for (const pb::RelayAnswer::Session& session : answer.sessions()) {
    const auto id = declarations_.lagging_ids.find(session.daemon_id());
    if (id != declarations_.lagging_ids.end() && session.epoch() >= declarations_.epoch &&
        session.instance_id() == latest_.at(*id).instance_id)
      declarations_.lagging_ids.erase(id);
  }
  update_declarations(now);
}

void DaemonProcesses::add_declaration(const Process& process, EpochNumber epoch) {
  Process& declared = declarations_.processes.emplace_back(process);
  declared.is_declared_stopped = true;
  declared.declaration_epoch = epoch;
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
        process.down_time = std::max(process.down_time, min_down_time);
        recently_down_.push_back(std::move(process));
      } else {
        declarations_.epoch = std::max(declarations_.epoch, process.declaration_epoch);
        declarations_.processes.push_back(std::move(process));
      }
    }
    if (declarations_.epoch == 0) return;
    for (const auto& [id, process] : latest_) {
      if (process.is_up) declarations_.lagging_ids.insert(id);
    }
  }
}

// A record that does not decode counts as absent until its next write.
void DaemonProcesses::update_daemon(const EpochState& state, DaemonId id, feed::TimePoint now) {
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
    declarations_.lagging_ids.erase(id);
  }
  if (is_marked_down || is_declared_stopped) {
    process.down_time = now;
    recently_down_.emplace_back(process).is_declared_stopped = is_declared_stopped;
  }
  if (is_declared_stopped && (daemon == nullptr || map::is_declared_stopped(*daemon)))
    add_declaration(process, state.epoch);
  if (daemon == nullptr || (!daemon->up() && daemon->up_from_epoch() == 0)) {
    latest_.erase(id);
    return;
  }
  process.instance_id = map::to_view(daemon->instance_id());
  process.is_up = daemon->up();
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
