#include "controller/usage_model.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "controller/pg_analysis.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

using State = PgAnalyzer::State;
using DaemonSpan = std::span<const DaemonId>;

// A report may have any value. Sums of sizes are unsigned, so an absurd one causes no undefined behavior.
constexpr double kMaxBytes = 0x1p61;

uint64_t round_bytes(double byte_count) {
  return byte_count > 0 ? static_cast<uint64_t>(std::min(byte_count + 0.5, kMaxBytes)) : 0;
}

// The fraction of the object hashes that belong to `pg`.
double compute_hash_share(uint32_t pg, uint32_t pg_count) {
  const uint32_t unsplit_count = std::bit_floor(pg_count);
  return (pg < pg_count - unsplit_count || pg >= unsplit_count ? 0.5 : 1.0) / unsplit_count;
}

bool contains_id(DaemonSpan ids, DaemonId id) { return std::ranges::find(ids, id) != ids.end(); }

DaemonSpan get_placed_ids(const PoolPlacements& placements, uint32_t pg, size_t pg_count) {
  const size_t size = placements.get_daemon_ids().size() / pg_count;
  return placements.get_daemon_ids().subspan(pg * size, size);
}

void record_holder_change(UsageModel::HolderChange& change, const PgReport& report, DaemonSpan previous_ids) {
  change.epoch = report.epoch;
  change.time = report.time;
  for (const DaemonId id : previous_ids) {
    if (!contains_id(change.former_ids, id)) change.former_ids.push_back(id);
  }
}

// A report without complete daemons, as during peering, keeps the previous holders. Only a holder can lower the size.
UsageModel::Pool read_pg_reports(const PgAnalyzer& analyzer, const PgAnalyzer::Pool& pool,
                                 const UsageModel::Pool& previous) {
  const PoolId pool_id = pool.record->id();
  const PoolPlacements& placements = analyzer.get_placements().get_pool(pool_id);
  const auto pg_count = static_cast<uint32_t>(pool.pgs.size());
  const double shard_count = std::max(pool.record->erasure_k(), 1U);
  UsageModel::Pool result{.scaled_bytes = std::vector(pg_count, UsageModel::kUnknownBytes), .holder_offsets = {0}};
  result.holder_changes = previous.holder_changes;
  for (uint32_t pg = 0; pg < pg_count; ++pg) {
    const PgAnalyzer::PgSummary& summary = pool.pgs[pg];
    const auto find_report = [&] { return analyzer.find_report(pool_id, placements.get_placement(pg)); };
    const DaemonSpan previous_ids = previous.get_holder_ids(pg);
    DaemonSpan ids = summary.state == State::kClean ? get_placed_ids(placements, pg, pg_count) : DaemonSpan();
    uint64_t byte_count = summary.byte_count;
    if (summary.state == State::kDegraded || summary.state == State::kInactive) {
      // The new primary's report may be from an earlier time as the primary, and so be older than `previous`.
      const PgReport& report = *find_report();
      if (report.epoch >= summary.min_interval_epoch) ids = report.complete_ids;
      if (report.epoch < summary.min_interval_epoch && !previous_ids.empty()) byte_count = 0;
    }

    float& scaled_bytes = result.scaled_bytes[pg];
    if (!previous.scaled_bytes.empty())
      scaled_bytes = previous.scaled_bytes[map::compute_ancestor_pg(pg, previous.scaled_bytes.size())];
    const auto reported_bytes =
        static_cast<float>(static_cast<double>(byte_count) / shard_count / compute_hash_share(pg, pg_count));
    if (contains_id(ids, summary.primary_id) || (reported_bytes > 0 && reported_bytes > scaled_bytes))
      scaled_bytes = reported_bytes;

    if (ids.empty()) {
      ids = previous_ids;
    } else if (!std::ranges::is_permutation(ids, previous_ids)) {
      record_holder_change(result.holder_changes[pg], *find_report(), previous_ids);
    }
    result.holder_ids.insert(result.holder_ids.end(), ids.begin(), ids.end());
    result.holder_offsets.push_back(result.holder_ids.size());
  }
  return result;
}

