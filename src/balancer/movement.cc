#include "balancer/movement.h"

#include <algorithm>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::balancer {
namespace {

bool has_copy(const fb::Pool& pool, const map::DaemonList& daemons, size_t index, DaemonId id) {
  return pool.erasure_k() > 0 ? index < daemons.size() && daemons[index] == id : std::ranges::count(daemons, id) > 0;
}

// By PG: whether its override has changed, or may have another effect.
std::vector<bool> find_affected_overrides(const ChangedRecords& records, const TopologyChange& change,
                                          const fb::Pool& pool) {
  std::vector<bool> is_affected(pool.pg_count());
  const auto mark_pg = [&](std::string_view key, std::string_view = {}) {
    if (const uint32_t pg = map::parse_key_number(key); pg < is_affected.size()) is_affected[pg] = true;
    return true;
  };
  const std::string prefix = map::make_override_prefix(pool.id());
  for (const std::string_view key : records.list_changed_keys(prefix)) mark_pg(key);
  if (change.filter) records.get_base().scan_records(prefix, {}, mark_pg);
  return is_affected;
}

}  // namespace

std::optional<std::string_view> ChangedRecords::find_record(std::string_view key) const {
  const auto entry = values_.find(key);
  if (entry == values_.end()) return base_.find_record(key);
  return entry->second;
}

void ChangedRecords::scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const {
  base_.scan_records(prefix, first_key, [&](std::string_view key, std::string_view value) {
    const auto entry = values_.find(key);
    if (entry == values_.end()) return visitor(key, value);
    return !entry->second || visitor(key, *entry->second);
  });
}

std::vector<std::string_view> ChangedRecords::list_changed_keys(std::string_view prefix) const {
  std::vector<std::string_view> keys;
  for (auto entry = values_.lower_bound(prefix); entry != values_.end() && entry->first.starts_with(prefix); ++entry)
    keys.emplace_back(entry->first);
  return keys;
}

TopologyChange::TopologyChange(const ChangedRecords& records, std::string_view device_class)
    : previous(records.get_base(), device_class), current(previous) {
  const std::vector<std::string_view> keys = records.list_changed_keys(map::kDaemonPrefix);
  for (const std::string_view key : keys) {
    current.update_daemon(map::find_decoded<fb::Daemon>(records.get_base(), key),
                          map::find_decoded<fb::Daemon>(records, key));
  }
  if (!keys.empty()) filter.emplace(previous, current);
}

const TopologyChange& TopologyChanges::get_change(const fb::Pool& pool) {
  const std::string_view device_class = map::to_view(pool.device_class());
  return changes_.try_emplace(device_class, records_, device_class).first->second;
}

OverrideChange make_override_change(const fb::Pool& pool, uint32_t pg, const fb::Override* previous,
                                    const map::DaemonList& daemons, bool is_pinned) {
  OverrideChange change{pool.name()->str(), pool.id(), pg, {}, previous == nullptr ? 0 : previous->version(),
                        is_pinned};
  std::ranges::transform(daemons, std::back_inserter(change.daemons), map::encode_daemon_id);
  return change;
}

std::string encode_override(const OverrideChange& change) {
  return map::encode_record(fb::OverrideT{.pool_id = change.pool_id,
                                          .pg = change.pg,
                                          .daemons = {change.daemons.begin(), change.daemons.end()},
                                          .is_pinned = change.is_pinned});
}

void apply_override_change(ChangedRecords& records, const OverrideChange& change) {
  records.set_record(map::make_override_key(change.pool_id, change.pg),
                     change.daemons.empty() ? std::nullopt : std::optional(encode_override(change)));
}

std::vector<const fb::Pool*> list_pools(const RecordReader& records) {
  std::vector<const fb::Pool*> pools;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* pool = map::decode_record<fb::Pool>(value)) pools.push_back(pool);
    return true;
  });
  return pools;
}

Result<std::vector<const fb::Pool*>> select_pools(const RecordReader& records, const std::optional<std::string>& name) {
  std::vector<const fb::Pool*> pools = list_pools(records);
  if (!name) return pools;
  std::erase_if(pools, [&](const fb::Pool* pool) { return map::to_view(pool->name()) != *name; });
  if (pools.empty()) return Error{ErrorCode::kNotFound, "pool " + *name + " does not exist", "pool"};
  return pools;
}

size_t count_moved_copies(const fb::Pool& pool, const map::DaemonList& previous, const map::DaemonList& current) {
  size_t count = 0;
  for (size_t index = 0; index < current.size(); ++index)
    count += current[index] && !has_copy(pool, previous, index, *current[index]);
  return count;
}

void add_pg_movement(PoolMovement& movement, const fb::Pool& pool, const map::DaemonList& previous,
                     const map::DaemonList& current) {
  const uint64_t previous_moved_count = movement.moved_count;
  for (size_t index = 0; index < current.size(); ++index) {
    if (!current[index] || has_copy(pool, previous, index, *current[index])) continue;
    ++movement.copy_changes[*current[index]];
    ++movement.moved_count;
  }
  for (size_t index = 0; index < previous.size(); ++index) {
    if (previous[index] && !has_copy(pool, current, index, *previous[index])) --movement.copy_changes[*previous[index]];
  }
  if (movement.moved_count > previous_moved_count) ++movement.moved_pg_count;
}

PoolMovement compute_pool_movement(const ChangedRecords& records, const TopologyChange& change, const fb::Pool& pool) {
  PoolMovement movement{pool.name()->str(), uint64_t{pool.pg_count()} * pool.size()};
  const std::vector<bool> is_affected = find_affected_overrides(records, change, pool);
  for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
    if (pg < map::get_placement_pg_count(pool) && !is_affected[pg] && !change.may_move_pg(pool, pg)) continue;
    const auto previous = map::locate_pg(records.get_base(), change.previous, pool, pg);
    const auto current = map::locate_pg(records, change.current, pool, pg);
    if (previous && current) add_pg_movement(movement, pool, previous->daemons, current->daemons);
  }
  return movement;
}

std::vector<PoolMovement> compute_movement(const ChangedRecords& records) {
  TopologyChanges changes(records);
  std::vector<PoolMovement> pools;
  for (const fb::Pool* pool : list_pools(records))
    pools.push_back(compute_pool_movement(records, changes.get_change(*pool), *pool));
  return pools;
}

}  // namespace clustermap::balancer
