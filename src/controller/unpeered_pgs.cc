#include "controller/unpeered_pgs.h"

#include <ranges>

#include "map/alive_epochs.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/serving.h"

namespace clustermap::controller {
namespace {

constexpr int kMaxNamedPgCount = 100;
constexpr size_t kMaxFormerActingSetCount = 64;
constexpr size_t kMaxMissingHistoryCount = 4096;

enum class ActingSetState : uint8_t { kStopped, kLeased, kMayServe };

bool is_peered(const PgReport& report) {
  return report.state != pb::DaemonNotice::PgStatus::INACTIVE || !report.complete_ids.empty();
}

// Decides whether former acting sets may serve a map without the epoch of one barrier.
class ActingSetClassifier {
 public:
  ActingSetClassifier(const RecordReader& records, const pb::ControllerQuery::Peering& query)
      : records_(records), query_(query) {
    for (const uint32_t id : query.unconfirmed_ids()) {
      const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
      const bool is_same_process = daemon != nullptr && daemon->up_from_epoch() <= query.epoch();
      // A process serves only once it holds its boot, and confirms as alive only an epoch that it holds.
      held_epochs_[id] =
          is_same_process ? std::max<uint64_t>(daemon->up_from_epoch(), map::find_alive_through_epoch(records, id)) : 0;
    }
  }

  // Every unconfirmed process that serves holds this epoch or a later one. 0 if that is unknown.
  EpochNumber get_min_held_epoch() const {
    return held_epochs_.empty() ? EpochNumber{0} : std::ranges::min(held_epochs_ | std::views::values);
  }

  // A primary needs a lease from every acting daemon, and one from a confirmed process carries the barrier's epoch. A
  // process that booted after `first_end_epoch` may be the successor of the one that grants those leases.
  ActingSetState get_state(const PastActingSet& set) const {
    const auto is_unconfirmed = [&](std::optional<DaemonId> id) {
      const auto held_epoch = id ? held_epochs_.find(*id) : held_epochs_.end();
      return held_epoch != held_epochs_.end() && held_epoch->second <= set.last_end_epoch;
    };
    const auto is_confirmed = [&](std::optional<DaemonId> id) {
      if (!id || !std::ranges::binary_search(query_.confirmed_ids(), uint32_t{*id})) return false;
      const auto* daemon = map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(*id));
      return daemon != nullptr && daemon->up() && daemon->up_from_epoch() <= set.first_end_epoch;
    };
    if (held_epochs_.empty()) return ActingSetState::kMayServe;
    if (std::ranges::none_of(set.daemons, is_unconfirmed)) return ActingSetState::kStopped;
    return std::ranges::any_of(set.daemons, is_confirmed) ? ActingSetState::kLeased : ActingSetState::kMayServe;
  }

  ActingSetState get_worst_state(const std::vector<map::DaemonList>& sets, EpochNumber report_epoch,
                                 EpochNumber last_epoch = UINT64_MAX) const {
    ActingSetState state = ActingSetState::kStopped;
    for (const map::DaemonList& daemons : sets) state = std::max(state, get_state({daemons, report_epoch, last_epoch}));
    return state;
  }

  // Of any set of the daemons `ids`, or of all daemons, that has ended by `last_epoch`.
  ActingSetState get_unknown_set_state(const std::optional<std::set<DaemonId>>& ids, EpochNumber last_epoch) const {
    const auto may_serve = [&](const auto& entry) {
      return entry.second <= last_epoch && (!ids || ids->contains(entry.first));
    };
    return std::ranges::any_of(held_epochs_, may_serve) ? ActingSetState::kMayServe : ActingSetState::kStopped;
  }

  // Of the sets that were acting in `first_epoch` or later. `history` may be null.
  ActingSetState get_worst_state(const ActingSetHistory* history, EpochNumber first_epoch) const {
    ActingSetState state = ActingSetState::kStopped;
    if (history == nullptr) return state;
    for (const PastActingSet& set : history->sets) {
      if (set.last_end_epoch >= first_epoch) state = std::max(state, get_state(set));
    }
    return state;
  }