// Without overhead. A PG of unknown size gets the pool's mean for its hash range. If the storage system reports no
// sizes, all copies count alike, and the daemons' usage gives their size.
void assign_copy_bytes(UsageModel::Pool& pool, bool has_pg_sizes) {
  const auto pg_count = static_cast<uint32_t>(pool.scaled_bytes.size());
  pool.copy_bytes.assign(pg_count, 1);
  pool.total_bytes = pg_count;
  if (!has_pg_sizes) return;
  double known_bytes = 0;
  double known_share = 0;
  for (uint32_t pg = 0; pg < pg_count; ++pg) {
    if (pool.scaled_bytes[pg] < 0) continue;
    known_bytes += pool.scaled_bytes[pg] * compute_hash_share(pg, pg_count);
    known_share += compute_hash_share(pg, pg_count);
  }
  pool.total_bytes = known_share > 0 ? known_bytes / known_share : 0;
  for (uint32_t pg = 0; pg < pg_count; ++pg) {
    const double scaled_bytes = pool.scaled_bytes[pg] < 0 ? pool.total_bytes : pool.scaled_bytes[pg];
    pool.copy_bytes[pg] = static_cast<float>(scaled_bytes * compute_hash_share(pg, pg_count));
  }
}

// The copies of one daemon, without overhead. The reports of a daemon and of its PGs are from different moments, and
// a copy arrives and leaves gradually, so its used bytes include between `min_bytes` and `max_bytes` of them.
struct Load {
  double placed_bytes = 0;
  double held_bytes = 0;  // A PG without known holders is taken to be where it belongs.
  double min_bytes = 0;
  double max_bytes = 0;
  const DaemonReport* report = nullptr;

  bool is_reported_after(const UsageModel::HolderChange& change) const {
    return report == nullptr || (report->time >= change.time && report->epoch >= change.epoch);
  }
};
using Loads = absl::flat_hash_map<DaemonId, Load>;

// Returns whether some daemon's report still predates `change`, which may be null.
bool add_pg_loads(Loads& loads, DaemonSpan placed_ids, DaemonSpan holder_ids, const UsageModel::HolderChange* change,
                  double copy_bytes) {
  bool is_change_pending = false;
  const auto is_current = [&](const Load& load) {
    if (change == nullptr || load.is_reported_after(*change)) return true;
    is_change_pending = true;
    return false;
  };
  for (const DaemonId id : placed_ids) {
    Load& load = loads[id];
    const bool is_holder = contains_id(holder_ids, id);
    load.placed_bytes += copy_bytes;
    load.max_bytes += copy_bytes;
    if (is_holder || holder_ids.empty()) load.held_bytes += copy_bytes;
    if (is_holder && is_current(load)) load.min_bytes += copy_bytes;
  }
  for (const DaemonId id : holder_ids) {
    if (contains_id(placed_ids, id)) continue;
    loads[id].held_bytes += copy_bytes;
    loads[id].max_bytes += copy_bytes;
  }
  for (const DaemonId id : change == nullptr ? DaemonSpan() : change->former_ids) {
    if (!contains_id(placed_ids, id) && !contains_id(holder_ids, id) && !is_current(loads[id]))
      loads[id].max_bytes += copy_bytes;
  }
  return is_change_pending;
}

// Also drops the holder changes that all reports include.
Loads sum_loads(const PgAnalyzer& analyzer, std::map<PoolId, UsageModel::Pool>& pools) {
  Loads loads;
  for (const auto& [id, report] : analyzer.get_table().get_reports()) {
    if (analyzer.find_daemon_report(id) != nullptr && report->capacity_bytes > 0) loads[id].report = report.get();
  }
  for (auto& [pool_id, pool] : pools) {
    const PoolPlacements& placements = analyzer.get_placements().get_pool(pool_id);
    auto changes = std::exchange(pool.holder_changes, {});
    for (uint32_t pg = 0; pg < pool.copy_bytes.size(); ++pg) {
      const auto change = changes.empty() ? changes.end() : changes.find(pg);
      if (add_pg_loads(loads, get_placed_ids(placements, pg, pool.copy_bytes.size()), pool.get_holder_ids(pg),
                       change == changes.end() ? nullptr : &change->second, pool.copy_bytes[pg])) {
        pool.holder_changes.insert(changes.extract(change));
      }
    }
  }
  return loads;
}

