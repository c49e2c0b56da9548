#include "controller/copy_guard.h"

#include <fmt/format.h>

#include <bit>
#include <set>

#include "base/evidence.h"
#include "controller/past_placements.h"
#include "controller/pg_locator.h"
#include "map/copies.h"
#include "map/tombstones.h"
#include "protocol/epoch_codec.h"

namespace clustermap::controller {
namespace {

using abi::ClaimKind;
using State = PgAnalyzer::State;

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
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto* record = map::decode_record<fb::Daemon>(value);
    if (record == nullptr || record->up()) return true;
    const auto* tombstone = map::find_decoded<fb::Tombstone>(records, map::make_tombstone_key(record->id()));
    const bool has_retired_data = tombstone != nullptr && !map::are_all_disks_lost(*tombstone);
    if (!has_retired_data && !map::may_hold_placed_data(*record)) return true;
    if (!has_retired_data && record->is_in() && record->drained_weight() == 0) return true;
    fb::DaemonT daemon = map::unpack_record(*record);
    daemon.is_in = true;
    daemon.weight = std::max(daemon.weight, daemon.drained_weight);
    if (has_retired_data && daemon.weight == 0) {
      const fb::Daemon& retired = *(*tombstone->disks()->rbegin())->daemon();
      daemon.weight = std::max(retired.weight(), retired.drained_weight());
    }
    restored.put_record(key, map::encode_record(daemon));
    return true;
  });
  return restored;
}

// Removes from `daemons` those that are not in `acting`. An erasure shard counts only at its own index.
void intersect_acting_sets(const fb::Pool& pool, map::DaemonList& daemons, const map::DaemonList& acting) {
  for (size_t index = 0; index < daemons.size(); ++index) {
    const bool is_acting = pool.erasure_k() > 0 ? index < acting.size() && acting[index] == daemons[index]
                                                : std::ranges::count(acting, daemons[index]) > 0;
    if (!is_acting) daemons[index].reset();
  }
}

size_t count_daemons(const map::DaemonList& daemons) {
  return daemons.size() - std::ranges::count(daemons, std::optional<DaemonId>());
}

class CopyGuard {
 public:
  CopyGuard(const PgAnalyzer& analyzer, const pb::ControllerQuery& query, const CopyGuardContext& context)
      : analyzer_(analyzer),
        query_(query),
        context_(context),
        result_records_(make_result_records(analyzer.get_records(), query.writes())) {
    selected_ids_.insert(query.destroyed_ids().begin(), query.destroyed_ids().end());
    selected_ids_.insert(query.maintained_ids().begin(), query.maintained_ids().end());
    // Stopping a daemon that is down changes nothing.
    for (const DaemonId id : query.stopped_ids()) {
      if (const fb::Daemon* daemon = analyzer.find_daemon(id); daemon != nullptr && daemon->up())
        selected_ids_.insert(id);
    }
    for (const DaemonId id : selected_ids_) filter_.add_daemon(id);
  }

  void check_reports() {
    uses_reports_ = true;
    const bool needs_all_reports = may_have_unknown_pgs();
    const std::map<PoolId, std::vector<bool>> held_pgs = find_held_pgs();
    PgLists affected_pgs;
    PgLists other_pgs;
    for (const auto& [pool, result_pool, placements] : list_pools()) {
      const std::vector<bool>& is_held = held_pgs.at(pool.record->id());
      for (uint32_t pg = 0; pg < pool.pgs.size(); ++pg) {
        const PgAnalyzer::PgSummary& summary = pool.pgs[pg];
        if (pool.is_unplaced(summary) && !is_held[pg]) continue;
        const bool is_used = is_held[pg] || uses_selected_daemon(placements, pg);
        if (!is_used && !is_erasure() && !(needs_all_reports && summary.state == State::kUnreported)) continue;
        if (const auto epoch = find_active_epoch(pool, placements.get_placement(pg)))
          (is_used ? affected_pgs : other_pgs)[pool.record->id()].push_back({pg, *epoch});
      }
    }
    check_reported_pgs(affected_pgs, /*are_affected=*/true);
    // This may examine every PG in every version.
    if (list_risks().empty()) check_reported_pgs(other_pgs, /*are_affected=*/false);
  }

