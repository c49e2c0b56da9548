#include "gateway/barrier/barrier.h"

#include "map/copies.h"
#include "map/keys.h"

namespace clustermap::gateway {

Barrier::Barrier(const DaemonProcesses& processes, feed::TimePoint now)
    : processes_(processes), start_time_(now), confirmation_time_(now) {
  for (const auto& [id, process] : processes.get_latest()) {
    if (process.is_up) pending_instances_.emplace_hint(pending_instances_.end(), id, process.instance_id);
  }
  update_processes();
}

void Barrier::record_confirmation(DaemonId id, const std::string& instance_id, feed::TimePoint now) {
  if (!confirmed_ids_.emplace(id, instance_id).second) return;
  stopping_processes_.erase({id, instance_id});
  const auto entry = pending_instances_.find(id);
  if (entry == pending_instances_.end() || entry->second != instance_id) return;
  pending_instances_.erase(entry);
  confirmed_pending_ids_.insert(id);
  confirmation_time_ = now;
}

void Barrier::update_processes() {
  for (const Process& process : processes_.get_recently_down()) {
    const ProcessId id{process.id, process.instance_id};
    if (process.down_time + DaemonProcesses::kStopDelay > start_time_ && !confirmed_ids_.contains(id)) {
      stopping_processes_[id] = process;
    }
  }
  std::erase_if(pending_instances_, [this](const auto& entry) {
    const auto latest = processes_.get_latest().find(entry.first);
    return latest == processes_.get_latest().end() || !latest->second.is_up ||
           latest->second.instance_id != entry.second;
  });
}

std::set<DaemonId> Barrier::list_pending_daemons() const {
  std::set<DaemonId> ids;
  for (const auto& [id, instance_id] : pending_instances_) ids.insert(id);
  return ids;
}

feed::TimePoint Barrier::get_stop_time() const {
  feed::TimePoint time = processes_.get_gap_time();
  for (const auto& [id, process] : stopping_processes_) {
    time = std::max(time, process.may_serve_stale_map ? confirmation_time_ : std::min(process.down_time, start_time_));
    if (process.is_declared_stopped && !superseded_ids_.contains(id)) time = std::max(time, process.down_time);
  }
  return time + DaemonProcesses::kStopDelay;
}

std::set<DaemonId> Barrier::list_stopping_daemons() const {
  std::set<DaemonId> ids = list_declared_daemons();
  for (const auto& [id, process] : stopping_processes_) ids.insert(process.id);
  return ids;
}

pb::ControllerQuery::Peering Barrier::make_peering_query(const RecordReader& records) const {
  pb::ControllerQuery::Peering query;
  std::set<std::string_view> device_classes{""};  // A pool without one uses every daemon.
  for (const auto& [id, process] : processes_.get_latest()) {
    if (!process.may_serve_stale_map) continue;
    device_classes.insert(process.device_classes.begin(), process.device_classes.end());
    if (process.is_up || confirmed_ids_.contains({id, process.instance_id})) continue;
    query.set_epoch(std::max<uint64_t>(query.epoch(), process.down_epoch));
    query.add_unconfirmed_ids(id);
  }
  if (query.epoch() == 0) return query;
  for (const DaemonId id : confirmed_pending_ids_) query.add_confirmed_ids(id);
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    if (pool != nullptr && map::may_use_classes(*pool, device_classes)) query.add_pool_ids(pool->id());
    return true;
  });
  return query;
}

void Barrier::record_peering(const pb::ControllerQuery::Peering& query) {
  for (const uint32_t id : query.unconfirmed_ids())
    superseded_ids_.emplace(id, processes_.get_latest().at(id).instance_id);
}

std::set<DaemonId> Barrier::list_declared_daemons() const {
  std::set<DaemonId> ids;
  for (const Process& process : processes_.get_pending_declarations().processes) {
    const ProcessId id{process.id, process.instance_id};
    if (!confirmed_ids_.contains(id) && !superseded_ids_.contains(id)) ids.insert(process.id);
  }
  return ids;
}

std::set<DaemonId> Barrier::list_daemons_without_declaration() const {
  const DaemonProcesses::PendingDeclarations& declarations = processes_.get_pending_declarations();
  if (declarations.snapshot_epoch == 0 && list_declared_daemons().empty()) return {};
  return declarations.lagging_ids;
}

}  // namespace clustermap::gateway