// Returns 0 if there are no samples. Each is a value and its weight.
double compute_weighted_median(std::vector<std::pair<double, double>> samples) {
  std::ranges::sort(samples);
  double remaining_weight = 0;
  for (const auto& [value, weight] : samples) remaining_weight += weight / 2;
  for (const auto& [value, weight] : samples) {
    remaining_weight -= weight;
    if (remaining_weight <= 0) return value;
  }
  return 0;
}

// Each daemon votes for the factor nearest to `previous_factor` that explains its usage. The result is the median by
// their bytes, because a mean would charge the foreign data of one disk to every PG.
double estimate_overhead_factor(const Loads& loads, double previous_factor) {
  std::vector<std::pair<double, double>> samples;
  for (const auto& [id, load] : loads) {
    if (load.report == nullptr || load.held_bytes < 0.5) continue;
    const auto used_bytes = static_cast<double>(load.report->used_bytes);
    const double factor = std::max(previous_factor, used_bytes / load.max_bytes);
    samples.emplace_back(load.min_bytes < 0.5 ? factor : std::min(factor, used_bytes / load.min_bytes),
                         load.held_bytes);
  }
  return samples.empty() ? previous_factor : compute_weighted_median(std::move(samples));
}

// `previous` may be null. `other_bytes` changes only by what the daemon's copies cannot explain.
UsageModel::Daemon describe_daemon(const fb::Daemon& record, const Load& load, const UsageModel& model,
                                   const UsageModel::Daemon* previous) {
  const auto used_bytes = static_cast<double>(load.report->used_bytes);
  double other_bytes = used_bytes - model.overhead_factor * load.held_bytes;
  if (previous != nullptr) {
    double max_bytes = model.overhead_factor * load.max_bytes;
    // A daemon that returns after an automatic mark-out still has the copies that have since been replaced.
    if (record.mark_in_on_boot()) max_bytes = std::max(max_bytes, static_cast<double>(previous->copy_bytes));
    other_bytes = static_cast<double>(previous->other_bytes);
    // Until the model is complete, a daemon may hold copies of which no report has told this leader yet.
    if (model.is_complete) {
      other_bytes =
          std::min(std::max(other_bytes, used_bytes - max_bytes), used_bytes - model.overhead_factor * load.min_bytes);
    }
  }
  return {.capacity_bytes = load.report->capacity_bytes,
          .other_bytes = round_bytes(other_bytes),
          .copy_bytes = round_bytes(used_bytes - std::max(other_bytes, 0.0)),
          .is_reported = record.up()};
}

uint64_t get_full_weight(const fb::Daemon& daemon) {
  return std::max({daemon.weight(), daemon.drained_weight(), daemon.peak_weight()});
}

// A disk keeps its size and its data while its daemon is down. A replacement resets `fullness`.
void add_daemons(UsageModel& model, const PgAnalyzer& analyzer, const Loads& loads, const UsageModel& previous) {
  std::vector<const fb::Daemon*> unknown_daemons;
  std::vector<std::pair<double, double>> capacities_per_weight;
  analyzer.get_records().scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* record = map::decode_record<fb::Daemon>(value);
    if (record == nullptr) return true;
    const bool has_reported = record->fullness() != fb::Fullness::Unreported;
    const auto entry = previous.daemons.find(record->id());
    const bool is_known = entry != previous.daemons.end() && !entry->second.is_estimated;
    UsageModel::Daemon daemon;
    if (const auto load = loads.find(record->id()); load != loads.end() && load->second.report != nullptr) {
      daemon = describe_daemon(*record, load->second, model, is_known ? &entry->second : nullptr);
    } else if (has_reported && is_known) {
      daemon = entry->second;
      daemon.is_reported = false;
    } else {
      if (has_reported) unknown_daemons.push_back(record);
      return true;
    }
    model.daemons[record->id()] = daemon;
    if (const uint64_t weight = get_full_weight(*record); weight > 0)
      capacities_per_weight.emplace_back(static_cast<double>(daemon.capacity_bytes) / static_cast<double>(weight), 1);
    return true;
  });
  if (unknown_daemons.empty()) return;
  const double capacity_per_weight = compute_weighted_median(std::move(capacities_per_weight));
  for (const fb::Daemon* record : unknown_daemons) {
    if (const uint64_t byte_count = round_bytes(capacity_per_weight * static_cast<double>(get_full_weight(*record))))
      model.daemons[record->id()] = {.capacity_bytes = byte_count, .is_estimated = true};
  }
}

}  // namespace

