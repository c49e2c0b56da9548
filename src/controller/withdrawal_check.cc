#include "controller/withdrawal_check.h"

#include <fmt/format.h>

#include <bit>
#include <set>

#include "controller/guarded_records.h"
#include "controller/pg_locator.h"
#include "map/withdrawal.h"
#include "module/evidence.h"
#include "protocol/epoch_codec.h"

namespace clustermap::controller {
namespace {

using abi::ClaimKind;
using State = PgSurveyor::State;

// Counts the PGs with one risk, and names the first.
struct Risk {
  std::string_view description;
  size_t pg_count = 0;
  std::string example{};

  void add_pg(const fb::Pool& pool, uint32_t pg) {
    if (pg_count++ == 0) example = fmt::format("PG {} of pool {}", pg, map::to_view(pool.name()));
  }
};

bool is_active(const fb::Daemon& daemon) { return daemon.is_in() && daemon.weight() > 0; }

RecordSet make_result_records(RecordSet records, const Writes& writes) {
  apply_writes(records, writes);
  return records;
}

// Returns the records with every down daemon in at its full weight. Without reports, nothing shows that such a daemon
// had handed over its data when it was marked out or drained.
RecordSet restore_down_daemons(const RecordSet& records) {
  RecordSet restored = records;
  GuardedRecords(records).scan_records(map::kDaemonPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto* record = map::decode_record<fb::Daemon>(value);
    if (record == nullptr || record->up() || !map::may_hold_data(*record)) return true;
    if (record->is_in() && record->drained_weight() == 0) return true;
    fb::DaemonT daemon = map::unpack_record(*record);
    daemon.is_in = true;
    daemon.weight = std::max(daemon.weight, daemon.drained_weight);
    restored.put_record(key, map::encode_record(daemon));
    return true;
  });
  return restored;
}

class WithdrawalCheck {
 public:
  WithdrawalCheck(const PgSurveyor& surveyor, const pb::ControllerQuery& query)
      : surveyor_(surveyor),
        query_(query),
        result_records_(make_result_records(surveyor.get_records(), query.writes())) {
    withdrawn_ids_.insert(query.destroyed_ids().begin(), query.destroyed_ids().end());
    // Stopping a daemon that is down changes nothing.
    for (const auto* ids : {&query.stopped_ids(), &query.maintained_ids()}) {
      for (const DaemonId id : *ids) {
        if (const fb::Daemon* daemon = surveyor.find_daemon(id); daemon != nullptr && daemon->up())
          withdrawn_ids_.insert(id);
      }
    }
    for (const DaemonId id : withdrawn_ids_) filter_.add_daemon(id);
  }

  void check_reports(bool are_reports_pending) {
    // Only its report shows whether a PG still needs a daemon that it has left.
    const bool needs_all_reports =
        (are_reports_pending && !withdrawn_ids_.empty()) || std::ranges::any_of(withdrawn_ids_, [this](DaemonId id) {
          const fb::Daemon* daemon = surveyor_.find_daemon(id);
          return daemon != nullptr && !is_active(*daemon);
        });
    const std::map<PoolId, std::vector<bool>> held_pgs = find_held_pgs();
    for (const auto& [id, pool] : surveyor_.get_pools()) {
      const auto* result_pool = map::find_decoded<fb::Pool>(result_, map::make_pool_key(id));
      if (result_pool == nullptr) continue;
      const PoolPlacements& placements = surveyor_.get_placements().get_pool(id);
      const std::vector<bool>& is_held = held_pgs.at(id);
      for (uint32_t pg = 0; pg < pool.pgs.size(); ++pg) {
        const PgSurveyor::PgSummary& summary = pool.pgs[pg];
        if (pool.is_unplaced(summary)) continue;
        if (summary.state == State::kUnreported ? needs_all_reports || is_erasure()
                                                : summary.state == State::kInactive && is_erasure()) {
          get_inactivity_risk(summary).add_pg(*pool.record, pg);
        } else if (is_held[pg] ||
                   (placements.may_use_daemon(pg, filter_) && is_affected(placements.get_placement(pg)))) {
          check_pg(*pool.record, *result_pool, summary, placements.get_placement(pg));
        }
      }
    }
  }

