#include "controller/pg_description.h"

#include <fmt/format.h>

#include "map/flags.h"
#include "map/tombstones.h"

namespace clustermap::controller {
namespace {

using State = PgAnalyzer::State;
// The predicate of a sentence about each daemon, such as "is down".
using Blockers = std::map<DaemonId, std::string_view>;

std::string_view describe_down_daemon(const fb::Daemon& daemon) {
  if (daemon.up_from_epoch() == 0) return "has not booted";
  return daemon.is_in() ? "is down" : "is down and out";
}

std::string_view describe_awaited_daemon(const PgAnalyzer& analyzer, DaemonId id) {
  if (analyzer.get_records().find_record(map::make_tombstone_key(id))) return "has a retired disk";
  const fb::Daemon* daemon = analyzer.find_daemon(id);
  if (daemon == nullptr) return "is not in the map";
  return daemon->up() ? "is up, and the primary waits for it" : describe_down_daemon(*daemon);
}

std::string_view describe_incomplete_daemon(const RecordReader& records, const fb::Daemon& daemon) {
  const auto is_set = [&](std::string_view flag) {
    return map::is_flag_set(records, flag, map::to_view(daemon.host()), map::to_view(daemon.rack()));
  };
  if (daemon.fullness() == fb::Fullness::Full) return "lacks data and is full";
  if (is_set("norecover")) return "lacks data and has the flag norecover";
  return is_set("nobackfill") ? "lacks data and has the flag nobackfill" : "lacks data";
}

Blockers find_blockers(const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool, const map::Placement& placement) {
  Blockers blockers;
  const PgAnalyzer::PgSummary& summary = pool.pgs[placement.pg];
  if (summary.state == State::kClean) return blockers;
  if (summary.state == State::kInactive) {
    // Only the primary knows the daemons of past intervals, which may have left the placement.
    const auto& reported_ids = analyzer.find_daemon_report(placement.primary)->blocker_ids;
    if (const auto entry = reported_ids.find({pool.record->id(), placement.pg}); entry != reported_ids.end()) {
      for (const DaemonId id : entry->second) blockers[id] = describe_awaited_daemon(analyzer, id);
      if (!summary.is_below_min_size) return blockers;
    }
  }
  if (summary.state == State::kUnreported && placement.primary && !summary.is_below_min_size) {
    if (analyzer.expects_reports()) blockers[*placement.primary] = "is the primary, and has no current report of it";
    return blockers;
  }
  const PgReport* report = analyzer.find_report(pool.record->id(), placement);
  const auto check_daemon = [&](std::optional<DaemonId> id) {
    const fb::Daemon* daemon = analyzer.find_daemon(id);
    if (daemon == nullptr) return;
    if (!daemon->up()) {
      blockers.try_emplace(*id, describe_down_daemon(*daemon));
    } else if (analyzer.is_mark_down_due(id)) {
      blockers.try_emplace(*id, "has failed, and is not marked down yet");
    } else if (summary.state == State::kDegraded && !analyzer.is_complete(*report, id)) {
      blockers.try_emplace(*id, describe_incomplete_daemon(analyzer.get_records(), *daemon));
    }
  };
  std::ranges::for_each(placement.daemons, check_daemon);
  std::ranges::for_each(map::find_acting_set(analyzer.get_records(), pool.record->id(), placement.pg).daemons,
                        check_daemon);
  return blockers;
}

size_t count_daemons(const map::DaemonList& ids) {
  return ids.size() - std::ranges::count(ids, std::optional<DaemonId>());
}

std::string format_reason(const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool, const map::Placement& placement,
                          const Blockers& blockers) {
  const PgAnalyzer::PgSummary& summary = pool.pgs[placement.pg];
  if (summary.state == State::kClean) return "";
  if (pool.is_unplaced(summary)) return "no daemon of the pool's device class has been in";
  std::vector<std::string> causes;
  for (const auto& [id, predicate] : blockers) causes.push_back(fmt::format("daemon {} {}", uint32_t{id}, predicate));
  if (const size_t count = count_daemons(placement.daemons); count < pool.record->size())
    causes.push_back(fmt::format("the pool's rule finds {} of {} daemons", count, pool.record->size()));
  if (const size_t count = count_daemons(placement.get_acting()); count < pool.min_size)
    causes.push_back(fmt::format("min_size is {}, with {} up", pool.min_size, count));
  if (!causes.empty()) return fmt::to_string(fmt::join(causes, "; "));
  if (summary.state == State::kUnreported) return analyzer.expects_reports() ? "" : "no daemon sends status reports";
  if (summary.state == State::kInactive) return "its primary is peering, and names no daemon that it waits for";
  return placement.temporary_acting.empty() ? "its primary has not reported it as clean since its last change"
                                            : "a temporary acting set serves it";
}

}  // namespace

pb::PgDescription::State get_pg_state(const PgAnalyzer::Pool& pool, uint32_t pg) {
  static_assert(static_cast<int>(State::kClean) == pb::PgDescription::CLEAN);
  const PgAnalyzer::PgSummary& summary = pool.pgs[pg];
  return pool.is_unplaced(summary) ? pb::PgDescription::UNPLACED : static_cast<pb::PgDescription::State>(summary.state);
}

bool is_daemon_involved(const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool, uint32_t pg, DaemonId id) {
  const PoolPlacements& placements = analyzer.get_placements().get_pool(pool.record->id());
  if (placements.uses_daemon(pg, id)) return true;
  if (pool.pgs[pg].state == State::kClean) return false;
  return find_blockers(analyzer, pool, placements.get_placement(pg)).contains(id);
}

pb::PgDescription describe_pg(const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool, uint32_t pg) {
  const PgAnalyzer::PgSummary& summary = pool.pgs[pg];
  const map::Placement placement = analyzer.get_placements().get_pool(pool.record->id()).get_placement(pg);
  pb::PgDescription description;
  description.set_pool(pool.record->name()->str());
  description.set_pg(pg);
  description.set_state(get_pg_state(pool, pg));
  description.set_is_below_min_size(summary.is_below_min_size);
  description.set_since_ms(summary.since_ms);
  description.set_byte_count(summary.byte_count);
  for (const auto& id : placement.daemons) description.add_daemon_ids(map::encode_daemon_id(id));
  for (const auto& id : placement.get_acting()) description.add_acting_ids(map::encode_daemon_id(id));
  if (const PgReport* report = analyzer.find_report(pool.record->id(), placement)) {
    const bool is_reported_clean = report->state == pb::DaemonNotice::PgStatus::CLEAN;
    description.set_last_clean_epoch(is_reported_clean ? report->epoch : report->last_clean_epoch);
    for (const DaemonId id : report->complete_ids) {
      if (analyzer.is_complete(*report, id)) description.add_complete_ids(id);
    }
  }
  const Blockers blockers = find_blockers(analyzer, pool, placement);
  for (const auto& [id, predicate] : blockers) description.add_blocker_ids(id);
  description.set_reason(format_reason(analyzer, pool, placement, blockers));
  return description;
}

std::optional<uint64_t> estimate_available_bytes(const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool,
                                                 double full_ratio) {
  absl::flat_hash_map<DaemonId, uint32_t> copy_counts;
  for (const DaemonId id : analyzer.get_placements().get_pool(pool.record->id()).get_daemon_ids()) ++copy_counts[id];
  // The data that the pool gains while one copy or shard of each PG gains a byte.
  const double data_factor = static_cast<double>(pool.pgs.size()) * std::max(pool.record->erasure_k(), 1U);
  constexpr double kMaxBytes = 0x1p63;
  std::optional<double> available_bytes;
  for (const auto& [id, copy_count] : copy_counts) {
    const DaemonReport* report = analyzer.find_daemon_report(id);
    if (report == nullptr || report->capacity_bytes == 0) continue;
    const double free_bytes =
        std::max(0.0, full_ratio - report->get_used_ratio()) * static_cast<double>(report->capacity_bytes);
    available_bytes = std::min(available_bytes.value_or(kMaxBytes), free_bytes / copy_count * data_factor);
  }
  if (!available_bytes) return std::nullopt;
  const auto byte_count = static_cast<uint64_t>(std::round(*available_bytes));
  uint64_t quota_bytes = pool.record->quota_bytes();
  if (quota_bytes == 0) return byte_count;
  for (const PgAnalyzer::PgSummary& pg : pool.pgs) quota_bytes -= std::min(quota_bytes, pg.byte_count);
  return std::min(byte_count, quota_bytes);
}

}  // namespace clustermap::controller