  // A PG that is active in a map with the tombstone has peered without the disk, and never needs it again. The verdict
  // therefore adds nothing to the evidence.
  void check_release() {
    uses_reports_ = true;
    for (const auto& [pool, result_pool, placements] : list_pools()) {
      for (uint32_t pg = 0; pg < pool.pgs.size(); ++pg) {
        if (pool.is_unplaced(pool.pgs[pg])) continue;
        const map::Placement placement = placements.get_placement(pg);
        const PgReport* report = analyzer_.find_report(pool.record->id(), placement);
        if (report == nullptr || report->epoch < query_.release_epoch()) {
          (report == nullptr ? unreported_ : outdated_).add_pg(*pool.record, pg);
        } else if (pool.pgs[pg].state == State::kInactive) {
          inactive_.add_pg(*pool.record, pg);
        } else {
          map::DaemonList daemons = placement.get_acting();
          remove_incomplete_daemons(*report, daemons);
          if (!try_count_copies(daemons, pool.min_size, /*adds_evidence=*/false))
            below_min_size_.add_pg(*pool.record, pg);
        }
      }
    }
  }

  void check_acting_sets() {
    for (const auto& [pool, result_pool, placements] : list_pools()) {
      for (uint32_t pg = 0; pg < pool.pgs.size(); ++pg) {
        if (!uses_selected_daemon(placements, pg)) continue;
        const map::Placement placement = placements.get_placement(pg);
        // A stop takes nothing from a PG that cannot serve.
        if (!is_erasure() && count_daemons(placement.get_acting()) < pool.min_size) continue;
        check_pg(*pool.record, result_pool, pg, [&](map::DaemonList& daemons) {
          intersect_acting_sets(result_pool, daemons, placement.get_acting());
        });
      }
    }
  }

  void check_last_copies() {
    PlacementTable table = analyzer_.get_placements();
    table.update_placements(restore_down_daemons(analyzer_.get_records()));
    for (const auto& [pool, result_pool, placements] : list_pools()) {
      const PoolPlacements& restored = table.get_pool(pool.record->id());
      const bool may_hold_any_pg = has_left_erased_daemon(*pool.record);
      for (uint32_t pg = 0; pg < pool.record->pg_count(); ++pg) {
        if (!may_hold_any_pg && !restored.may_use_daemon(pg, filter_)) continue;
        const map::DaemonList daemons = restored.get_placement(pg).daemons;
        if (!may_hold_any_pg && std::ranges::none_of(daemons, [this](auto id) { return is_erased(id); })) continue;
        if (!try_count_copies(daemons, std::max(pool.record->erasure_k(), 1U))) last_copy_.add_pg(*pool.record, pg);
      }
    }
  }

  // No PG that has enough daemons to serve may lack them afterwards.
  void check_serving_pgs() {
    for (const auto& [pool, result_pool, placements] : list_pools()) {
      if (std::ranges::count(query_.min_size_pool_ids(), result_pool.id()) == 0) continue;
      const bool is_raised = result_pool.min_size() > pool.min_size;
      for (uint32_t pg = 0; pg < result_pool.pg_count(); ++pg) {
        const map::Placement placement =
            placements.get_placement(map::compute_ancestor_pg(pg, pool.record->pg_count()));
        if (count_daemons(placement.get_acting()) < pool.min_size) continue;
        const map::DaemonList acting = list_result_acting(result_pool, pg);
        if ((is_raised || acting != placement.get_acting()) && !try_count_copies(acting, result_pool.min_size()))
          (is_raised ? raised_min_size_ : unavailable_targets_).add_pg(*pool.record, pg);
      }
    }
  }

  bool lacks_reports() const { return unreported_.pg_count + outdated_.pg_count > 0; }
  bool lacks_notices() const { return !suspect_ids_.empty(); }
  bool needs_awaited_daemon() const {
    return std::ranges::any_of(suspect_ids_, [this](DaemonId id) { return context_.awaited_ids.contains(id); });
  }

  void write_answer(pb::ControllerAnswer& answer) {
    for (std::string& risk : list_risks()) answer.add_risks(std::move(risk));
    evidence_.add_claim(ClaimKind::kEpoch, context_.epoch);
    if (query_.needs_evidence() && answer.risks().empty()) answer.set_evidence(evidence_.encode());
  }

 private:
  using PgLists = std::map<PoolId, std::vector<PgSinceEpoch>>;
  struct PoolView {
    const PgAnalyzer::Pool& pool;
    const fb::Pool& result_pool;  // After the request.
    const PoolPlacements& placements;
  };
  // What a daemon's copies are worth after the request.
  struct Holder {
    bool is_available = false;
    bool is_active = false;
    std::string maintenance_scope{};
    bool is_suspect = false;
  };
  // Of a PG whose mapping has changed since its report.
  struct PgChanges {
    map::DaemonList continuous_acting;  // The daemons that have served it all that time.
    bool has_used_selected_daemon = false;
  };