  void check_last_copies() {
    PlacementTable table = surveyor_.get_placements();
    table.update_placements(restore_down_daemons(surveyor_.get_records()));
    for (const auto& [id, pool] : surveyor_.get_pools()) {
      if (!result_.find_record(map::make_pool_key(id))) continue;
      const PoolPlacements& placements = table.get_pool(id);
      for (uint32_t pg = 0; pg < pool.record->pg_count(); ++pg) {
        if (!placements.may_use_daemon(pg, filter_)) continue;
        const map::DaemonList daemons = placements.get_placement(pg).daemons;
        if (std::ranges::none_of(daemons, [this](auto daemon_id) { return is_erased(daemon_id); })) continue;
        if (!try_count_copies(daemons, std::max(pool.record->erasure_k(), 1U))) last_copy_.add_pg(*pool.record, pg);
      }
    }
  }

  bool lacks_reports() const { return unreported_.pg_count > 0; }

  void write_answer(EpochNumber epoch, pb::ControllerAnswer& answer) {
    for (const Risk& risk : {below_min_size_, last_copy_, inactive_, unreported_}) {
      if (risk.pg_count == 0) continue;
      const std::string others = risk.pg_count == 1 ? "" : fmt::format(" and {} more", risk.pg_count - 1);
      answer.add_risks(fmt::format("{}{}: {}", risk.example, others, risk.description));
    }
    for (const std::string& scope : maintenance_scopes_) answer.add_risks(scope + " is in maintenance");
    evidence_.add_claim(ClaimKind::kEpoch, epoch);
    if (query_.needs_evidence() && answer.risks().empty()) answer.set_evidence(evidence_.encode());
  }

 private:
  // What a daemon's copies are worth after the request.
  struct Holder {
    bool is_available = false;
    bool is_active = false;
    std::string maintenance_scope{};
  };

  bool is_erasure() const { return !query_.destroyed_ids().empty(); }
  bool is_withdrawn(std::optional<DaemonId> id) const { return id && withdrawn_ids_.contains(*id); }
  bool is_erased(std::optional<DaemonId> id) const {
    return is_withdrawn(id) && std::ranges::count(query_.destroyed_ids(), *id) > 0;
  }
  Risk& get_inactivity_risk(const PgSurveyor::PgSummary& pg) {
    return pg.state == State::kUnreported ? unreported_ : inactive_;
  }

  bool has_withdrawn_daemon(const auto& ids) const {
    return std::ranges::any_of(ids, [this](auto id) { return is_withdrawn(id); });
  }
  bool is_affected(const map::Placement& placement) const {
    return has_withdrawn_daemon(placement.get_acting()) || has_withdrawn_daemon(placement.daemons);
  }

  // By pool and PG: whether a report names a withdrawn daemon as complete. That of a former primary counts too, because
  // it may be newer than the current primary's, and another command may have counted on that copy.
  std::map<PoolId, std::vector<bool>> find_held_pgs() const {
    std::map<PoolId, std::vector<bool>> held_pgs;
    for (const auto& [id, pool] : surveyor_.get_pools()) held_pgs[id].resize(pool.pgs.size());
    for (const auto& [sender_id, daemon_report] : surveyor_.get_table().get_reports()) {
      for (const auto& [pg, report] : daemon_report->pgs) {
        if (!filter_.may_contain_any(report.complete_ids) || !has_withdrawn_daemon(report.complete_ids)) continue;
        const auto pool = held_pgs.find(pg.first);
        if (pool != held_pgs.end() && pg.second < pool->second.size()) pool->second[pg.second] = true;
      }
    }
    return held_pgs;
  }

  const Holder& get_holder(DaemonId id) {
    const auto [entry, is_new] = holders_.try_emplace(id);
    if (!is_new) return entry->second;
    const auto* daemon = map::find_decoded<fb::Daemon>(result_, map::make_daemon_key(id));
    if (daemon == nullptr || !daemon->up() || is_withdrawn(id)) return entry->second;
    std::string scope = map::find_maintenance_scope(result_, *daemon, !query_.maintained_ids().empty());
    return entry->second = {scope.empty(), is_active(*daemon), std::move(scope)};
  }

