#include "controller/capacity_projection.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "controller/pg_analysis.h"
#include "map/capacity_thresholds.h"
#include "map/override_check.h"
#include "map/pool_cleanup.h"

namespace clustermap::controller {
namespace {

void apply_cleanups(RecordSet& records) {
  std::vector<std::string> obsolete_keys;
  records.scan_records(map::kPoolCleanupPrefix, {}, [&](std::string_view, std::string_view cleanup_value) {
    const auto* cleanup = map::decode_record<fb::PoolCleanup>(cleanup_value);
    if (cleanup == nullptr) return true;
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(cleanup->pool_id()));
    if (pool == nullptr) return true;
    records.scan_records(map::make_override_prefix(pool->id()), map::make_override_key(pool->id(), cleanup->next_pg()),
                         [&](std::string_view key, std::string_view value) {
                           const auto* entry = map::decode_record<fb::Override>(value);
                           if (entry == nullptr || map::is_override_obsolete(records, *pool, *entry))
                             obsolete_keys.emplace_back(key);
                           return true;
                         });
    return true;
  });
  for (const std::string& key : obsolete_keys) records.delete_record(key);
}

uint64_t count_pgs(const RecordSet& records, const UsageModel& model) {
  uint64_t pg_count = 0;
  for (const auto& [id, sizes] : model.pools) {
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(id));
    if (pool != nullptr && model.find_pool(id) != nullptr) pg_count += pool->pg_count();
  }
  return pg_count;
}

// The daemons that exceed one threshold.
struct Excess {
  std::pair<double, DaemonId> fullest{};
  size_t daemon_count = 0;

  void add_daemon(DaemonId id, double percent) {
    ++daemon_count;
    fullest = std::max(fullest, {percent, id});
  }
  std::string describe_risk(std::string_view moment, std::string_view threshold, uint32_t threshold_percent) const {
    const std::string others = daemon_count == 1 ? "" : fmt::format(", and so would {} more", daemon_count - 1);
    return fmt::format("{}daemon {} would be {:.0f}% full and exceed {} {}{}", moment, fullest.second,
                       std::max(std::round(fullest.first), threshold_percent + 1.0), threshold, threshold_percent,
                       others);
  }
};

CapacityProjection::Verdict compare_loads(const UsageModel& model, const fb::CapacityThresholdsT& thresholds,
                                          const DaemonLoads& loads_before, const DaemonLoads& loads_after) {
  const double limit_percent = thresholds.move_limit_percent - get_margin_percent(model);
  const double peak_limit_percent = thresholds.full_percent - get_margin_percent(model);
  const auto compute_excess = [=](double percent) { return std::pow(std::max(percent - limit_percent, 0.0), 2); };
  Excess final_excess;
  Excess peak_excess;
  double excess_growth = 0;
  for (const auto& [id, daemon] : model.daemons) {
    const DaemonLoads::Load before = loads_before.get_load(id);
    const DaemonLoads::Load after = loads_after.get_load(id);
    const double percent_before = before.get_final_percent(daemon);
    const double percent_after = after.get_final_percent(daemon);
    const bool gains_data = percent_after > percent_before;
    // Taking data from a failed daemon relieves nothing.
    if (gains_data || daemon.is_reported) {
      excess_growth +=
          (compute_excess(percent_after) - compute_excess(percent_before)) * static_cast<double>(daemon.capacity_bytes);
    }
    if (gains_data && percent_after > limit_percent) final_excess.add_daemon(id, percent_after);
    const bool is_relieved = percent_before > limit_percent && percent_after < percent_before;
    const double peak_percent = after.get_peak_percent(daemon);
    if (peak_percent > std::max(peak_limit_percent, before.get_peak_percent(daemon)) && !is_relieved)
      peak_excess.add_daemon(id, peak_percent);
  }
  if (final_excess.daemon_count + peak_excess.daemon_count == 0) return {};
  if (!model.is_complete) return {.needs_reports = true};
  if (final_excess.daemon_count > 0 && !(excess_growth < 0 && final_excess.fullest.first < thresholds.full_percent))
    return {final_excess.describe_risk("", "move_limit_percent", thresholds.move_limit_percent)};
  if (peak_excess.daemon_count == 0) return {};
  return {peak_excess.describe_risk("until the copies that leave it have moved, ", "full_percent",
                                    thresholds.full_percent)};
}

}  // namespace

