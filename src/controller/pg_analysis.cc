#include "controller/pg_analysis.h"

#include <algorithm>
#include <set>

#include "controller/stored_usage.h"
#include "controller/weight_check.h"
#include "map/acting_requests.h"
#include "map/copies.h"
#include "net/event_loop.h"

namespace clustermap::controller {
namespace {

using PgStatus = pb::DaemonNotice::PgStatus;
using State = PgAnalyzer::State;

PoolAnalysis sum_pgs(const PgAnalyzer::Pool& pool, EpochNumber& oldest_needed_epoch) {
  PoolAnalysis analysis{.clean_epoch = UINT64_MAX};
  std::array<uint32_t, static_cast<size_t>(State::kClean) + 1> counts{};
  uint64_t byte_count = 0;
  uint32_t below_min_size_count = 0;
  for (const PgAnalyzer::PgSummary& pg : pool.pgs) {
    ++counts[static_cast<size_t>(pg.state)];
    below_min_size_count += pg.is_below_min_size ? 1 : 0;
    byte_count += std::min(pg.byte_count, UINT64_MAX - byte_count);
    EpochNumber& epoch = pg.state == State::kClean ? analysis.clean_epoch : oldest_needed_epoch;
    if (pg.state != State::kUnreported) epoch = std::min(epoch, pg.epoch);
  }
  analysis.usage.set_byte_count(byte_count);
  analysis.usage.set_below_min_size_count(below_min_size_count);
  analysis.usage.set_inactive_count(counts[static_cast<size_t>(State::kInactive)]);
  analysis.usage.set_degraded_count(counts[static_cast<size_t>(State::kDegraded)]);
  analysis.usage.set_clean_count(counts[static_cast<size_t>(State::kClean)]);
  if (analysis.usage.clean_count() < pool.pgs.size()) analysis.clean_epoch = 0;
  return analysis;
}

void add_retired_classes(const RecordSet& records, std::set<std::string_view>& used_classes) {
  records.scan_records(map::kTombstonePrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* tombstone = map::decode_record<fb::Tombstone>(value);
    if (tombstone == nullptr) return true;
    for (const fb::RetiredDisk* disk : *tombstone->disks()) {
      if (!map::may_hold_placed_data(*disk->daemon())) continue;
      for (const std::string_view name : map::list_data_classes(*disk->daemon())) used_classes.insert(name);
    }
    return true;
  });
}

}  // namespace

bool PgAnalysis::are_all_pgs_active() const {
  return expects_reports && std::ranges::all_of(pools, [](const auto& entry) {
           return entry.second.usage.inactive_count() + entry.second.usage.unreported_count() == 0;
         });
}

pb::ControllerAnswer make_usage_answer(const PgAnalysis& analysis, bool lists_pg_bytes) {
  pb::ControllerAnswer answer;
  answer.set_expects_reports(analysis.expects_reports);
  for (const auto& [id, pool] : analysis.pools) {
    pb::PoolUsage& usage = *answer.add_pools() = pool.usage;
    if (!lists_pg_bytes || analysis.usage_model == nullptr || !analysis.usage_model->pools.contains(id)) continue;
    const std::vector<float>& copy_bytes = analysis.usage_model->pools.at(id).copy_bytes;
    usage.mutable_pg_copy_bytes()->Assign(copy_bytes.begin(), copy_bytes.end());
  }
  answer.mutable_daemons()->Assign(analysis.daemons.begin(), analysis.daemons.end());
  return answer;
}

void PgAnalyzer::set_inputs(RecordSet records, StatusTable table, EpochNumber epoch, std::set<DaemonId> failed_ids) {
  epoch_ = epoch;
  failed_ids_ = std::move(failed_ids);
  records_ = std::move(records);
  table_ = std::move(table);
  is_up_to_date_ = has_recorded_reports_ = has_failed_daemon_ = has_peering_daemon_ = false;
  std::set<std::string_view> used_classes;
  daemons_.clear();
  records_.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr) return true;
    daemons_.insert({daemon->id(), {daemon, daemon->up_from_epoch()}});
    has_recorded_reports_ |= daemon->fullness() != fb::Fullness::Unreported;
    has_peering_daemon_ |= daemon->serves_by_peering();
    has_failed_daemon_ |= has_failed(daemon->id());
    if (!map::may_hold_placed_data(*daemon)) return true;
    for (const std::string_view name : map::list_data_classes(*daemon)) used_classes.insert(name);
    return true;
  });
  add_retired_classes(records_, used_classes);
  for (const auto& [id, report] : table_.get_reports()) {
    const auto daemon = daemons_.find(id);
    if (daemon != daemons_.end() && daemon->second.up_from_epoch == report->up_from_epoch)
      daemon->second.report = report.get();
  }
  std::map<PoolId, Pool> previous_pools = std::exchange(pools_, {});
  records_.scan_records(map::kPoolPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto* record = map::decode_record<fb::Pool>(value);
    if (record != nullptr && key == map::make_pool_key(record->id())) {
      Pool& pool = pools_[record->id()] = std::move(previous_pools[record->id()]);
      pool.record = record;
      pool.is_unused = !map::may_use_classes(*record, used_classes);
    }
    return true;
  });
}

