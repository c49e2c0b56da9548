#include "controller/unpeered_pgs.h"

#include <ranges>

#include "map/alive_epochs.h"
#include "map/keys.h"
#include "map/record_codec.h"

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

  ActingSetState get_worst_state(const std::vector<map::DaemonList>& sets, EpochNumber report_epoch) const {
    ActingSetState state = ActingSetState::kStopped;
    for (const map::DaemonList& daemons : sets) state = std::max(state, get_state({daemons, report_epoch, UINT64_MAX}));
    return state;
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

void add_pg(pb::ControllerAnswer::UnpeeredPgs& pgs, const fb::Pool& pool, uint32_t pg, ActingSetState state) {
  pgs.set_has_leased_pg(pgs.has_leased_pg() || state == ActingSetState::kLeased);
  if (state != ActingSetState::kMayServe) return;
  pgs.set_count(pgs.count() + 1);
  if (pgs.first_pgs_size() == kMaxNamedPgCount) return;
  pb::ControllerAnswer::UnpeeredPgs::Pg& named = *pgs.add_first_pgs();
  named.set_pool(pool.name()->str());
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
      add_pg(answer, *pool, pg, state);
      add_pg(pool_pgs, *pool, pg, state);
    }
  }
  return answer;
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
                                                               bool are_reports_pending) {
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
  return result;
}

}  // namespace clustermap::controller