  std::vector<std::string> list_risks() const {
    std::vector<std::string> risks;
    for (const Risk& risk :
         {below_min_size_, raised_min_size_, unavailable_targets_, last_copy_, inactive_, unreported_, outdated_}) {
      if (risk.pg_count == 0) continue;
      const std::string others = risk.pg_count == 1 ? "" : fmt::format(" and {} more", risk.pg_count - 1);
      risks.push_back(fmt::format("{}{}: {}", risk.example, others, risk.description));
    }
    for (const std::string& scope : maintenance_scopes_) risks.push_back(scope + " is in maintenance");
    if (!risks.empty() && !replaced_ids_.empty())
      risks.push_back(
          fmt::format("the new disk of daemon {} may be empty until daemon.release_disk", *replaced_ids_.begin()));
    if (!suspect_ids_.empty()) {
      const size_t other_count = suspect_ids_.size() - 1;
      risks.push_back(fmt::format("daemon {}{}: up, but reported as failed or silent", *suspect_ids_.begin(),
                                  other_count == 0 ? "" : fmt::format(" and {} more", other_count)));
    }
    return risks;
  }

  // Omits the pools that the request deletes.
  std::vector<PoolView> list_pools() const {
    std::vector<PoolView> pools;
    for (const auto& [id, pool] : analyzer_.get_pools()) {
      const auto* result_pool = map::find_decoded<fb::Pool>(result_records_, map::make_pool_key(id));
      if (result_pool != nullptr) pools.push_back({pool, *result_pool, analyzer_.get_placements().get_pool(id)});
    }
    return pools;
  }

  bool is_erasure() const { return !query_.destroyed_ids().empty(); }
  bool is_selected(std::optional<DaemonId> id) const { return id && selected_ids_.contains(*id); }
  bool is_erased(std::optional<DaemonId> id) const {
    return is_selected(id) && std::ranges::count(query_.destroyed_ids(), *id) > 0;
  }

  // Only its report shows whether a PG still needs a daemon that it has left.
  bool may_have_unknown_pgs() const {
    return std::ranges::any_of(selected_ids_, [this](DaemonId id) {
      const fb::Daemon* daemon = analyzer_.find_daemon(id);
      return context_.are_reports_pending || (daemon != nullptr && !is_active(*daemon));
    });
  }

  // Returns the epoch of the report that shows the PG as active. Without one, adds the PG to a risk.
  std::optional<EpochNumber> find_active_epoch(const PgAnalyzer::Pool& pool, const map::Placement& placement) {
    const PgReport* report = analyzer_.find_report(pool.record->id(), placement);
    const bool is_inactive = pool.pgs[placement.pg].state == State::kInactive;
    const EpochNumber first_epoch = context_.versions.empty() ? context_.epoch : context_.versions.front().first_epoch;
    if (report != nullptr && !is_inactive && report->epoch >= first_epoch) return report->epoch;
    (is_inactive ? inactive_ : unreported_).add_pg(*pool.record, placement.pg);
    return std::nullopt;
  }

  bool has_selected_daemon(const auto& ids) const {
    return std::ranges::any_of(ids, [this](auto id) { return is_selected(id); });
  }
  bool is_affected(const map::Placement& placement) const {
    return has_selected_daemon(placement.get_acting()) || has_selected_daemon(placement.daemons);
  }
  bool uses_selected_daemon(const PoolPlacements& placements, uint32_t pg) const {
    return placements.may_use_daemon(pg, filter_) && is_affected(placements.get_placement(pg));
  }

  // Whether only a change of its class, or of the daemon's, keeps the pool off an erased daemon.
  bool has_left_erased_daemon(const fb::Pool& pool) const {
    return std::ranges::any_of(query_.destroyed_ids(), [&](DaemonId id) {
      const fb::Daemon* daemon = analyzer_.find_daemon(id);
      if (daemon == nullptr || pool.device_class() == nullptr ||
          map::to_view(pool.device_class()) == map::to_view(daemon->device_class()))
        return false;
      return map::may_use_classes(pool, map::list_data_classes(*daemon));
    });
  }