 private:
  const RecordReader& records_;
  const pb::ControllerQuery::Peering& query_;
  std::map<DaemonId, EpochNumber> held_epochs_;  // A lower bound for each unconfirmed process.
};

// Has an element for each PG that is reported as unpeered. It had peered in that epoch, unless that is 0.
auto collect_last_clean_epochs(const StatusTable& table) {
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, EpochNumber> epochs;
  for (const auto& [sender_id, daemon_report] : table.get_reports()) {
    for (const auto& [id, report] : daemon_report->pgs) {
      if (is_peered(report)) continue;
      EpochNumber& epoch = epochs.try_emplace(id, 0).first->second;
      if (report.last_clean_epoch < report.epoch) epoch = std::max(epoch, report.last_clean_epoch);
    }
  }
  return epochs;
}

// Returns null unless the history starts by `first_epoch`.
const ActingSetHistory* find_history(const ActingSetHistories& histories, std::pair<uint32_t, uint32_t> id,
                                     EpochNumber first_epoch) {
  const auto entry = histories.find(id);
  return entry != histories.end() && entry->second.first_epoch <= first_epoch ? &entry->second : nullptr;
}

// The first epoch from `first_epoch` on that `history` lacks.
EpochNumber get_end_epoch(const ActingSetHistory* history, EpochNumber first_epoch) {
  return history == nullptr ? first_epoch : std::max(first_epoch, history->end_epoch);
}

void add_pg(pb::ControllerAnswer::UnpeeredPgs& pgs, std::string_view pool_name, uint32_t pg, ActingSetState state) {
  pgs.set_has_leased_pg(pgs.has_leased_pg() || state == ActingSetState::kLeased);
  if (state != ActingSetState::kMayServe) return;
  pgs.set_count(pgs.count() + 1);
  if (pgs.first_pgs_size() == kMaxNamedPgCount) return;
  pb::ControllerAnswer::UnpeeredPgs::Pg& named = *pgs.add_first_pgs();
  named.set_pool(std::string(pool_name));
  named.set_pg(pg);
}

pb::ControllerAnswer::UnpeeredPgs classify_pgs(const RecordReader& records, const pb::ControllerQuery::Peering& query,
                                               const auto& get_worst_state) {
  pb::ControllerAnswer::UnpeeredPgs answer;
  for (const uint32_t pool_id : query.pool_ids()) {
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(pool_id));
    pb::ControllerAnswer::UnpeeredPgs& pool_pgs = (*answer.mutable_pools())[pool_id];
    for (uint32_t pg = 0; pool != nullptr && pg < pool->pg_count(); ++pg) {
      const ActingSetState state = get_worst_state({pool_id, pg});
      add_pg(answer, map::to_view(pool->name()), pg, state);
      add_pg(pool_pgs, map::to_view(pool->name()), pg, state);
    }
  }
  return answer;
}

// Whether the latest process of the daemon may serve, for any length of time, a map before `epoch`.
bool may_serve_before(const StatusTable& table, const RecordReader& records, DaemonId id, EpochNumber epoch) {
  const auto value = records.find_record(map::make_daemon_key(id));
  const auto* daemon = value ? map::decode_record<fb::Daemon>(*value) : nullptr;
  if (daemon == nullptr) return value.has_value();
  const auto report = table.get_reports().find(id);
  const bool is_reported = report != table.get_reports().end() && report->second->epoch >= epoch &&
                           report->second->up_from_epoch == daemon->up_from_epoch();
  return map::may_serve_stale_map(*daemon) && !is_reported &&
         std::max<uint64_t>(daemon->up_from_epoch(), map::find_alive_through_epoch(records, id)) < epoch;
}

std::set<DaemonId> list_daemon_ids(const RecordReader& records) {
  std::set<DaemonId> ids;
  records.scan_records(map::kDaemonPrefix, {}, [&ids](std::string_view key, std::string_view) {
    ids.insert(ids.end(), map::parse_key_number(key));
    return true;
  });
  return ids;
}

// `pgs` are those of a deleted pool.
std::set<DaemonId> list_acting_daemons(const RecordReader& records, const auto& pgs) {
  std::set<DaemonId> ids;
  for (const auto& pg : pgs) {
    if (!pg) return list_daemon_ids(records);
    for (const std::optional<DaemonId> id : std::views::join(pg->former_acting_sets)) {
      if (id) ids.insert(*id);
    }
  }
  return ids;
}

}  // namespace

