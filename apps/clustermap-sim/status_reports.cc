#include "clustermap-sim/status_reports.h"

#include <unordered_map>

#include "clustermap-sim/pool_placements.h"
#include "clustermap-sim/reference_map.h"

namespace clustermap::sim {
namespace {

constexpr uint32_t kThreadCount = 4;
constexpr uint64_t kPgBytes = uint64_t{8} << 20;  // A pool of the region stays below the workload's quotas.
constexpr uint64_t kCapacityBytes = uint64_t{7} << 40;

void append_pool_reports(std::vector<PgReport>& reports, const PoolPlacements& placements, EpochNumber epoch,
                         PoolId pool_id, std::vector<EpochNumber>& last_clean_epochs) {
  last_clean_epochs.resize(placements.get_pool(pool_id).pg_count());
  for (uint32_t pg = 0; pg < last_clean_epochs.size(); ++pg) {
    const map::Placement placement = placements.locate_pg(pool_id, pg);
    if (!placement.primary) continue;
    PgReport& report = reports.emplace_back(*placement.primary, pool_id, pg);
    for (const std::optional<DaemonId>& id : placement.get_acting()) {
      if (id) report.complete_ids.at(report.complete_count++) = *id;
    }
    if (placement.get_acting() == placement.daemons) last_clean_epochs[pg] = epoch;
    report.epoch = epoch;
    report.last_clean_epoch = last_clean_epochs[pg];
  }
}

}  // namespace

std::optional<std::vector<PgReport>> StatusPlanner::poll_reports(const EpochState& state) {
  if (result_.valid()) {
    if (result_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) return result_.get();
  } else if (get_time_ns() >= next_start_time_) {
    next_start_time_ = get_time_ns() + kStatusReportInterval;
    result_ = std::async(std::launch::async, [this, state] { return compute_reports(state); });
  }
  return std::nullopt;
}

std::vector<PgReport> StatusPlanner::compute_reports(const EpochState& state) {
  const PoolIds pool_ids = read_pool_ids(state.records);
  for (const PoolId pool_id : pool_ids) last_clean_epochs_.try_emplace(pool_id);
  const auto compute_part = [&](uint32_t first_index) {
    const PoolPlacements placements(state.records);
    std::vector<PgReport> reports;
    for (uint32_t index = first_index; index < kPoolCount; index += kThreadCount) {
      append_pool_reports(reports, placements, state.epoch, pool_ids[index], last_clean_epochs_.at(pool_ids[index]));
    }
    return reports;
  };
  std::array<std::future<std::vector<PgReport>>, kThreadCount> parts;
  for (uint32_t index = 0; index < kThreadCount; ++index)
    parts[index] = std::async(std::launch::async, compute_part, index);
  std::vector<PgReport> reports;
  for (auto& part : parts) std::ranges::copy(part.get(), std::back_inserter(reports));
  std::ranges::sort(reports, {}, &PgReport::primary_id);
  std::unordered_map<DaemonId, uint64_t> copy_counts;
  uint64_t max_copy_count = 0;
  for (const PgReport& report : reports) {
    for (const DaemonId id : std::span(report.complete_ids).first(report.complete_count))
      max_copy_count = std::max(max_copy_count, ++copy_counts[id]);
  }
  if (copy_bytes_ == 0 && max_copy_count > 0)
    copy_bytes_ = kCapacityBytes / 100 * fullest_disk_percent_ / max_copy_count;
  for (PgReport& report : reports) report.used_bytes = copy_counts[report.primary_id] * copy_bytes_;
  return reports;
}

std::vector<PgReport> select_pg_reports(const std::vector<PgReport>& reports, const std::vector<DaemonId>& daemon_ids) {
  std::vector<PgReport> selected;
  for (const DaemonId id : daemon_ids) {
    std::ranges::copy(std::ranges::equal_range(reports, id, {}, &PgReport::primary_id), std::back_inserter(selected));
  }
  return selected;
}

std::optional<StatusReport> make_status_report(const std::vector<PgReport>& reports, DaemonId daemon_id) {
  if (reports.empty()) return std::nullopt;
  StatusReport status{.epoch = reports.front().epoch, .capacity_bytes = kCapacityBytes};
  for (const PgReport& report : std::ranges::equal_range(reports, daemon_id, {}, &PgReport::primary_id)) {
    status.used_bytes = report.used_bytes;
    if (status.pgs.size() == StatusReport::kMaxPgCount) break;
    status.pgs.push_back(
        {.pool_id = report.pool_id,
         .pg = report.pg,
         .state = report.last_clean_epoch == report.epoch ? PgState::kClean : PgState::kDegraded,
         .complete_daemon_ids = {report.complete_ids.begin(), report.complete_ids.begin() + report.complete_count},
         .byte_count = kPgBytes,
         .last_clean_epoch = report.last_clean_epoch});
  }
  return status;
}

}  // namespace clustermap::sim
