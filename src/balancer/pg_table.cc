#include "balancer/pg_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::balancer {
namespace {

// Whether a split places a child of `pg` like `pg`, so that an override would move both.
bool has_dependent_child(const fb::Pool& pool, uint32_t pg) {
  if (map::get_placement_pg_count(pool) == pool.pg_count()) return false;
  for (uint64_t distance = std::bit_ceil(uint64_t{pg} + 1); pg + distance < pool.pg_count(); distance *= 2) {
    if (pg + distance >= map::get_placement_pg_count(pool)) return true;
  }
  return false;
}

}  // namespace

PgTable::PgTable(const ChangedRecords& final_records, const Usage& usage,
                 std::span<const fb::Pool* const> pool_records) {
  add_daemons(final_records, usage);
  size_t pg_count = 0;
  for (const fb::Pool* pool : pool_records) pg_count += pool->pg_count();
  pgs.reserve(pg_count);
  TopologyChanges changes(final_records);
  for (const fb::Pool* pool : pool_records) {
    const auto copy_bytes = usage.copy_bytes.find(pool->id());
    add_pool(final_records, changes.get_change(*pool), *pool,
             copy_bytes == usage.copy_bytes.end() ? std::span<const float>() : copy_bytes->second);
  }
}

uint32_t PgTable::get_class_index(std::string_view device_class) {
  return class_indexes_.try_emplace(device_class, class_indexes_.size()).first->second;
}

void PgTable::add_daemons(const ChangedRecords& final_records, const Usage& usage) {
  final_records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto* record = map::decode_record<fb::Daemon>(value);
    if (record == nullptr || !record->is_in()) return true;
    if (record->weight() == 0 && map::find_decoded<fb::Daemon>(final_records.get_base(), key)->weight() == 0)
      return true;
    daemon_indexes_[record->id()] = daemons.size();
    Daemon& daemon = daemons.emplace_back(
        Daemon{record, record->id(), record->weight(), map::hash_domains(*record),
               get_class_index(map::to_view(record->device_class())),
               record->weight() > 0 && !has_failed(*record) && record->fullness() != fb::Fullness::Full});
    const auto report = usage.daemons.find(record->id());
    if (report != usage.daemons.end() && report->second.capacity_bytes > 0)
      daemon.free_bytes =
          std::max(0.0, usage.max_ratio * report->second.capacity_bytes - report->second.projected_bytes);
    return true;
  });
}

void PgTable::add_pool(const ChangedRecords& final_records, const TopologyChange& change, const fb::Pool& record,
                       std::span<const float> copy_bytes) {
  const auto pool_index = static_cast<uint32_t>(pools.size());
  Pool& pool = pools.emplace_back(
      Pool{&record, get_class_index(map::to_view(record.device_class())), static_cast<uint32_t>(pgs.size())});
  absl::flat_hash_set<uint64_t> sites;
  for (const Daemon& daemon : pool.rule.has_site_rule() ? std::span(daemons) : std::span<Daemon>()) {
    if (pool.has_class(daemon) && pool.rule.permits_site(daemon.domains.site)) sites.insert(daemon.domains.site);
  }
  pool.fills_sites = sites.size() * pool.rule.get_site_limit() == record.size();
  pgs.resize(pgs.size() + record.pg_count(), {pool_index, 0});
  const std::span<Pg> pool_pgs = get_pgs(pool);
  final_records.get_base().scan_records(map::make_override_prefix(record.id()), {},
                                        [&](std::string_view, std::string_view value) {
                                          const auto* entry = map::decode_record<fb::Override>(value);
                                          if (entry != nullptr && entry->pg() < pool_pgs.size())
                                            pool_pgs[entry->pg()].override_record = entry;
                                          return true;
                                        });
  for (uint32_t number = 0; number < record.pg_count(); ++number) {
    Pg& pg = pool_pgs[number];
    pg.number = number;
    // The reports may precede a split.
    if (!copy_bytes.empty()) pg.bytes = copy_bytes[map::compute_ancestor_pg(number, copy_bytes.size())];
    pool.mean_bytes += static_cast<double>(pg.bytes) / record.pg_count();
    place_pg(final_records, change, pool.first_pg_index + number);
  }
}