void UnpeeredPgTracker::update_pgs(const StatusTable& table, std::span<const PlacementVersion> versions,
                                   EpochNumber min_epoch) {
  for (auto& [id, pg] : pgs_) pg.peered_epoch = 0;
  for (const auto& [sender_id, daemon_report] : table.get_reports()) {
    for (const auto& [id, report] : daemon_report->pgs) {
      if (!is_peered(report)) continue;
      Pg& pg = pgs_[id];
      pg.peered_epoch = std::max(pg.peered_epoch, report.epoch);
      if (report.epoch >= pg.first_epoch) pg = {report.epoch, report.epoch, report.epoch};
    }
  }
  record_deletions(versions);
  const RecordSet& records = versions.back().sections;
  std::map<PoolId, std::vector<PgSinceEpoch>> unpeered_pgs;
  absl::erase_if(pgs_, [&](auto& entry) {
    auto& [id, pg] = entry;
    if (pg.peered_epoch >= min_epoch) return false;
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(id.first));
    if (pool == nullptr || id.second >= pool->pg_count() || pg.first_epoch < versions.front().first_epoch ||
        pg.former_acting_sets.size() > kMaxFormerActingSetCount)
      return true;
    unpeered_pgs[id.first].push_back({id.second, pg.first_epoch});
    pg.first_epoch = std::max(pg.first_epoch, versions.back().first_epoch);
    return false;
  });
  std::erase_if(histories_, [this](const auto& entry) { return pgs_.contains(entry.first); });
  visit_past_placements(versions, unpeered_pgs, [this](PoolId pool_id, const map::Placement& past) {
    std::vector<map::DaemonList>& sets = pgs_.at({pool_id, past.pg}).former_acting_sets;
    if (std::ranges::count(sets, past.get_acting()) == 0) sets.push_back(past.get_acting());
  });
}

void UnpeeredPgTracker::record_deletions(std::span<const PlacementVersion> versions) {
  for (size_t index = versions.size() - 1; index > 0 && versions[index].first_epoch > scanned_epoch_; --index) {
    const PlacementVersion& version = versions[index];
    for (auto key = version.changed_keys->lower_bound(map::kPoolPrefix);
         key != version.changed_keys->end() && key->starts_with(map::kPoolPrefix); ++key) {
      const auto* pool = map::find_decoded<fb::Pool>(versions[index - 1].sections, *key);
      if (pool != nullptr && !version.sections.find_record(*key))
        deleted_pools_[{pool->id(), version.first_epoch}] = collect_last_acting_sets(*pool, versions.first(index + 1));
    }
  }
  scanned_epoch_ = versions.back().first_epoch;
}

// The last of `versions` is the first without `pool`.
UnpeeredPgTracker::DeletedPool UnpeeredPgTracker::collect_last_acting_sets(
    const fb::Pool& pool, std::span<const PlacementVersion> versions) const {
  const bool is_new = !versions.front().sections.find_record(map::make_pool_key(pool.id()));
  DeletedPool deleted{.pgs = std::vector<std::optional<Pg>>(pool.pg_count())};
  std::vector<PgSinceEpoch> known_pgs;
  for (uint32_t number = 0; number < pool.pg_count(); ++number) {
    const auto entry = pgs_.find({pool.id(), number});
    std::optional<Pg>& pg = deleted.pgs[number];
    if (entry != pgs_.end() && entry->second.first_epoch >= versions.front().first_epoch &&
        entry->second.first_epoch < versions.back().first_epoch) {
      pg = entry->second;
    } else if (is_new) {
      pg = Pg{.first_epoch = versions.front().first_epoch};
    }
    if (pg) known_pgs.push_back({number, pg->first_epoch});
  }
  visit_past_placements(versions, {{pool.id(), std::move(known_pgs)}}, [&deleted](PoolId, const map::Placement& past) {
    std::vector<map::DaemonList>& sets = deleted.pgs[past.pg]->former_acting_sets;
    if (std::ranges::count(sets, past.get_acting()) == 0) sets.push_back(past.get_acting());
  });
  return deleted;
}

