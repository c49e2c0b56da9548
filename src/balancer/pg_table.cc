#include "balancer/pg_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "map/keys.h"
#include "map/placement.h"
#include "map/record_codec.h"

namespace clustermap::balancer {
namespace {

using DaemonIndexes = absl::flat_hash_map<uint32_t, uint32_t>;  // By id.

bool is_eligible(const PgTable::Daemon& daemon, const PgTable::Pool& pool) {
  const std::string_view device_class = map::to_view(pool.record->device_class());
  return (device_class.empty() || device_class == map::to_view(daemon.record->device_class())) &&
         pool.rule.permits_site(daemon.domains.site);
}

// Shares `copy_count` by weight, except that no site gets more than the rule permits: the others take its excess.
void add_targets(PgTable& table, PgTable::Pool& pool, double copy_count) {
  std::map<uint64_t, double> site_weights;
  double remaining_weight = 0;
  for (const PgTable::Daemon& daemon : table.daemons) {
    if (!is_eligible(daemon, pool)) continue;
    site_weights[daemon.domains.site] += static_cast<double>(daemon.record->weight());
    remaining_weight += static_cast<double>(daemon.record->weight());
  }
  if (remaining_weight == 0) return;
  pool.copies_per_weight = copy_count / remaining_weight;
  std::vector<std::pair<uint64_t, double>> sites(site_weights.begin(), site_weights.end());
  std::ranges::sort(sites, std::greater(), [](const auto& site) { return std::pair(site.second, site.first); });
  const double max_site_count = static_cast<double>(pool.rule.get_site_limit()) * pool.record->pg_count();
  std::map<uint64_t, double> ratios;  // Copies per weight, by site.
  for (const auto& [site, weight] : sites) {
    ratios[site] = std::min(copy_count / remaining_weight, max_site_count / weight);
    copy_count -= ratios[site] * weight;
    remaining_weight -= weight;
  }
  for (PgTable::Daemon& daemon : table.daemons) {
    if (is_eligible(daemon, pool))
      daemon.target_count += ratios[daemon.domains.site] * static_cast<double>(daemon.record->weight());
  }
}

void add_pg(PgTable& table, const DaemonIndexes& indexes, PgTable::Pg pg, const map::Placement& placement) {
  const fb::Pool& pool = *table.pools[pg.pool_index].record;
  pg.is_movable = placement.temporary_acting.empty() && map::get_placement_pg_count(pool) == pool.pg_count() &&
                  pool.pinned_pg_count() == 0;
  for (const std::optional<DaemonId> id : placement.daemons) {
    const auto index = id ? indexes.find(*id) : indexes.end();
    if (index == indexes.end()) continue;
    PgTable::Daemon& daemon = table.daemons[pg.daemon_indexes.emplace_back(index->second)];
    daemon.pg_indexes.push_back(table.pgs.size());
    pg.is_movable = pg.is_movable && !has_failed(*daemon.record);
  }
  pg.is_movable = pg.is_movable && pg.daemon_indexes.size() == pool.size();
  table.copy_count += pg.daemon_indexes.size();
  table.pgs.push_back(std::move(pg));
}

void add_pool(PgTable& table, const DaemonIndexes& indexes, const RecordReader& records, uint32_t pool_index) {
  const fb::Pool& pool = *table.pools[pool_index].record;
  const map::Topology topology(records, map::to_view(pool.device_class()));
  const size_t previous_copy_count = table.copy_count;
  for (uint32_t number = 0; number < pool.pg_count(); ++number) {
    const auto placement = map::locate_pg(records, topology, pool, number);
    if (!placement) return;
    PgTable::Pg pg{pool_index,
                   number,
                   false,
                   {},
                   map::find_decoded<fb::Override>(records, map::make_override_key(pool.id(), number))};
    if (pg.override_record != nullptr) {
      const auto computed_ids = map::select_daemons(topology, pool, number);
      std::ranges::transform(*computed_ids, std::back_inserter(pg.computed_ids), map::encode_daemon_id);
    }
    add_pg(table, indexes, std::move(pg), *placement);
  }
  add_targets(table, table.pools[pool_index], static_cast<double>(table.copy_count - previous_copy_count));
}

}  // namespace

Result<PgTable> PgTable::build_table(const RecordReader& records) {
  PgTable table;
  DaemonIndexes indexes;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr || !daemon->is_in() || daemon->weight() == 0) return true;
    indexes[daemon->id()] = table.daemons.size();
    table.daemons.push_back({daemon, map::hash_domains(*daemon)});
    return true;
  });
  uint64_t pg_count = 0;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* pool = map::decode_record<fb::Pool>(value))
      pg_count += table.pools.emplace_back(Pool{pool}).record->pg_count();
    return true;
  });
  if (pg_count > kMaxPgCount) {
    return Error{ErrorCode::kLimitExceeded, "the pools have " + std::to_string(pg_count) +
                                                " PGs, and the balancer takes at most " + std::to_string(kMaxPgCount)};
  }
  table.pgs.reserve(pg_count);
  for (uint32_t index = 0; index < table.pools.size(); ++index) add_pool(table, indexes, records, index);
  return table;
}

bool PgTable::can_move(const Pg& pg, uint32_t source, uint32_t target) const {
  const Pool& pool = pools[pg.pool_index];
  if (!pg.is_movable || pg.is_pinned() || !is_eligible(daemons[target], pool)) return false;
  map::UsedDomains used_domains(pool.rule);
  used_domains.try_add(daemons[target].domains);
  return std::ranges::all_of(pg.daemon_indexes, [&](uint32_t index) {
    return index == source || used_domains.try_add(daemons[index].domains);
  });
}

void PgTable::move_copy(uint32_t pg_index, uint32_t source, uint32_t target) {
  std::ranges::replace(pgs[pg_index].daemon_indexes, source, target);
  pgs[pg_index].has_moved = true;
  std::erase(daemons[source].pg_indexes, pg_index);
  daemons[target].pg_indexes.push_back(pg_index);
}

double PgTable::get_max_deviation() const {
  double deviation = 0;
  for (const Daemon& daemon : daemons) deviation = std::max(deviation, std::abs(daemon.get_deviation()));
  return deviation;
}

}  // namespace clustermap::balancer