void CapacityProjection::add_pool(PoolId id, int sign) {
  const SummedPool& summed = summed_pools_.at(id);
  const UsageModel::Pool& sizes = model_->pools.at(id);
  for (uint32_t pg = 0; pg < summed.pg_count; ++pg) loads_.add_pg(sizes, pg, summed.pg_count, summed.get_ids(pg), sign);
}

void CapacityProjection::set_model(const std::shared_ptr<const UsageModel>& model) {
  if (model == model_) return;
  std::erase_if(summed_pools_, [&](const auto& entry) {
    const auto& [id, summed] = entry;
    if (const UsageModel::Pool* sizes = model->find_pool(id)) {
      loads_.replace_sizes(model_->pools.at(id), *sizes, summed.pg_count,
                           std::bind_front(&SummedPool::get_ids, &summed));
      return false;
    }
    add_pool(id, -1);
    return true;
  });
  model_ = model;
}

void CapacityProjection::update_pool(PoolId id, const PoolPlacements& placements) {
  const std::span<const DaemonId> ids = placements.get_daemon_ids();
  const auto pg_count = static_cast<uint32_t>(placements.is_updated.size());
  SummedPool& summed = summed_pools_[id];
  if (summed.pg_count != pg_count || summed.daemon_ids.size() != ids.size()) {
    add_pool(id, -1);
    summed = {pg_count, {ids.begin(), ids.end()}};
    return add_pool(id, 1);
  }
  const UsageModel::Pool& sizes = model_->pools.at(id);
  const size_t size = ids.size() / std::max(pg_count, 1U);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (summed.daemon_ids[index] == ids[index]) continue;
    const auto pg = static_cast<uint32_t>(index / size);
    loads_.add_pg(sizes, pg, pg_count, summed.get_ids(pg), -1);
    std::ranges::copy(ids.subspan(pg * size, size), &summed.daemon_ids[pg * size]);
    loads_.add_pg(sizes, pg, pg_count, summed.get_ids(pg), 1);
  }
}

bool CapacityProjection::update_loads(const RecordSet& records, const std::function<bool()>& is_cancelled) {
  const auto has_data = [this](PoolId id) { return model_->find_pool(id) != nullptr; };
  if (!placements_.update_placements(records, has_data, is_cancelled)) return false;
  std::erase_if(summed_pools_, [this](const auto& entry) {
    if (placements_.get_pools().contains(entry.first)) return false;
    add_pool(entry.first, -1);
    return true;
  });
  for (const auto& [id, placements] : placements_.get_pools()) update_pool(id, placements);
  return true;
}

void CapacityProjection::prepare_placements(const std::shared_ptr<const UsageModel>& model, const RecordSet& records) {
  set_model(model);
  if (count_pgs(records, *model) <= kMaxAnalyzedPgCount) update_loads(records, nullptr);
}

std::optional<CapacityProjection::Verdict> CapacityProjection::judge_change(
    const std::shared_ptr<const UsageModel>& model, RecordSet records, const Writes& forced_writes,
    const Writes& writes, const std::function<bool()>& is_cancelled) {
  if (is_cancelled()) return std::nullopt;
  apply_writes(records, forced_writes);
  RecordSet changed_records = records;
  apply_writes(changed_records, writes);
  if (model->exceeds_pg_limit || count_pgs(changed_records, *model) > kMaxAnalyzedPgCount)
    return Verdict{fmt::format("capacity cannot be checked with more than {} PGs", kMaxAnalyzedPgCount)};
  apply_cleanups(records);
  apply_cleanups(changed_records);
  set_model(model);
  // The next judgement needs the placements of the committed map too, so their work is never wasted.
  if (!update_loads(records, forced_writes.empty() ? nullptr : is_cancelled)) return std::nullopt;
  const DaemonLoads loads_before = loads_;
  if (!update_loads(changed_records, is_cancelled)) return std::nullopt;
  // The thresholds of the same request apply.
  return compare_loads(*model, map::read_capacity_thresholds(changed_records), loads_before, loads_);
}

}  // namespace clustermap::controller
