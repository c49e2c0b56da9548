#include "balancer/movement.h"

#include <algorithm>

#include "map/keys.h"
#include "map/placement.h"
#include "map/placement_filter.h"
#include "map/record_codec.h"

namespace clustermap::balancer {
namespace {

// The order of replicas decides only the primary, and that of erasure shards their contents.
void add_pg_movement(PoolMovement& movement, bool is_erasure_pool, const map::DaemonList& previous,
                     const map::DaemonList& current) {
  const auto has_copy = [is_erasure_pool](const map::DaemonList& daemons, size_t index, DaemonId id) {
    return is_erasure_pool ? index < daemons.size() && daemons[index] == id : std::ranges::count(daemons, id) > 0;
  };
  const uint64_t previous_moved_count = movement.moved_count;
  for (size_t index = 0; index < current.size(); ++index) {
    if (!current[index] || has_copy(previous, index, *current[index])) continue;
    ++movement.copy_changes[*current[index]];
    ++movement.moved_count;
  }
  for (size_t index = 0; index < previous.size(); ++index) {
    if (previous[index] && !has_copy(current, index, *previous[index])) --movement.copy_changes[*previous[index]];
  }
  if (movement.moved_count > previous_moved_count) ++movement.moved_pg_count;
}

PoolMovement compute_pool_movement(const ChangedRecords& records, const fb::Pool& pool) {
  PoolMovement movement{pool.name()->str(), uint64_t{pool.pg_count()} * pool.size()};
  const RecordReader& base = records.get_base();
  const map::Topology previous_topology(base, map::to_view(pool.device_class()));
  const map::Topology topology(records, map::to_view(pool.device_class()));
  const map::PlacementFilter filter(previous_topology, topology);
  for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
    const std::string override_key = map::make_override_key(pool.id(), pg);
    if (pg < map::get_placement_pg_count(pool) && !filter.may_move_pg(pool, pg) && !base.find_record(override_key) &&
        !records.find_record(override_key)) {
      continue;
    }
    const auto previous = map::locate_pg(base, previous_topology, pool, pg);
    const auto current = map::locate_pg(records, topology, pool, pg);
    if (previous && current) add_pg_movement(movement, pool.erasure_k() > 0, previous->daemons, current->daemons);
  }
  return movement;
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

std::vector<PoolMovement> compute_movement(const ChangedRecords& records) {
  std::vector<PoolMovement> pools;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* pool = map::decode_record<fb::Pool>(value)) pools.push_back(compute_pool_movement(records, *pool));
    return true;
  });
  return pools;
}

}  // namespace clustermap::balancer
