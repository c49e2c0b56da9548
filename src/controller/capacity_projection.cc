#include "controller/capacity_projection.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "map/capacity_thresholds.h"
#include "map/keys.h"

namespace clustermap::controller {
namespace {

using PlacedBytes = CapacityProjection::PlacedBytes;

// For estimates. A summary is some seconds old, and lacks the sizes of single PGs. A weight between two others can
// place a few PGs as neither of them does.
constexpr double kMarginPercent = 10;
constexpr char kVariantsRisk[] = "the values of a record must be judged one at a time";

double compute_percent(const UsageModel::Daemon& daemon, uint64_t placed_bytes) {
  return 100 * static_cast<double>(daemon.other_bytes + placed_bytes) / static_cast<double>(daemon.capacity_bytes);
}

uint64_t find_bytes(const PlacedBytes& placed_bytes, DaemonId id) {
  const auto entry = placed_bytes.find(id);
  return entry == placed_bytes.end() ? 0 : entry->second;
}

bool covers_reporting_daemons(const UsageModel& model, const RecordSet& records) {
  bool is_covered = true;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    return is_covered = daemon == nullptr || !daemon->up() || daemon->fullness() == fb::Fullness::Unreported ||
                        model.daemons.contains(daemon->id());
  });
  return is_covered;
}

void add_bytes(PlacedBytes& sums, const PlacedBytes& addends) {
  for (const auto& [id, byte_count] : addends) sums[id] += byte_count;
}

// Returns only the positive differences.
PlacedBytes subtract_bytes(const PlacedBytes& left, const PlacedBytes& right) {
  PlacedBytes differences;
  for (const auto& [id, byte_count] : left) {
    if (const uint64_t other_count = find_bytes(right, id); byte_count > other_count)
      differences[id] = byte_count - other_count;
  }
  return differences;
}

CapacityProjection::Verdict compare_usage(const UsageModel& model, const fb::CapacityThresholdsT& thresholds,
                                          const PlacedBytes& bytes_before, const PlacedBytes& bytes_after,
                                          bool has_variants) {
  const double limit_percent =
      thresholds.move_limit_percent - (model.is_summary ? kMarginPercent : 0) - (has_variants ? kMarginPercent : 0);
  const auto compute_excess = [=](double percent) { return std::pow(std::max(percent - limit_percent, 0.0), 2); };
  std::pair<double, DaemonId> fullest{};  // Of those that gain data and exceed the limit.
  size_t exceeding_count = 0;
  double excess_growth = 0;
  for (const auto& [id, daemon] : model.daemons) {
    const double percent_before = compute_percent(daemon, find_bytes(bytes_before, id));
    const double percent_after = compute_percent(daemon, find_bytes(bytes_after, id));
    const bool gains_data = percent_after > percent_before;
    // Taking data from a failed daemon relieves nothing.
    if (gains_data || daemon.is_reported) {
      excess_growth +=
          (compute_excess(percent_after) - compute_excess(percent_before)) * static_cast<double>(daemon.capacity_bytes);
    }
    if (!gains_data || percent_after <= limit_percent) continue;
    ++exceeding_count;
    fullest = std::max(fullest, {percent_after, id});
  }
  if (exceeding_count == 0) return {};
  if (has_variants) return {kVariantsRisk};
  if (model.is_summary) return {.needs_reports = true};
  if (excess_growth < 0 && fullest.first < thresholds.full_percent) return {};
  const std::string others = exceeding_count == 1 ? "" : fmt::format(", and so would {} more", exceeding_count - 1);
  return {fmt::format("daemon {} would be {:.0f}% full and exceed move_limit_percent {}{}", fullest.second,
                      std::max(std::round(fullest.first), limit_percent + 1), thresholds.move_limit_percent, others)};
}

}  // namespace

// `ids` has as many elements as `summed.daemon_ids`.
void CapacityProjection::replace_copies(SummedPool& summed, std::span<const DaemonId> ids) {
  const size_t size = ids.size() / std::max<size_t>(summed.copy_bytes.size(), 1);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (summed.daemon_ids[index] == ids[index]) continue;
    const uint64_t copy_bytes = summed.copy_bytes[index / size];
    const DaemonId previous_id = std::exchange(summed.daemon_ids[index], ids[index]);
    if (previous_id != map::kNoDaemon) {
      placed_bytes_[previous_id] -= copy_bytes;
      removed_bytes_[previous_id] += copy_bytes;
    }
    if (ids[index] != map::kNoDaemon) placed_bytes_[ids[index]] += copy_bytes;
  }
}