const PgAnalyzer::Daemon* PgAnalyzer::find_entry(std::optional<DaemonId> id) const {
  const auto entry = id ? daemons_.find(*id) : daemons_.end();
  return entry == daemons_.end() ? nullptr : &entry->second;
}

const fb::Daemon* PgAnalyzer::find_daemon(std::optional<DaemonId> id) const {
  const Daemon* daemon = find_entry(id);
  return daemon == nullptr ? nullptr : daemon->record;
}

bool PgAnalyzer::has_failed(std::optional<DaemonId> id) const {
  const fb::Daemon* daemon = find_daemon(id);
  return daemon != nullptr && map::has_failed(*daemon);
}

const DaemonReport* PgAnalyzer::find_daemon_report(std::optional<DaemonId> id) const {
  const Daemon* daemon = find_entry(id);
  return daemon == nullptr ? nullptr : daemon->report;
}

const PgReport* PgAnalyzer::find_report(PoolId pool_id, const map::Placement& placement) const {
  const DaemonReport* report = find_daemon_report(placement.primary);
  if (report == nullptr) return nullptr;
  const auto entry = report->pgs.find({pool_id, placement.pg});
  return entry == report->pgs.end() ? nullptr : &entry->second;
}

bool PgAnalyzer::is_complete(const PgReport& report, std::optional<DaemonId> id) const {
  const Daemon* daemon = find_entry(id);
  return daemon != nullptr && daemon->up_from_epoch <= report.epoch && std::ranges::count(report.complete_ids, *id) > 0;
}

PgAnalyzer::PgSummary PgAnalyzer::summarize_pg(const fb::Pool& pool, const map::Placement& placement,
                                               const PgSummary& previous) const {
  PgSummary pg{.mapping_hash = map::hash_mapping(placement), .primary_id = map::encode_daemon_id(placement.primary)};
  const bool has_moved = previous.mapping_hash != 0 && previous.mapping_hash != pg.mapping_hash;
  pg.min_interval_epoch = has_moved ? EpochNumber(examined_epoch_ + 1) : previous.min_interval_epoch;
  const map::DaemonList& acting = placement.get_acting();
  const auto lacks_min_size = [&](const map::DaemonList& ids) {
    return ids.size() - std::ranges::count(ids, std::optional<DaemonId>()) < pool.min_size();
  };
  // A failed daemon leaves the placement when it is marked out, perhaps without a successor.
  pg.is_below_min_size =
      lacks_min_size(acting) && (std::ranges::any_of(placement.daemons, [this](auto id) { return has_failed(id); }) ||
                                 (lacks_min_size(placement.daemons) && !pools_.at(pool.id()).is_unused));
  const PgReport* report = find_report(pool.id(), placement);
  if (report == nullptr) return pg;
  pg.byte_count = report->byte_count;
  const bool is_reported_clean = report->state == PgStatus::CLEAN;
  pg.epoch = std::max<EpochNumber>(is_reported_clean ? report->epoch : report->last_clean_epoch, 1);
  pg.state = is_reported_clean || report->state == PgStatus::DEGRADED ? State::kDegraded : State::kInactive;
  // The map may have changed since the report.
  if (is_reported_clean && report->epoch >= pg.min_interval_epoch && acting == placement.daemons &&
      std::ranges::all_of(acting, [&](auto id) { return is_complete(*report, id) && !is_mark_down_due(id); })) {
    pg.state = State::kClean;
  }
  return pg;
}

// A table shares the entries that have not changed with its copies.
DaemonFilter PgAnalyzer::find_changed_reports() const {
  std::vector<std::pair<DaemonId, std::shared_ptr<const DaemonReport>>> changed_reports;
  std::ranges::set_symmetric_difference(examined_table_.get_reports(), table_.get_reports(),
                                        std::back_inserter(changed_reports));
  DaemonFilter filter;
  for (const auto& [id, report] : changed_reports) filter.add_daemon(id);
  return filter;
}

