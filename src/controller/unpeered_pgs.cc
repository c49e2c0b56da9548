#include "controller/unpeered_pgs.h"

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

constexpr int kMaxNamedPgCount = 100;
constexpr size_t kMaxFormerActingSetCount = 64;

enum class ActingSetState : uint8_t { kStopped, kLeased, kMayServe };

// A primary needs a lease from every acting daemon, and one from a confirmed process carries the barrier's epoch. A
// process that booted after `report_epoch` may be the successor of the one that grants those leases.
ActingSetState get_worst_state(const std::vector<map::DaemonList>& acting_sets, EpochNumber report_epoch,
                               const RecordReader& records, const pb::ControllerQuery::Peering& query) {
  const auto is_unconfirmed = [&](std::optional<DaemonId> id) {
    return id && std::ranges::binary_search(query.unconfirmed_ids(), uint32_t{*id});
  };
  const auto is_confirmed = [&](std::optional<DaemonId> id) {
    if (!id || !std::ranges::binary_search(query.confirmed_ids(), uint32_t{*id})) return false;
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(*id));
    return daemon != nullptr && daemon->up() && daemon->up_from_epoch() <= report_epoch;
  };
  ActingSetState state = ActingSetState::kStopped;
  for (const map::DaemonList& acting_set : acting_sets) {
    if (query.unconfirmed_ids().empty()) return ActingSetState::kMayServe;
    if (std::ranges::none_of(acting_set, is_unconfirmed)) continue;
    if (std::ranges::none_of(acting_set, is_confirmed)) return ActingSetState::kMayServe;
    state = ActingSetState::kLeased;
  }
  return state;
}

}  // namespace

void UnpeeredPgTracker::update_pgs(const StatusTable& table, std::span<const PlacementVersion> versions,
                                   EpochNumber min_epoch) {
  for (auto& [id, pg] : pgs_) pg.peered_epoch = 0;
  for (const auto& [sender_id, daemon_report] : table.get_reports()) {
    for (const auto& [id, report] : daemon_report->pgs) {
      if (report.state == pb::DaemonNotice::PgStatus::INACTIVE && report.complete_ids.empty()) continue;
      Pg& pg = pgs_[id];
      pg.peered_epoch = std::max(pg.peered_epoch, report.epoch);
      if (report.epoch >= pg.first_epoch) pg = {report.epoch, report.epoch, report.epoch};
    }
  }
  const GuardedRecords records(versions.back().sections);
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
  visit_past_placements(versions, unpeered_pgs, [this](PoolId pool_id, const map::Placement& past) {
    std::vector<map::DaemonList>& sets = pgs_.at({pool_id, past.pg}).former_acting_sets;
    if (std::ranges::count(sets, past.get_acting()) == 0) sets.push_back(past.get_acting());
  });
}

pb::ControllerAnswer::UnpeeredPgs UnpeeredPgTracker::find_unpeered_pgs(const StatusTable& table,
                                                                       std::span<const PlacementVersion> versions,
                                                                       const pb::ControllerQuery::Peering& query) {
  update_pgs(table, versions, query.epoch());
  const GuardedRecords records(versions.back().sections);
  pb::ControllerAnswer::UnpeeredPgs answer;
  for (const uint32_t pool_id : query.pool_ids()) {
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(pool_id));
    for (uint32_t pg = 0; pool != nullptr && pg < pool->pg_count(); ++pg) {
      const auto entry = pgs_.find({pool_id, pg});
      const bool is_known = entry != pgs_.end();
      if (is_known && entry->second.peered_epoch >= query.epoch()) continue;
      const ActingSetState state =
          is_known ? get_worst_state(entry->second.former_acting_sets, entry->second.report_epoch, records, query)
                   : ActingSetState::kMayServe;
      answer.set_has_leased_pg(answer.has_leased_pg() || state == ActingSetState::kLeased);
      if (state != ActingSetState::kMayServe) continue;
      answer.set_count(answer.count() + 1);
      if (answer.first_pgs_size() == kMaxNamedPgCount) continue;
      pb::ControllerAnswer::UnpeeredPgs::Pg& named = *answer.add_first_pgs();
      named.set_pool(pool->name()->str());
      named.set_pg(pg);
    }
  }
  return answer;
}

}  // namespace clustermap::controller
