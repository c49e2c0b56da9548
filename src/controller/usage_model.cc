#include "controller/usage_model.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "controller/pg_analysis.h"

namespace clustermap::controller {
namespace {

using State = PgAnalyzer::State;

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

bool has_known_size(const PgAnalyzer::PgSummary& pg) {
  return pg.state != State::kUnreported && (pg.state != State::kInactive || pg.byte_count > 0);
}

// Without overhead. A PG of unknown size gets the pool's mean for its hash range.
UsageModel::Pool compute_pool_sizes(const PgAnalyzer::Pool& pool) {
  const auto pg_count = static_cast<uint32_t>(pool.pgs.size());
  const double shard_count = std::max(pool.record->erasure_k(), 1U);
  double known_bytes = 0;
  double known_share = 0;
  for (uint32_t pg = 0; pg < pg_count; ++pg) {
    if (!has_known_size(pool.pgs[pg])) continue;
    known_bytes += static_cast<double>(pool.pgs[pg].byte_count) / shard_count;
    known_share += compute_hash_share(pg, pg_count);
  }
  UsageModel::Pool sizes{known_share > 0 ? known_bytes / known_share : 0, std::vector<float>(pg_count)};
  for (uint32_t pg = 0; pg < pg_count; ++pg) {
    sizes.copy_bytes[pg] =
        static_cast<float>(has_known_size(pool.pgs[pg]) ? static_cast<double>(pool.pgs[pg].byte_count) / shard_count
                                                        : sizes.total_bytes * compute_hash_share(pg, pg_count));
  }
  return sizes;
}

// If the storage system reports no sizes, all copies count alike, and the daemons' usage gives their size.
std::map<PoolId, UsageModel::Pool> compute_sizes(const PgAnalyzer& analyzer) {
  std::map<PoolId, UsageModel::Pool> pools;
  for (const auto& [id, pool] : analyzer.get_pools()) pools[id] = compute_pool_sizes(pool);
  if (std::ranges::any_of(pools, [](const auto& entry) { return entry.second.total_bytes > 0; })) return pools;
  for (auto& [id, pool] : pools) {
    std::ranges::fill(pool.copy_bytes, 1);
    pool.total_bytes = static_cast<double>(pool.copy_bytes.size());
  }
  return pools;
}

// The copies of one daemon, without overhead.
struct Load {
  double placed_bytes = 0;
  double incoming_bytes = 0;  // Placed on it, but not complete there.
  double outgoing_bytes = 0;  // Complete there, but placed elsewhere.
  const DaemonReport* report = nullptr;