void PgTable::place_pg(const ChangedRecords& final_records, const TopologyChange& change, uint32_t pg_index) {
  Pg& pg = pgs[pg_index];
  const fb::Pool& pool = *pools[pg.pool_index].record;
  const RecordReader& records = final_records.get_base();
  const auto placement = map::locate_pg(records, change.previous, pool, pg.number);
  if (!placement) return;
  const uint32_t placement_pg_count = map::get_placement_pg_count(pool);
  pg.uses_version_1 = map::uses_version_1(pool, pg.number);
  pg.daemon_indexes = list_indexes(placement->daemons);
  pg.is_complete = pg.daemon_indexes.size() == pool.size();
  pg.is_stable = pg.is_complete && !has_dependent_child(pool, pg.number) && placement->temporary_acting.empty();
  if (pg.is_stable && placement->up != placement->daemons) {
    pg.is_stable =
        std::ranges::none_of(pg.daemon_indexes, [&](uint32_t index) { return has_failed(*daemons[index].record); });
  }
  if (pg.override_record != nullptr || pg.number >= placement_pg_count)
    pg.is_pinned = map::find_pg_override(records, pool, pg.number)->is_pinned;
  // A pin is released on the PG that has it.
  if (pg.is_pinned && pg.number >= placement_pg_count) pg.is_stable = false;
  if (pg.override_record != nullptr || change.may_move_pg(pool, pg.number)) {
    const auto computed_ids = map::select_daemons(change.current, pool, pg.number);
    std::ranges::transform(*computed_ids, std::back_inserter(pg.computed_ids), map::encode_daemon_id);
  }
  for (const uint32_t index : pg.daemon_indexes) daemons[index].pg_indexes.push_back(pg_index);
  copy_count += pg.daemon_indexes.size();
  if (pg.is_complete || !change.filter) return;
  if (const auto final_placement = map::locate_pg(final_records, change.current, pool, pg.number))
    set_daemons(pg_index, list_indexes(final_placement->daemons));
}

std::optional<uint32_t> PgTable::find_daemon_index(DaemonId id) const {
  const auto entry = daemon_indexes_.find(id);
  return entry == daemon_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

PgTable::DaemonIndexes PgTable::list_indexes(const map::DaemonList& ids) const {
  DaemonIndexes indexes;
  for (const std::optional<DaemonId> id : ids) {
    if (const auto index = id ? find_daemon_index(*id) : std::nullopt) indexes.push_back(*index);
  }
  return indexes;
}

map::DaemonList PgTable::list_ids(const DaemonIndexes& indexes) const {
  map::DaemonList ids;
  ids.reserve(indexes.size());
  for (const uint32_t index : indexes) ids.emplace_back(daemons[index].id);
  return ids;
}

bool PgTable::permits_move(const Pg& pg, uint32_t source, uint32_t target) const {
  const Pool& pool = pools[pg.pool_index];
  if (source == target || !pool.has_class(daemons[target])) return false;
  if (pool.fills_sites && !pg.uses_version_1 && !pg.is_pinned &&
      daemons[source].domains.site != daemons[target].domains.site) {
    return false;
  }
  map::UsedDomains used_domains(pg.uses_version_1 ? pool.version_1_rule : pool.rule);
  for (const uint32_t index : pg.daemon_indexes) {
    if (index != source) used_domains.add_domains(daemons[index].domains);
  }
  return used_domains.can_add(daemons[target].domains);
}

bool PgTable::permits_pinned_move(uint32_t pg_index, uint32_t source, uint32_t target) const {
  const Pg& pg = pgs[pg_index];
  const Pool& pool = pools[pg.pool_index];
  const Daemon& daemon = daemons[target];
  if (!pg.is_pinned || std::ranges::count(pg.daemon_indexes, target) > 0 ||
      (!pool.has_class(daemon) && daemon.class_index != daemons[source].class_index) ||
      (!pool.rule.permits_site(daemon.domains.site) && daemon.domains.site != daemons[source].domains.site)) {
    return false;
  }
  const auto entry = initial_placements.find(pg_index);
  const DaemonIndexes& initial = entry == initial_placements.end() ? pg.daemon_indexes : entry->second;
  const auto is_within_limit = [&](const auto& get_domain, ptrdiff_t limit) {
    for (const uint32_t index : initial)
      limit = std::max(limit, std::ranges::count(initial, get_domain(index), get_domain));
    return get_domain(source) == get_domain(target) ||
           std::ranges::count(pg.daemon_indexes, get_domain(target), get_domain) < limit;
  };
  return is_within_limit([&](uint32_t index) { return pool.rule.get_domain(daemons[index].domains); }, 1) &&
         is_within_limit([&](uint32_t index) { return daemons[index].domains.site; }, pool.rule.get_site_limit());
}

void PgTable::set_daemons(uint32_t pg_index, const DaemonIndexes& indexes) {
  Pg& pg = pgs[pg_index];
  initial_placements.try_emplace(pg_index, pg.daemon_indexes);
  for (const uint32_t index : pg.daemon_indexes) {
    if (std::ranges::count(indexes, index) > 0) continue;
    std::erase(daemons[index].pg_indexes, pg_index);
    daemons[index].load -= pg.load;
    daemons[index].free_bytes += pg.bytes;
  }
  for (const uint32_t index : indexes) {
    if (std::ranges::count(pg.daemon_indexes, index) > 0) continue;
    daemons[index].pg_indexes.push_back(pg_index);
    daemons[index].load += pg.load;
    daemons[index].free_bytes -= pg.bytes;
  }
  pg.daemon_indexes = indexes;
}

}  // namespace clustermap::balancer