  // By pool and PG: whether a report names a selected daemon as complete. That of a former primary counts too, because
  // it may be newer than the current primary's, and another command may have counted on that copy.
  std::map<PoolId, std::vector<bool>> find_held_pgs() const {
    std::map<PoolId, std::vector<bool>> held_pgs;
    for (const auto& [id, pool] : analyzer_.get_pools()) held_pgs[id].resize(pool.pgs.size());
    for (const auto& [sender_id, daemon_report] : analyzer_.get_table().get_reports()) {
      for (const auto& [pg, report] : daemon_report->pgs) {
        if (!filter_.may_contain_any(report.complete_ids) || !has_selected_daemon(report.complete_ids)) continue;
        const auto pool = held_pgs.find(pg.first);
        if (pool != held_pgs.end() && pg.second < pool->second.size()) pool->second[pg.second] = true;
      }
    }
    return held_pgs;
  }

  const Holder& get_holder(DaemonId id) {
    const auto [entry, is_new] = holders_.try_emplace(id);
    if (!is_new) return entry->second;
    const auto* daemon = map::find_decoded<fb::Daemon>(result_records_, map::make_daemon_key(id));
    if (daemon == nullptr || !daemon->up() || is_selected(id)) return entry->second;
    // Only a report, or the release of its predecessor, shows that a new disk is no longer empty.
    if (!analyzer_.expects_reports() && result_records_.find_record(map::make_tombstone_key(id))) {
      replaced_ids_.insert(id);
      return entry->second;
    }
    std::string scope = map::find_maintenance_scope(result_records_, *daemon, !query_.maintained_ids().empty());
    const bool is_suspect =
        analyzer_.is_mark_down_due(id) || ((uses_reports_ || is_erasure()) && context_.unconfirmed_ids.contains(id));
    return entry->second = {scope.empty() && !is_suspect, is_active(*daemon), std::move(scope), is_suspect};
  }

  // Returns whether `required_count` of `daemons` remain, and adds that many to the evidence.
  bool try_count_copies(const map::DaemonList& daemons, uint32_t required_count, bool adds_evidence = true) {
    for (const auto& id : daemons) {
      if (!id || !get_holder(*id).is_available) continue;
      if (adds_evidence)
        evidence_.add_claim(get_holder(*id).is_active ? ClaimKind::kActiveCopy : ClaimKind::kCopy, *id);
      if (--required_count == 0) return true;
    }
    for (const auto& id : daemons) {
      if (id && !get_holder(*id).maintenance_scope.empty())
        maintenance_scopes_.insert(get_holder(*id).maintenance_scope);
      if (id && get_holder(*id).is_suspect) suspect_ids_.insert(*id);
    }
    return false;
  }

  // A daemon that has left a PG since its report may have lost its copy, and one that has joined may have the only one.
  std::map<std::pair<PoolId, uint32_t>, PgChanges> find_pg_changes(const PgLists& pgs) const {
    std::map<std::pair<PoolId, uint32_t>, PgChanges> changes;
    visit_past_placements(context_.versions, pgs, [&](PoolId pool_id, const map::Placement& past) {
      const map::Placement current = analyzer_.get_placements().get_pool(pool_id).get_placement(past.pg);
      if (past.get_acting() == current.get_acting() && past.daemons == current.daemons) return;
      PgChanges& entry = changes.try_emplace({pool_id, past.pg}, PgChanges{current.get_acting()}).first->second;
      intersect_acting_sets(*analyzer_.get_pools().at(pool_id).record, entry.continuous_acting, past.get_acting());
      entry.has_used_selected_daemon |= is_affected(past);
    });
    return changes;
  }

  // Unless `are_affected`, checks only the PGs that have been on a selected daemon since their report.
  void check_reported_pgs(const PgLists& pgs, bool are_affected) {
    const auto changes = find_pg_changes(pgs);
    for (const auto& [pool, result_pool, placements] : list_pools()) {
      const auto entries = pgs.find(result_pool.id());
      if (entries == pgs.end()) continue;
      for (const PgSinceEpoch& entry : entries->second) {
        const auto change = changes.find({result_pool.id(), entry.pg});
        const bool has_changed = change != changes.end();
        if (!are_affected && !(has_changed && change->second.has_used_selected_daemon)) continue;
        check_reported_pg(*pool.record, result_pool, placements.get_placement(entry.pg),
                          has_changed ? &change->second : nullptr);
      }
    }
  }

  void check_reported_pg(const fb::Pool& pool, const fb::Pool& result_pool, const map::Placement& placement,
                         const PgChanges* changes) {
    const PgReport& report = *analyzer_.find_report(pool.id(), placement);
    check_pg(pool, result_pool, placement.pg, [&](map::DaemonList& daemons) {
      if (changes != nullptr || pool.erasure_k() > 0)
        intersect_acting_sets(pool, daemons, changes != nullptr ? changes->continuous_acting : placement.get_acting());
      remove_incomplete_daemons(report, daemons);
    });
  }