  double get_held_bytes() const { return placed_bytes - incoming_bytes + outgoing_bytes; }
};
using Loads = absl::flat_hash_map<DaemonId, Load>;

// Without a report that names its copies, a PG is taken to be where it belongs.
void add_unclean_pg(Loads& loads, std::span<const DaemonId> placed_ids, const PgReport* report, double copy_bytes) {
  if (report == nullptr || report->complete_ids.empty()) return;
  for (const DaemonId id : placed_ids) {
    if (std::ranges::count(report->complete_ids, id) == 0) loads[id].incoming_bytes += copy_bytes;
  }
  for (const DaemonId id : report->complete_ids) {
    if (std::ranges::count(placed_ids, id) == 0) loads[id].outgoing_bytes += copy_bytes;
  }
}

Loads sum_loads(const PgAnalyzer& analyzer, const std::map<PoolId, UsageModel::Pool>& sizes) {
  Loads loads;
  for (const auto& [id, report] : analyzer.get_table().get_reports()) {
    if (analyzer.find_daemon_report(id) != nullptr && report->capacity_bytes > 0) loads[id].report = report.get();
  }
  for (const auto& [pool_id, pool] : analyzer.get_pools()) {
    const PoolPlacements& placements = analyzer.get_placements().get_pool(pool_id);
    const std::vector<float>& copy_bytes = sizes.at(pool_id).copy_bytes;
    const std::span<const DaemonId> ids = placements.get_daemon_ids();
    const size_t size = ids.size() / std::max<size_t>(pool.pgs.size(), 1);
    for (uint32_t pg = 0; pg < pool.pgs.size(); ++pg) {
      const auto placed_ids = ids.subspan(pg * size, size);
      for (const DaemonId id : placed_ids) loads[id].placed_bytes += copy_bytes[pg];
      if (pool.pgs[pg].state == State::kClean) continue;
      const PgReport* report = pool.pgs[pg].state == State::kUnreported
                                   ? nullptr
                                   : analyzer.find_report(pool_id, placements.get_placement(pg));
      add_unclean_pg(loads, placed_ids, report, copy_bytes[pg]);
    }
  }
  return loads;
}

// Returns the used bytes for each byte of a copy: the median over the daemons, weighted by their bytes. A mean would
// charge the foreign data of one disk, or the copies that it is receiving, to every PG.
double estimate_overhead_factor(const Loads& loads) {
  std::vector<std::pair<double, double>> samples;  // The factor and the held bytes.
  double total_bytes = 0;
  for (const auto& [id, load] : loads) {
    const double held_bytes = load.get_held_bytes();
    if (load.report == nullptr || held_bytes < 0.5) continue;
    samples.emplace_back(static_cast<double>(load.report->used_bytes) / held_bytes, held_bytes);
    total_bytes += held_bytes;
  }
  std::ranges::sort(samples);
  double lower_bytes = 0;
  for (const auto& [factor, held_bytes] : samples) {
    lower_bytes += held_bytes;
    if (2 * lower_bytes >= total_bytes) return factor;
  }
  return 1;
}

// The used bytes include the received part of each incoming copy, which must not count twice. So while copies arrive,
// `other_bytes` grows only by what they cannot explain.
uint64_t estimate_other_bytes(const Load& load, double factor, const UsageModel::Daemon* previous) {
  const double unexplained_bytes = static_cast<double>(load.report->used_bytes) - factor * load.get_held_bytes();
  if (previous == nullptr) return round_bytes(unexplained_bytes);
  const double min_bytes = unexplained_bytes - factor * std::max(load.incoming_bytes, 0.0);
  return round_bytes(std::clamp(static_cast<double>(previous->other_bytes), min_bytes, unexplained_bytes));
}

}  // namespace

uint64_t UsageModel::Pool::get_mean_copy_bytes() const {
  return copy_bytes.empty() ? 0 : round_bytes(total_bytes / static_cast<double>(copy_bytes.size()));
}

uint64_t UsageModel::get_copy_bytes(const fb::Pool& pool, uint32_t pg) const {
  const auto entry = pools.find(pool.id());
  if (entry == pools.end()) return 0;
  const std::vector<float>& copy_bytes = entry->second.copy_bytes;
  const auto pg_count = static_cast<uint32_t>(copy_bytes.size());
  if (pg_count == pool.pg_count()) return round_bytes(copy_bytes[pg]);
  const double share = compute_hash_share(pg, pool.pg_count());
  if (pg_count == 0 || pg_count > pool.pg_count()) return round_bytes(entry->second.total_bytes * share);
  const uint32_t ancestor_pg = map::compute_ancestor_pg(pg, pg_count);
  // Rounding down keeps a split from adding bytes to a full daemon.
  return round_bytes(copy_bytes[ancestor_pg]) / std::llround(compute_hash_share(ancestor_pg, pg_count) / share);
}

UsageModel build_usage_model(const PgAnalyzer& analyzer, const UsageModel* previous) {
  UsageModel model{.pools = compute_sizes(analyzer)};
  const Loads loads = sum_loads(analyzer, model.pools);
  const double factor = estimate_overhead_factor(loads);
  for (auto& [id, pool] : model.pools) {
    pool.total_bytes *= factor;
    for (float& byte_count : pool.copy_bytes) byte_count = static_cast<float>(byte_count * factor);
  }
  // A disk keeps its size while its daemon is down. A replacement resets `fullness`.
  if (previous != nullptr) {
    for (const auto& [id, daemon] : previous->daemons) {
      const fb::Daemon* record = analyzer.find_daemon(id);
      if (record != nullptr && record->fullness() != fb::Fullness::Unreported)
        model.daemons[id] = {daemon.capacity_bytes, daemon.other_bytes, daemon.other_bytes};
    }
  }
  for (const auto& [id, load] : loads) {
    auto daemon = model.daemons.find(id);
    if (load.report != nullptr) {
      const bool has_previous = daemon != model.daemons.end() && previous->is_complete;
      const uint64_t other_bytes = estimate_other_bytes(load, factor, has_previous ? &daemon->second : nullptr);
      daemon = model.daemons
                   .insert_or_assign(id, UsageModel::Daemon{load.report->capacity_bytes, other_bytes, 0,
                                                            analyzer.find_daemon(id)->up()})
                   .first;
    }
    if (daemon == model.daemons.end()) continue;
    daemon->second.projected_bytes = daemon->second.other_bytes + round_bytes(factor * load.placed_bytes);
  }
  return model;
}

pb::UsageSummary encode_summary(const UsageModel& model) {
  pb::UsageSummary summary;
  for (const auto& [id, daemon] : model.daemons) {
    summary.add_daemon_ids(id);
    summary.add_capacity_bytes(static_cast<float>(daemon.capacity_bytes));
    summary.add_other_bytes(static_cast<float>(daemon.other_bytes));
  }
  for (const auto& [id, pool] : model.pools) (*summary.mutable_pool_bytes())[id] = pool.total_bytes;
  return summary;
}

UsageModel decode_summary(const pb::UsageSummary& summary) {
  UsageModel model{.is_summary = true};
  const int count = std::min({summary.daemon_ids_size(), summary.capacity_bytes_size(), summary.other_bytes_size()});
  for (int index = 0; index < count; ++index) {
    model.daemons[summary.daemon_ids(index)] = {std::max<uint64_t>(round_bytes(summary.capacity_bytes(index)), 1),
                                                round_bytes(summary.other_bytes(index))};
  }
  for (const auto& [id, total_bytes] : summary.pool_bytes()) model.pools[id] = {total_bytes};
  return model;
}

}  // namespace clustermap::controller