void CapacityProjection::remove_copies(SummedPool& summed) {
  replace_copies(summed, std::vector(summed.daemon_ids.size(), map::kNoDaemon));
}

void CapacityProjection::sum_pool(const fb::Pool& pool) {
  const std::span<const DaemonId> ids = placements_.get_pool(pool.id()).get_daemon_ids();
  SummedPool& summed = summed_pools_[pool.id()];
  if (summed.copy_bytes.size() != pool.pg_count() || summed.daemon_ids.size() != ids.size()) {
    remove_copies(summed);
    summed.daemon_ids.resize(ids.size(), map::kNoDaemon);
    summed.copy_bytes.resize(pool.pg_count());
    for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) summed.copy_bytes[pg] = model_->get_copy_bytes(pool, pg);
  }
  replace_copies(summed, ids);
}

void CapacityProjection::update_placed_bytes(const RecordSet& records) {
  removed_bytes_.clear();
  placements_.update_placements(records);
  std::set<PoolId> pool_ids;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    if (pool == nullptr || key != map::make_pool_key(pool->id())) return true;
    pool_ids.insert(pool->id());
    sum_pool(*pool);
    return true;
  });
  for (auto& [id, summed] : summed_pools_) {
    if (!pool_ids.contains(id)) remove_copies(summed);
  }
  std::erase_if(summed_pools_, [&](const auto& entry) { return !pool_ids.contains(entry.first); });
}

bool CapacityProjection::add_variants(const Change& change, PlacedBytes& bytes_after, PlacedBytes& freed_bytes) {
  if (change.after_highest_weights) {
    const PlacedBytes lowest_bytes = placed_bytes_;
    update_placed_bytes(*change.after_highest_weights);
    PlacedBytes highest_bytes = placed_bytes_;
    add_bytes(highest_bytes, removed_bytes_);
    // The reservation has the lowest weights, so the gains of the highest must count as used too.
    const PlacedBytes gained_bytes = subtract_bytes(highest_bytes, lowest_bytes);
    add_bytes(bytes_after, gained_bytes);
    add_bytes(freed_bytes, gained_bytes);
  }
  // Whatever an override names, a daemon gains at most one copy of its PG. During a split it also moves the children.
  uint64_t copy_bytes = 0;
  for (const auto& [pool_id, pg] : change.varied_pgs) {
    const auto* pool = map::find_decoded<fb::Pool>(change.after, map::make_pool_key(pool_id));
    if (pool == nullptr || pg >= pool->pg_count() || map::get_placement_pg_count(*pool) != pool->pg_count())
      return false;
    copy_bytes += model_->get_copy_bytes(*pool, pg);
  }
  for (const auto& [id, daemon] : model_->daemons) bytes_after[id] += copy_bytes;
  return true;
}

CapacityProjection::Verdict CapacityProjection::judge_change(const std::shared_ptr<const UsageModel>& model,
                                                             const Change& change) {
  if (model->is_summary && !covers_reporting_daemons(*model, change.after)) return {.needs_reports = true};
  if (std::exchange(model_, model) != model) {
    summed_pools_.clear();
    placed_bytes_.clear();
  }
  update_placed_bytes(change.before_forced_writes ? *change.before_forced_writes : change.before);
  const PlacedBytes initial_bytes = placed_bytes_;
  if (change.before_forced_writes) update_placed_bytes(change.before);
  PlacedBytes bytes_before = placed_bytes_;
  update_placed_bytes(change.after);
  PlacedBytes bytes_after = placed_bytes_;
  PlacedBytes freed_bytes = change.is_group ? removed_bytes_ : subtract_bytes(initial_bytes, bytes_after);
  if (change.is_group) add_bytes(bytes_after, freed_bytes);
  const bool has_variants = change.after_highest_weights || !change.varied_pgs.empty();
  if (has_variants && !add_variants(change, bytes_after, freed_bytes)) return {kVariantsRisk};
  for (const auto& reserved_bytes : change.reserved_freed_bytes) {
    add_bytes(bytes_before, *reserved_bytes);
    add_bytes(bytes_after, *reserved_bytes);
  }
  // The thresholds of the same request apply.
  Verdict verdict =
      compare_usage(*model, map::read_capacity_thresholds(change.after), bytes_before, bytes_after, has_variants);
  verdict.freed_bytes = std::make_shared<const PlacedBytes>(std::move(freed_bytes));
  return verdict;
}

}  // namespace clustermap::controller