bool PgAnalyzer::try_update_pgs() {
  uint64_t pg_count = 0;
  for (const auto& [id, pool] : pools_) pg_count += pool.record->pg_count();
  if (pg_count > kMaxAnalyzedPgCount) return false;
  if (std::exchange(is_up_to_date_, true)) return true;
  placements_.update_placements(records_);
  const int64_t now_ms = net::get_unix_time_ms();
  const DaemonFilter changed_reports = find_changed_reports();
  std::vector<DaemonId> changed_ids;
  std::ranges::set_symmetric_difference(examined_failed_ids_, failed_ids_, std::back_inserter(changed_ids));
  DaemonFilter changed_failures;
  for (const DaemonId id : changed_ids) changed_failures.add_daemon(id);
  for (auto& [id, pool] : pools_) {
    const PoolPlacements& placements = placements_.get_pool(id);
    bool has_pool_changed = std::exchange(pool.min_size, pool.record->min_size()) != pool.record->min_size();
    has_pool_changed |= std::exchange(pool.was_unused, pool.is_unused) != pool.is_unused;
    pool.pgs.resize(pool.record->pg_count());
    for (uint32_t pg = 0; pg < pool.pgs.size(); ++pg) {
      if (has_pool_changed || placements.is_updated[pg] || changed_reports.may_contain(pool.pgs[pg].primary_id) ||
          (!changed_failures.is_empty() && placements.may_use_daemon(pg, changed_failures))) {
        const PgSummary previous = pool.pgs[pg];
        PgSummary& summary = pool.pgs[pg] = summarize_pg(*pool.record, placements.get_placement(pg), previous);
        const bool has_same_state = summary.state == previous.state && previous.since_ms != 0 &&
                                    summary.is_below_min_size == previous.is_below_min_size;
        summary.since_ms = has_same_state ? previous.since_ms : now_ms;
      }
    }
  }
  examined_table_ = table_;
  examined_epoch_ = epoch_;
  examined_failed_ids_ = failed_ids_;
  return true;
}

std::vector<pb::DaemonUsage> PgAnalyzer::list_daemon_usage() const {
  std::vector<pb::DaemonUsage> daemons;
  for (const auto& [id, report] : table_.get_reports()) {
    const Daemon* daemon = find_entry(id);
    if (daemon == nullptr || daemon->report == nullptr) continue;
    pb::DaemonUsage& usage = daemons.emplace_back();
    usage.set_id(id);
    usage.set_used_bytes(report->used_bytes);
    usage.set_capacity_bytes(report->capacity_bytes);
    usage.set_is_full(daemon->record->fullness() == fb::Fullness::Full);
    const auto modeled = usage_model_->daemons.find(id);
    usage.set_projected_bytes(modeled == usage_model_->daemons.end() ? report->used_bytes
                                                                     : modeled->second.projected_bytes);
  }
  return daemons;
}

void PgAnalyzer::update_usage_model(bool examines_pgs, bool are_reports_pending) {
  const bool is_complete =
      !are_reports_pending || (usage_model_ != nullptr && usage_model_->is_complete) ||
      std::ranges::none_of(daemons_, [](const auto& entry) {
        const Daemon& daemon = entry.second;
        return daemon.report == nullptr && daemon.record->up() && daemon.record->fullness() != fb::Fullness::Unreported;
      });
  if (!examines_pgs || !expects_reports()) {
    usage_model_ = std::make_shared<const UsageModel>(
        UsageModel{.is_complete = is_complete, .exceeds_pg_limit = expects_reports()});
    return;
  }
  if (usage_model_ == nullptr || usage_model_->daemons.empty())
    usage_model_ = std::make_shared<const UsageModel>(read_stored_usage(records_));
  // Without stored figures, the first reports alone would give a model that the later ones can only partly correct.
  usage_model_ = std::make_shared<const UsageModel>(is_complete || !usage_model_->daemons.empty()
                                                        ? build_usage_model(*this, *usage_model_, is_complete)
                                                        : UsageModel());
}

PgAnalysis PgAnalyzer::compute_analysis(bool are_reports_pending) {
  const bool examines_pgs = (expects_reports() || has_failed_daemon_) && try_update_pgs();
  update_usage_model(examines_pgs, are_reports_pending);
  PgAnalysis analysis{.daemons = list_daemon_usage(),
                      .usage_model = usage_model_,
                      .usage_updates = list_usage_updates(records_, *usage_model_),
                      .weight_mismatches = list_weight_mismatches(*this),
                      .expects_reports = expects_reports()};
  for (const auto& [id, pool] : pools_) {
    PoolAnalysis& entry = analysis.pools[id];
    if (examines_pgs) entry = sum_pgs(pool, analysis.oldest_needed_epoch);
    pb::PoolUsage& usage = entry.usage;
    usage.set_name(pool.record->name()->str());
    usage.set_quota_bytes(pool.record->quota_bytes());
    usage.set_is_full(pool.record->is_full());
    if (const auto sizes = usage_model_->pools.find(id); sizes != usage_model_->pools.end())
      usage.set_copy_bytes(sizes->second.get_mean_copy_bytes());
    if (pool.is_unused) {
      usage.set_unplaced_count(examines_pgs ? std::ranges::count(pool.pgs, map::kNoDaemon, &PgSummary::primary_id)
                                            : pool.record->pg_count());
    }
    usage.set_unreported_count(pool.record->pg_count() - usage.clean_count() - usage.degraded_count() -
                               usage.inactive_count() - usage.unplaced_count());
    if (analysis.expects_reports && usage.unreported_count() > 0) analysis.oldest_needed_epoch = 1;
  }
  return analysis;
}

}  // namespace clustermap::controller