std::vector<fb::DeletedPoolT> UnpeeredPgTracker::select_stopped_pools(const StatusTable& table,
                                                                      const RecordReader& records,
                                                                      std::vector<fb::DeletedPoolT> deleted_pools) {
  auto previous_pools = std::exchange(deleted_pools_, {});
  std::erase_if(deleted_pools, [&](const fb::DeletedPoolT& record) {
    const std::pair<PoolId, EpochNumber> key(record.pool_id, record.epoch);
    DeletedPool& pool = deleted_pools_[key] = std::move(previous_pools[key]);
    if (!pool.pending_ids) pool.pending_ids = list_acting_daemons(records, pool.pgs);
    std::erase_if(*pool.pending_ids, [&](DaemonId id) { return !may_serve_before(table, records, id, record.epoch); });
    return !pool.pending_ids->empty();
  });
  return deleted_pools;
}

void UnpeeredPgTracker::add_histories(ActingSetHistories histories) {
  for (auto& [id, history] : histories) {
    ActingSetHistory& known = histories_[id];
    if (known.first_epoch <= history.first_epoch && history.first_epoch <= known.end_epoch) {
      history.first_epoch = known.first_epoch;
      for (const PastActingSet& set : known.sets) history.add_set(set);
    }
    known = std::move(history);
  }
}

UnpeeredPgTracker::Answer UnpeeredPgTracker::find_unpeered_pgs(const StatusTable& table,
                                                               std::span<const PlacementVersion> versions,
                                                               const pb::ControllerQuery::Peering& query,
                                                               bool are_reports_pending,
                                                               std::span<const fb::DeletedPoolT> deleted_pools) {
  update_pgs(table, versions, query.epoch());
  const RecordSet& records = versions.back().sections;
  const ActingSetClassifier classifier(records, query);
  const EpochNumber min_held_epoch = classifier.get_min_held_epoch();
  const auto clean_epochs = collect_last_clean_epochs(table);
  Answer result;
  std::map<PoolId, uint64_t> undecided_counts;
  const auto get_worst_state = [&](std::pair<uint32_t, uint32_t> id) {
    if (const auto entry = pgs_.find(id); entry != pgs_.end()) {
      if (entry->second.peered_epoch >= query.epoch()) return ActingSetState::kStopped;
      return classifier.get_worst_state(entry->second.former_acting_sets, entry->second.report_epoch);
    }
    if (min_held_epoch == 0) return ActingSetState::kMayServe;
    const auto clean_epoch = clean_epochs.find(id);
    const bool is_reported = clean_epoch != clean_epochs.end();
    const EpochNumber first_epoch = is_reported ? std::max(min_held_epoch, clean_epoch->second) : min_held_epoch;
    const ActingSetHistory* history = find_history(histories_, id, first_epoch);
    const EpochNumber end_epoch = get_end_epoch(history, first_epoch);
    if (end_epoch >= query.epoch()) return classifier.get_worst_state(history, first_epoch);
    ++undecided_counts[id.first];
    if (is_reported || !are_reports_pending) result.missing_histories[id.first].push_back({id.second, end_epoch});
    return ActingSetState::kMayServe;
  };
  result.pgs = classify_pgs(records, query, get_worst_state);
  size_t remaining_count = kMaxMissingHistoryCount;
  for (auto& [pool_id, pgs] : result.missing_histories) {
    const bool is_blocked = result.pgs.pools().at(pool_id).count() > undecided_counts[pool_id];
    pgs.resize(is_blocked ? 0 : std::min(pgs.size(), remaining_count));
    remaining_count -= pgs.size();
  }
  std::erase_if(result.missing_histories, [](const auto& entry) { return entry.second.empty(); });
  for (const fb::DeletedPoolT& record : deleted_pools) {
    if (!result.pgs.pools().contains(record.pool_id)) continue;
    const DeletedPool& pool = deleted_pools_[{record.pool_id, record.epoch}];
    const ActingSetState unknown_state = classifier.get_unknown_set_state(pool.pending_ids, record.epoch - 1);
    for (uint32_t number = 0; const std::optional<Pg>& pg : pool.pgs) {
      const ActingSetState state =
          pg ? classifier.get_worst_state(pg->former_acting_sets, pg->report_epoch, record.epoch - 1) : unknown_state;
      add_pg(result.pgs, record.name, number, state);
      add_pg(result.pgs.mutable_pools()->at(record.pool_id), record.name, number++, state);
    }
  }
  return result;
}

}  // namespace clustermap::controller