uint64_t UsageModel::Pool::get_mean_copy_bytes() const {
  return copy_bytes.empty() ? 0 : round_bytes(total_bytes / static_cast<double>(copy_bytes.size()));
}

uint64_t UsageModel::Pool::get_copy_bytes(uint32_t pg, uint32_t pg_count) const {
  const auto known_count = static_cast<uint32_t>(copy_bytes.size());
  if (known_count == pg_count) return round_bytes(copy_bytes[pg]);
  const double share = compute_hash_share(pg, pg_count);
  if (known_count == 0 || known_count > pg_count) return round_bytes(total_bytes * share);
  const uint32_t ancestor_pg = map::compute_ancestor_pg(pg, known_count);
  // Rounding down keeps a split from adding bytes to a full daemon.
  return round_bytes(copy_bytes[ancestor_pg]) / std::llround(compute_hash_share(ancestor_pg, known_count) / share);
}

std::span<const DaemonId> UsageModel::Pool::get_holder_ids(uint32_t pg) const {
  if (holder_ids.empty()) return {};
  pg = map::compute_ancestor_pg(pg, holder_offsets.size() - 1);
  return std::span(holder_ids).subspan(holder_offsets[pg], holder_offsets[pg + 1] - holder_offsets[pg]);
}

const UsageModel::Pool* UsageModel::find_pool(PoolId id) const {
  const auto entry = pools.find(id);
  return entry == pools.end() || entry->second.total_bytes <= 0 ? nullptr : &entry->second;
}

UsageModel build_usage_model(const PgAnalyzer& analyzer, const UsageModel& previous, bool is_complete) {
  UsageModel model{.is_complete = is_complete};
  const UsageModel::Pool new_pool;
  for (const auto& [id, pool] : analyzer.get_pools()) {
    const auto entry = previous.pools.find(id);
    const UsageModel::Pool& result = model.pools[id] =
        read_pg_reports(analyzer, pool, entry == previous.pools.end() ? new_pool : entry->second);
    model.has_pg_sizes |= std::ranges::any_of(result.scaled_bytes, [](float byte_count) { return byte_count > 0; });
  }
  for (auto& [id, pool] : model.pools) assign_copy_bytes(pool, model.has_pg_sizes);
  const Loads loads = sum_loads(analyzer, model.pools);
  const bool has_factor = model.has_pg_sizes == previous.has_pg_sizes;
  model.overhead_factor = has_factor ? previous.overhead_factor : model.has_pg_sizes ? 1 : 0;
  if (is_complete) model.overhead_factor = estimate_overhead_factor(loads, model.overhead_factor);
  for (auto& [id, pool] : model.pools) {
    pool.total_bytes *= model.overhead_factor;
    for (float& byte_count : pool.copy_bytes) byte_count = static_cast<float>(byte_count * model.overhead_factor);
  }
  add_daemons(model, analyzer, loads, previous);
  for (auto& [id, daemon] : model.daemons) {
    const auto load = loads.find(id);
    daemon.projected_bytes =
        daemon.other_bytes + (load == loads.end() ? 0 : round_bytes(model.overhead_factor * load->second.placed_bytes));
  }
  return model;
}

}  // namespace clustermap::controller
