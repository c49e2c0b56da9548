#include "peering.h"

#include <algorithm>
#include <ranges>
#include <thread>

namespace object_store {
namespace {

// A copy that lacks more objects is backfilled while other daemons serve the PG.
constexpr size_t kMaxRecoveredObjectCount = 8;

// Whether the daemon's data since `first_epoch` that the disk of `copy` lacks is lost. A declaration names one disk, so
// one that is not lost may have preceded the lost ones. The caller checks the tombstone for any between those.
bool are_other_disks_lost(const ClusterMap& map, DaemonId id, const CopyInfo& copy, Epoch first_epoch) {
  return map.is_daemon_lost(id, first_epoch) ||
         (copy.created_epoch <= first_epoch && std::ranges::all_of(copy.absences, [&](const auto& absence) {
            return absence.second <= first_epoch || map.is_daemon_lost(id, absence.second - 1);
          }));
}

}  // namespace

std::vector<std::string> list_differences(const Manifest& left, const Manifest& right) {
  Manifest differences;
  std::ranges::set_symmetric_difference(left, right, std::inserter(differences, differences.end()));
  std::vector<std::string> names;
  for (const auto& [name, version] : differences) names.push_back(name);
  return names;
}

std::set<DaemonId> Peering::activate_pg() {
  pg_.client.confirm_alive(pg_.map.get_epoch());
  const std::vector<DaemonId> acting_ids = list_ids(pg_.mapping.acting);
  query_copies(pg_.mapping.acting);
  for (const DaemonId id : acting_ids) {
    if (!copies_.contains(id))
      throw MissingDaemonsError("acting daemon " + std::to_string(id) + " does not answer: " + query_errors_[id], {id});
  }
  query_copies(pg_.mapping.up);
  // The latest comes first, so that an error names the daemons with the latest writes.
  const std::vector<clustermap::PgInterval> intervals = query_past_intervals();
  for (const clustermap::PgInterval& interval : std::views::reverse(intervals)) check_interval(interval);
  select_object_sources();

  // The map with the new acting set starts another interval, whose primary peers again.
  if (const std::vector<DaemonId> chosen_ids = choose_acting_set(); chosen_ids != acting_ids) {
    request_acting_set(chosen_ids);
    throw std::runtime_error("it has requested the acting set " + Json(chosen_ids).dump());
  }

  wait_for_leases();
  on_peered_(list_complete_copies());
  if (acting_ids.size() < pg_.pool.min_size) throw std::runtime_error("fewer than min_size daemons are up");
  wait_for_alive_confirmation();
  std::map<DaemonId, Json> changes;
  for (const DaemonId id : acting_ids) changes[id] = push_all_but_last_changes(id);
  pg_.call_acting_copies([&](DaemonId id) {
    return Json{{"type", "write"}, {"objects", changes[id]}, {"started_epoch", pg_.map.get_epoch()}};
  });

  std::set<DaemonId> stray_ids;
  for (const auto& [id, copy] : copies_) {
    if (!changes.contains(id) && !copy.manifest.empty()) stray_ids.insert(id);
  }
  return stray_ids;
}

// A daemon outside `up` may have booted since the interval's first map, so the request is made on the newest.
void Peering::request_acting_set(const std::vector<DaemonId>& ids) const {
  const ClusterMap map = pg_.client.get_map();
  const clustermap::PgMapping mapping = map.get_pg_mapping(pg_.id.pool_id, pg_.id.pg);
  if (mapping.up != pg_.mapping.up || mapping.acting != pg_.mapping.acting)
    throw std::runtime_error("its interval has ended");
  if (ids == list_ids(mapping.up)) {
    pg_.client.clear_acting_set(map, pg_.id.pool_id, pg_.id.pg);
  } else {
    pg_.client.request_acting_set(map, pg_.id.pool_id, pg_.id.pg, {ids.begin(), ids.end()});
  }
}

void Peering::query_copies(const std::vector<std::optional<DaemonId>>& daemons) {
  std::map<DaemonId, std::future<Json>> calls;
  for (const DaemonId id : list_ids(daemons)) {
    if (queried_ids_.insert(id).second) calls[id] = pg_.start_call(id, {{"type", "query"}});
  }
  for (auto& [id, call] : calls) {
    try {
      copies_.emplace(id, call.get());
    } catch (const std::runtime_error& error) {
      query_errors_[id] = error.what();  // check_interval() decides if it matters.
    }
  }
}

// Copies of the same interval differ in one write that was not acknowledged, or in the writes that one of them has
// lost. The copy with the latest write has every acknowledged one in both cases.
DaemonId Peering::find_newest_copy() const {
  const auto get_position = [](const auto& entry) {
    Ballot last_version{};
    for (const auto& [name, version] : entry.second.manifest) last_version = std::max(last_version, version);
    return std::pair(entry.second.started_epoch, last_version);
  };
  return std::ranges::max_element(copies_, {}, get_position)->first;
}

// Only a partial copy can have a write of a later interval than the newest complete one, after the complete copies of
// that interval were lost. That write may be acknowledged, so it is kept.
void Peering::select_object_sources() {
  const DaemonId newest_id = find_newest_copy();
  const CopyInfo& newest_copy = copies_.at(newest_id);
  manifest_ = newest_copy.manifest;
  for (const auto& [name, version] : manifest_) source_ids_[name] = newest_id;
  for (const auto& [id, copy] : copies_) {
    for (const auto& [name, version] : copy.manifest) {
      if (version.first <= newest_copy.started_epoch || version <= manifest_[name]) continue;
      manifest_[name] = version;
      source_ids_[name] = id;
    }
  }
}

// Returns the changes that then make the copy complete. A copy that lacks only one write is never marked as partial.
Json Peering::push_all_but_last_changes(DaemonId target_id) {
  const DaemonId newest_id = find_newest_copy();
  const auto get_source_id = [&](const std::string& name) {
    return source_ids_.contains(name) ? source_ids_.at(name) : newest_id;
  };
  std::vector<std::string> names = list_outdated_objects(target_id);
  if (names.empty()) return Json::object();
  std::ranges::sort(names, {}, get_source_id);
  for (std::span<const std::string> remaining_names = names;;) {
    const DaemonId source_id = get_source_id(remaining_names.front());
    const auto source_end = std::ranges::upper_bound(remaining_names, source_id, {}, get_source_id);
    Json objects = pg_.read_changes(source_id, {remaining_names.begin(), source_end});
    for (const auto& [name, object] : objects.items()) {
      const Ballot version = object.is_null() ? Ballot{} : object.get<Object>().version;
      if (version != (manifest_.contains(name) ? manifest_.at(name) : Ballot{})) {
        throw std::runtime_error("the copy of daemon " + std::to_string(source_id) + " has changed since its query");
      }
    }
    remaining_names = remaining_names.subspan(objects.size());
    if (remaining_names.empty()) return objects;
    pg_.call_copy(target_id, {{"type", "backfill"}, {"objects", std::move(objects)}});
  }
}

// Returns the intervals since the newest copy was started. If no daemon of the current one has a copy, the search for
// one goes back ever further, at most to the creation of the pool. It takes shorter steps where epochs are trimmed,
// because a later interval may have a newer copy. Before the oldest retained epoch, any daemon may have served.
std::vector<clustermap::PgInterval> Peering::query_past_intervals() {
  const Epoch last_epoch = pg_.map.get_epoch();
  const auto get_started_epoch = [this] { return copies_.at(find_newest_copy()).started_epoch; };
  Epoch searched_epoch = last_epoch + 1;  // The daemons of the intervals from this one on have been queried.
  std::vector<clustermap::PgInterval> intervals;
  bool has_missed_epoch = false;
  for (Epoch step = get_started_epoch() > 0 ? searched_epoch : 16;;) {
    const Epoch first_epoch = std::max(get_started_epoch(), searched_epoch - std::min(step, searched_epoch - 1));
    try {
      intervals = pg_.client.fetch_past_intervals(pg_.id, first_epoch, last_epoch);
    } catch (const clustermap::ClientError& error) {
      if (error.get_code() != "not_found") throw;
      if (!std::exchange(has_missed_epoch, true) && try_skip_past_intervals()) break;
      if (first_epoch + 1 >= searched_epoch) {
        // The current interval is known even if its first epoch is trimmed.
        query_all_daemons(std::min(searched_epoch, last_epoch));
        break;
      }
      step = std::min((searched_epoch - first_epoch) / 2, 2 * (last_epoch + 1 - searched_epoch) + 16);
      continue;
    }
    step = 2 * (searched_epoch - first_epoch);
    searched_epoch = first_epoch;
    for (const clustermap::PgInterval& interval : intervals) {
      if (interval.may_have_served_writes) query_copies(interval.mapping.acting);
    }
    if (get_started_epoch() >= first_epoch || first_epoch == 1) break;
    if (const Epoch creation_epoch = intervals.front().first_epoch; creation_epoch > first_epoch) {
      query_lost_pool(creation_epoch);
      break;
    }
  }
  std::erase_if(intervals, [&](const auto& interval) { return interval.last_epoch < get_started_epoch(); });
  return intervals;
}

// The search for the oldest retained epoch downloads the later ones many times. Returns true if it is unnecessary,
// because the answers of all daemons suffice even if every earlier interval counts as unknown.
bool Peering::try_skip_past_intervals() try {
  query_all_daemons(pg_.map.get_epoch());
  return copies_.at(find_newest_copy()).started_epoch > 0;
} catch (const std::runtime_error&) {
  return false;
}

// Returns the map of `first_epoch`, or a later one if that has been trimmed meanwhile, at most that of the interval.
ClusterMap Peering::fetch_retained_map(Epoch first_epoch) const {
  for (Epoch offset = 0; first_epoch + offset < pg_.map.get_epoch(); offset = 2 * offset + 1) {
    try {
      return pg_.client.fetch_past_map(first_epoch + offset, pg_.map);
    } catch (const clustermap::ClientError& error) {
      if (error.get_code() != "not_found") throw;
    }
  }
  return pg_.map;
}

// After a restore, the operator creates each lost pool again under its id, while the flag pause is set.
void Peering::query_lost_pool(Epoch creation_epoch) {
  const Epoch started_epoch = copies_.at(find_newest_copy()).started_epoch;
  if (started_epoch >= creation_epoch) return;
  if (started_epoch > 0 || pg_.client.fetch_past_map(creation_epoch, pg_.map).has_flag("pause"))
    query_all_daemons(creation_epoch);
}

// The intervals before `first_known_epoch` are trimmed, or a restore has lost them. Each that served had the
// min_size of its time as acting daemons, so one of them has answered if fewer than that are missing, removed ones
// included.
void Peering::query_all_daemons(Epoch first_known_epoch) {
  const ClusterMap map = pg_.client.get_map();
  // A restored map may lack daemons and settings until the operator has repeated the lost changes.
  if (map.has_flag("pause")) throw std::runtime_error("its past intervals are unknown, and the flag pause is set");
  std::vector<std::optional<DaemonId>> ids;
  for (const clustermap::DaemonInfo& daemon : map.list_daemons()) ids.emplace_back(daemon.id);
  query_copies(ids);
  const Epoch started_epoch = copies_.at(find_newest_copy()).started_epoch;
  if (started_epoch >= first_known_epoch) return;

  // Without any object, nothing shows that the PG has served before the last unknown epoch.
  const bool is_empty = std::ranges::all_of(copies_, [](const auto& entry) { return entry.second.manifest.empty(); });
  const Epoch first_epoch = started_epoch == 0 && is_empty ? first_known_epoch - 1 : started_epoch;
  const ClusterMap first_map = fetch_retained_map(first_known_epoch);
  first_known_epoch = first_map.get_epoch();
  // Without a complete copy, nothing shows since when the PG may have served, or how many of its disks were replaced.
  const uint32_t min_size = started_epoch == 0 ? 1 : find_lowest_min_size(first_epoch, first_known_epoch);
  const std::map<DaemonId, bool> is_lost_by_id = list_missing_daemons(first_epoch, first_map, map);
  // As in check_interval(), the disk of a restarted daemon may be a snapshot, and needs a second answer.
  const bool has_restarted_daemon = std::ranges::any_of(copies_, [&](const auto& entry) {
    return entry.second.first_boot_epoch > std::max(first_epoch, entry.second.created_epoch) &&
           !is_lost_by_id.contains(entry.first);
  });
  const uint32_t max_missing_count = min_size - std::min(min_size, has_restarted_daemon ? 2U : 1U);
  if (is_lost_by_id.size() <= max_missing_count ||
      std::ranges::all_of(std::views::values(is_lost_by_id), std::identity()))
    return;
  const auto missing_ids = std::views::keys(is_lost_by_id);
  std::vector<DaemonId> awaited_ids;
  std::ranges::copy_if(missing_ids, std::back_inserter(awaited_ids),
                       [&](DaemonId id) { return !is_lost_by_id.at(id); });
  throw MissingDaemonsError("it needs all but " + std::to_string(max_missing_count) + " of the daemons " +
                                Json(std::vector(missing_ids.begin(), missing_ids.end())).dump() +
                                ", which may have served before epoch " + std::to_string(first_known_epoch),
                            awaited_ids);
}

// Returns the daemons with a disk that may have served from `first_epoch` until `first_known_map` and has not answered,
// and for each whether `map` shows it as lost.
std::map<DaemonId, bool> Peering::list_missing_daemons(Epoch first_epoch, const ClusterMap& first_known_map,
                                                       const ClusterMap& map) const {
  const Epoch first_known_epoch = first_known_map.get_epoch();
  const auto has_answered_throughout = [&](DaemonId id, Epoch since_epoch) {
    return copies_.contains(id) && copies_.at(id).created_epoch <= since_epoch &&
           std::ranges::none_of(copies_.at(id).absences, [&](const auto& absence) {
             return absence.first < first_known_epoch && since_epoch < absence.second;
           });
  };
  std::map<DaemonId, bool> is_lost_by_id;
  const auto add_daemon = [&](DaemonId id, bool is_lost) {
    is_lost_by_id.try_emplace(id, true).first->second &= is_lost;
  };
  // A removed disk is lost unless it has a tombstone.
  for (const DaemonId id : list_removed_daemons(first_epoch, first_known_map, map)) add_daemon(id, true);
  // If no answering disk has a copy, a retired one may have the only copy, however early it was retired.
  const Epoch started_epoch = copies_.at(find_newest_copy()).started_epoch;
  for (const clustermap::Tombstone& tombstone : map.list_tombstones()) {
    if (tombstone.epoch > started_epoch && !has_answered_throughout(tombstone.id, started_epoch))
      add_daemon(tombstone.id, tombstone.is_lost);
  }
  for (const clustermap::DaemonInfo& daemon : map.list_daemons()) {
    const auto copy = copies_.find(daemon.id);
    if (copy == copies_.end()) {
      add_daemon(daemon.id, map.is_daemon_lost(daemon.id, daemon.up_from_epoch));
      continue;
    }
    const auto first_daemon = first_known_map.find_daemon(daemon.id);
    // A restored map lacks the boots since its backup, including those with an earlier disk.
    const bool has_replaced_disk =
        copy->second.created_epoch > first_epoch &&
        has_booted_before(daemon.id, std::min(copy->second.created_epoch, first_known_epoch));
    // A daemon that was created again after a restore records an absence, because its record names no process.
    const bool is_new = (!first_daemon || first_daemon->up_from_epoch == 0) && !has_replaced_disk;
    if (!is_new && !has_answered_throughout(daemon.id, first_epoch))
      add_daemon(daemon.id, are_other_disks_lost(map, daemon.id, copy->second, first_epoch));
  }
  return is_lost_by_id;
}

// Returns the fewest daemons that may have served from `first_epoch` until `first_known_epoch`. That is 1 unless a
// process has received those epochs, which none has across a restore: min_size may have been lowered and raised again.
uint32_t Peering::find_lowest_min_size(Epoch first_epoch, Epoch first_known_epoch) const {
  uint32_t min_size = pg_.pool.min_size;
  bool is_history_known = false;
  for (const auto& [id, copy] : copies_) {
    min_size = std::min(min_size, copy.map_history.find_lowest_min_size(pg_.id.pool_id, first_epoch));
    // An epoch before the boot may be from the cache.
    is_history_known |=
        copy.first_boot_epoch <= first_epoch && copy.map_history.has_received_epochs(first_epoch, first_known_epoch);
  }
  return is_history_known ? min_size : 1;
}

// Whether a process that has answered has seen a boot of daemon `id` before `epoch`.
bool Peering::has_booted_before(DaemonId id, Epoch epoch) const {
  return std::ranges::any_of(std::views::values(copies_), [&](const CopyInfo& copy) {
    const auto& boot_epochs = copy.map_history.earliest_boot_epochs;
    return boot_epochs.contains(id) && boot_epochs.at(id) < epoch;
  });
}

// Returns the daemons that were removed after `first_epoch`, except those that answer with the disk from before.
std::set<DaemonId> Peering::list_removed_daemons(Epoch first_epoch, const ClusterMap& first_known_map,
                                                 const ClusterMap& map) const {
  std::set<DaemonId> ids;
  for (const clustermap::DaemonInfo& daemon : first_known_map.list_daemons()) {
    if (daemon.up_from_epoch > 0 && !map.find_daemon_details(daemon.id)) ids.insert(daemon.id);
  }
  for (const CopyInfo& copy : std::views::values(copies_)) {
    for (const auto& [id, removal_epoch] : copy.map_history.removal_epochs) {
      const bool has_same_disk = copies_.contains(id) && copies_.at(id).created_epoch < removal_epoch;
      if (removal_epoch > first_epoch && !has_same_disk) ids.insert(id);
    }
  }
  return ids;
}

// Whether the daemon has the disk that it had in `import_epoch`, before any disk had booted. A new disk has a new key.
bool Peering::has_imported_disk(DaemonId id, Epoch import_epoch) const {
  const ClusterMap map = pg_.client.get_map();
  const std::vector<clustermap::Tombstone> tombstones = map.list_tombstones();
  if (std::ranges::count(tombstones, id, &clustermap::Tombstone::id) == 0) return !map.is_daemon_lost(id, import_epoch);
  return pg_.client.fetch_past_map(import_epoch, map).find_daemon_details(id).value().public_key ==
         map.find_daemon_details(id).value().public_key;
}

// Every acting daemon has every acknowledged write of its interval, so one process that has run since suffices.
// A restarted daemon cannot tell whether its disk has returned to a snapshot. It needs a second answer, unless every
// other daemon is lost. That a daemon is down and out says nothing about its data.
void Peering::check_interval(const clustermap::PgInterval& interval) const {
  if (!interval.may_have_served_writes) return;
  const std::vector<DaemonId> ids = list_ids(interval.mapping.acting);
  const bool is_import = !interval.mapping.primary;
  const auto has_answered = [&](DaemonId id) {
    return copies_.contains(id) &&
           (is_import ? has_imported_disk(id, interval.last_epoch) : copies_.at(id).was_in_use(interval.first_epoch));
  };
  const auto may_be_complete = [&](DaemonId id) {
    return has_answered(id) && !copies_.at(id).has_absence_in(interval);
  };
  const auto has_run_since = [&](DaemonId id) {
    return has_answered(id) && copies_.at(id).first_boot_epoch <= interval.first_epoch;
  };
  const ClusterMap newest_map = pg_.client.get_map();
  const auto has_answered_or_is_lost = [&](DaemonId id) {
    return has_answered(id) || newest_map.is_daemon_lost(id, interval.last_epoch);
  };
  const auto answer_count = std::ranges::count_if(ids, may_be_complete);
  if (answer_count > 1 || std::ranges::any_of(ids, has_run_since) || std::ranges::all_of(ids, has_answered_or_is_lost))
    return;
  std::vector<DaemonId> awaited_ids;
  std::ranges::remove_copy_if(ids, std::back_inserter(awaited_ids), has_answered_or_is_lost);
  throw MissingDaemonsError(std::string(answer_count == 0 ? "it needs one" : "it needs a second") + " of the daemons " +
                                Json(ids).dump() + ", which may have served in epoch " +
                                std::to_string(interval.last_epoch),
                            awaited_ids);
}

std::vector<std::string> Peering::list_outdated_objects(DaemonId id) const {
  return list_differences(copies_.at(id).manifest, manifest_);
}

std::vector<DaemonId> Peering::list_complete_copies() const {
  std::vector<DaemonId> ids;
  for (const auto& [id, copy] : copies_) {
    if (ids.size() < pg_.pool.size && list_outdated_objects(id).empty()) ids.push_back(id);
  }
  return ids;
}

// Returns `up` if all of it is nearly current. Otherwise other daemons that are current stand in.
std::vector<DaemonId> Peering::choose_acting_set() const {
  // The copies of one interval may differ in a write that was not acknowledged.
  const size_t max_object_count = pg_.has_flag("norecover") ? 1 : kMaxRecoveredObjectCount;
  const auto is_current = [&](DaemonId id) {
    return copies_.contains(id) && list_outdated_objects(id).size() <= max_object_count;
  };
  std::vector<DaemonId> up_ids = list_ids(pg_.mapping.up);
  if (up_ids.size() >= pg_.pool.min_size && std::ranges::all_of(up_ids, is_current)) return up_ids;

  std::vector<DaemonId> chosen_ids;
  const auto choose_daemon = [&](DaemonId id, size_t max_count) {
    if (chosen_ids.size() < max_count && std::ranges::count(chosen_ids, id) == 0) chosen_ids.push_back(id);
  };
  std::vector<DaemonId> candidate_ids = up_ids;
  for (const auto& [id, copy] : copies_) candidate_ids.push_back(id);
  for (const DaemonId id : candidate_ids) {
    if (is_current(id)) choose_daemon(id, pg_.pool.size);
  }
  // Below min_size the PG cannot serve anyway, so it may as well wait for a whole copy.
  for (const DaemonId id : up_ids) choose_daemon(id, pg_.pool.min_size);
  return chosen_ids;
}

// An earlier primary that has answered the query serves no further read. Any other may, until its lease ends, even if
// another process has answered with its daemon id.
void Peering::wait_for_leases() const {
  int64_t remaining_ms = 0;
  for (const auto& [id, copy] : copies_) {
    const bool has_holder_answered = copy.lease_holder_id >= 0 && copies_.contains(copy.lease_holder_id) &&
                                     copies_.at(copy.lease_holder_id).instance_id == copy.lease_holder_instance_id;
    if (!has_holder_answered) remaining_ms = std::max(remaining_ms, copy.lease_remaining_ms);
  }
  std::this_thread::sleep_for(Duration(remaining_ms));
}

// Later primaries ignore this interval unless one of its own maps shows the confirmation.
void Peering::wait_for_alive_confirmation() const {
  ClusterMap map = pg_.client.get_map();
  while (map.find_daemon_details(*pg_.mapping.primary).value().alive_through_epoch < pg_.map.get_epoch()) {
    map = pg_.client.wait_for_epoch(map.get_epoch() + 1, 5 * kCallTimeout);
  }
  // The first epoch of the interval may be trimmed by now.
  const auto intervals = pg_.client.fetch_past_intervals(pg_.id, last_epoch_, map.get_epoch());
  if (intervals.size() > 1) throw std::runtime_error("its interval has ended");
}

}  // namespace object_store