  void remove_incomplete_daemons(const PgReport& report, map::DaemonList& daemons) const {
    for (auto& id : daemons) {
      if (!analyzer_.is_complete(report, id)) id.reset();
    }
  }

  // `filter_daemons` gets the daemons that serve the PG after the request.
  void check_pg(const fb::Pool& pool, const fb::Pool& result_pool, uint32_t parent_pg,
                const std::function<void(map::DaemonList&)>& filter_daemons) {
    evidence_.add_claim(ClaimKind::kMinSize, abi::pack_pair(pool.id(), result_pool.min_size()));
    // The request may also split the PG.
    for (uint32_t pg = parent_pg; pg < result_pool.pg_count(); pg += std::bit_floor(pool.pg_count())) {
      if (map::compute_ancestor_pg(pg, pool.pg_count()) != parent_pg) continue;
      map::DaemonList daemons = list_result_acting(result_pool, pg);
      filter_daemons(daemons);
      if (!try_count_copies(daemons, result_pool.min_size())) below_min_size_.add_pg(pool, pg);
    }
  }

  map::DaemonList list_result_acting(const fb::Pool& result_pool, uint32_t pg) {
    const Result<map::Placement> placement = locator_.locate_pg(result_pool, pg);
    return placement ? placement->get_acting() : map::DaemonList();
  }

  const PgAnalyzer& analyzer_;
  const pb::ControllerQuery& query_;
  const CopyGuardContext& context_;
  const RecordSet result_records_;
  PgLocator locator_{result_records_};
  std::set<DaemonId> selected_ids_;
  DaemonFilter filter_;
  absl::flat_hash_map<DaemonId, Holder> holders_;
  abi::Claims evidence_;
  bool uses_reports_ = false;
  // Of the daemons that a PG with too few copies could not count.
  std::set<std::string> maintenance_scopes_;
  std::set<DaemonId> suspect_ids_;
  std::set<DaemonId> replaced_ids_;
  Risk outdated_{"no status report from a map with the tombstone"};
  Risk unreported_{"no current status report"};
  Risk inactive_{"not active"};
  Risk below_min_size_{"fewer than min_size complete copies on the other daemons"};
  Risk raised_min_size_{"fewer daemons are up than the new min_size, which would stop its I/O"};
  Risk unavailable_targets_{"fewer than min_size of its new daemons are up and outside a maintenance"};
  Risk last_copy_{"too few of its other daemons are up to read it, and no status report shows that it has moved"};
};

}  // namespace

std::optional<pb::ControllerAnswer> check_copies(PgAnalyzer& analyzer, const pb::ControllerQuery& query,
                                                 const CopyGuardContext& context) {
  pb::ControllerAnswer answer;
  answer.set_query_id(query.query_id());
  const bool expects_reports = analyzer.expects_reports();
  const bool uses_reports = expects_reports || !query.needs_evidence() || !query.maintained_ids().empty();
  if (!analyzer.try_update_pgs()) {
    answer.add_risks(fmt::format("the pools have more than {} PGs", kMaxAnalyzedPgCount));
    return answer;
  }
  CopyGuard check(analyzer, query, context);
  if (query.stopped_ids_size() + query.destroyed_ids_size() + query.maintained_ids_size() > 0) {
    uses_reports ? check.check_reports() : check.check_acting_sets();
    if (!uses_reports && !query.destroyed_ids().empty()) check.check_last_copies();
  }
  if (query.release_epoch() != 0) check.check_release();
  check.check_serving_pgs();
  check.write_answer(answer);
  if (!query.needs_evidence()) return answer;
  // A command that passed without reports is valid until the map records one, and must not follow this one.
  if (answer.risks().empty() && analyzer.has_reports() && !analyzer.has_recorded_reports()) return std::nullopt;
  if (check.needs_awaited_daemon()) return std::nullopt;
  const bool are_reports_due = !context.has_skipped_epochs && query.release_epoch() <= context.reported_epoch;
  if (!are_reports_due && check.lacks_reports() && expects_reports) return std::nullopt;
  if (context.are_reports_pending && ((check.lacks_reports() && expects_reports) || check.lacks_notices()))
    return std::nullopt;
  return answer;
}

}  // namespace clustermap::controller