  // Returns whether `required_count` of `daemons` remain, and adds that many to the evidence.
  bool try_count_copies(const map::DaemonList& daemons, uint32_t required_count) {
    for (const auto& id : daemons) {
      if (!id || !get_holder(*id).is_available) continue;
      evidence_.add_claim(get_holder(*id).is_active ? ClaimKind::kActiveCopy : ClaimKind::kCopy, *id);
      if (--required_count == 0) return true;
    }
    for (const auto& id : daemons) {
      if (id && !get_holder(*id).maintenance_scope.empty())
        maintenance_scopes_.insert(get_holder(*id).maintenance_scope);
    }
    return false;
  }

  void check_pg(const fb::Pool& pool, const fb::Pool& result_pool, const PgSurveyor::PgSummary& summary,
                const map::Placement& placement) {
    if (summary.state < State::kDegraded) return get_inactivity_risk(summary).add_pg(pool, placement.pg);
    const PgReport* report = surveyor_.find_report(pool.id(), placement);
    evidence_.add_claim(ClaimKind::kMinSize, abi::pack_pair(pool.id(), result_pool.min_size()));
    // The request may also split the PG.
    for (uint32_t pg = placement.pg; pg < result_pool.pg_count(); pg += std::bit_floor(pool.pg_count())) {
      if (map::compute_ancestor_pg(pg, pool.pg_count()) != placement.pg) continue;
      if (!try_count_copies(list_complete_daemons(result_pool, pg, placement, *report), result_pool.min_size())) {
        below_min_size_.add_pg(pool, pg);
      }
    }
  }

  // Returns the complete daemons that serve `pg` after the request. An erasure shard counts only at its own index.
  map::DaemonList list_complete_daemons(const fb::Pool& result_pool, uint32_t pg, const map::Placement& previous,
                                        const PgReport& report) {
    const Result<map::Placement> placement = locator_.locate_pg(result_pool, pg);
    map::DaemonList daemons = placement ? placement->get_acting() : map::DaemonList();
    const map::DaemonList& previous_acting = previous.get_acting();
    for (size_t index = 0; index < daemons.size(); ++index) {
      const bool has_moved = index >= previous_acting.size() || previous_acting[index] != daemons[index];
      if (!surveyor_.is_complete(report, daemons[index]) || (result_pool.erasure_k() > 0 && has_moved))
        daemons[index].reset();
    }
    return daemons;
  }

  const PgSurveyor& surveyor_;
  const pb::ControllerQuery& query_;
  const RecordSet result_records_;
  const GuardedRecords result_{result_records_};
  PgLocator locator_{result_};
  std::set<DaemonId> withdrawn_ids_;
  DaemonFilter filter_;
  absl::flat_hash_map<DaemonId, Holder> holders_;
  abi::Claims evidence_;
  std::set<std::string> maintenance_scopes_;
  Risk unreported_{"no current status report"};
  Risk inactive_{"not active"};
  Risk below_min_size_{"fewer than min_size complete copies on the other daemons"};
  Risk last_copy_{"too few of its other daemons are up to read it, and no status report shows that it has moved"};
};

}  // namespace

std::optional<pb::ControllerAnswer> check_withdrawal(PgSurveyor& surveyor, EpochNumber epoch,
                                                     const pb::ControllerQuery& query, bool are_reports_pending) {
  pb::ControllerAnswer answer;
  answer.set_query_id(query.query_id());
  if (query.reserves_daemons()) {
    answer.add_risks("a member of release 0.2 cannot guard this command; run `clustermapctl upgrade finalize` first");
    return answer;
  }
  const bool expects_reports = surveyor.has_reports() || surveyor.has_recorded_reports();
  const bool uses_reports = expects_reports || !query.needs_evidence() || !query.maintained_ids().empty();
  if (!uses_reports && query.destroyed_ids().empty()) return answer;
  if (!surveyor.try_update_pgs()) {
    answer.add_risks(fmt::format("the pools have more than {} PGs", kMaxSurveyedPgCount));
    return answer;
  }
  WithdrawalCheck check(surveyor, query);
  uses_reports ? check.check_reports(are_reports_pending) : check.check_last_copies();
  check.write_answer(epoch, answer);
  if (!query.needs_evidence()) return answer;
  // A command that passed without reports is valid until the map records one, and must not follow this one.
  if (answer.risks().empty() && surveyor.has_reports() && !surveyor.has_recorded_reports()) return std::nullopt;
  if (check.lacks_reports() && expects_reports && are_reports_pending) return std::nullopt;
  return answer;
}

}  // namespace clustermap::controller
