#include "controller/placement_table.h"

#include "controller/score_cutoff.h"
#include "map/placement_filter.h"
#include "map/placement_inputs.h"

namespace clustermap::controller {
namespace {

constexpr uint64_t kCancellationInterval = 256;  // In placements.

void place_pg(PoolPlacements& placements, const RecordSet& records, map::TopologyViews topology, const fb::Pool& pool,
              uint32_t pg) {
  auto located = map::locate_pg(records, topology, pool, pg);
  const bool is_located = static_cast<bool>(located);
  map::Placement placement = is_located ? *std::move(located) : map::Placement{pg, {}, {}, {}};
  const auto entry = map::find_pg_override(records, pool, pg);
  const std::span<const uint32_t> override_ids = entry ? entry->daemon_ids : std::span<const uint32_t>();
  placements.cutoffs[pg] = is_located ? compute_cutoff(topology.blocks, pool, placement, override_ids) : kNoCutoff;
  placements.unplaced_ids.erase(pg);
  for (const uint32_t id : override_ids) {
    if (id != map::kNoDaemon && std::ranges::count(placement.daemons, std::optional<DaemonId>(id)) == 0)
      placements.unplaced_ids[pg].emplace_back(id);
  }
  placements.set_placement(std::move(placement));
  placements.is_updated[pg] = true;
}

bool has_location(const map::Topology& topology, DaemonId id, const map::DomainHashes& domains) {
  const auto* daemon = map::TopologyViews(topology).blocks.find_daemon(id);
  return daemon != nullptr && daemon->domains == domains;
}

}  // namespace

std::vector<std::string_view> list_changed_keys(const RecordSet& previous, const RecordSet& current,
                                                std::string_view prefix) {
  const Section section = get_section(prefix);
  if (previous.get_section_digest(section) == current.get_section_digest(section)) return {};
  std::vector<std::pair<std::string_view, std::string_view>> previous_records;
  const auto is_same_memory = [](std::string_view left, std::string_view right) {
    return left.data() == right.data() && left.size() == right.size();
  };
  previous.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    previous_records.emplace_back(key, value);
    return true;
  });
  std::vector<std::string_view> keys;
  auto record = previous_records.begin();
  current.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    // Two versions of a section share most records.
    if (record != previous_records.end() && is_same_memory(record->first, key) &&
        is_same_memory(record->second, value)) {
      ++record;
      return true;
    }
    for (; record != previous_records.end() && record->first < key; ++record) keys.push_back(record->first);
    if (record == previous_records.end() || record->first != key || (record++)->second != value) keys.push_back(key);
    return true;
  });
  for (; record != previous_records.end(); ++record) keys.push_back(record->first);
  return keys;
}

PoolPlacements::PoolPlacements(const fb::Pool& pool)
    : is_updated(pool.pg_count(), true),
      cutoffs(pool.pg_count(), kNoCutoff),
      size_(std::min(pool.size(), map::kMaxPlacementSize)),
      is_erasure_(pool.erasure_k() > 0),
      daemon_ids_(size_t{size_} * pool.pg_count()),
      up_masks_(pool.pg_count()) {
  seeds.reserve(pool.pg_count());
  for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) seeds.push_back(compute_seed(pool, pg));
}

map::Placement PoolPlacements::get_placement(uint32_t pg) const {
  map::Placement placement{
      pg, map::decode_daemon_list(std::span(daemon_ids_).subspan(size_t{pg} * size_, size_)), {}, {}};
  if (!is_erasure_) std::erase(placement.daemons, std::nullopt);
  placement.up = placement.daemons;
  for (size_t index = 0; index < placement.up.size(); ++index) {
    if ((up_masks_[pg] >> index & 1) == 0) placement.up[index].reset();
  }
  if (const auto set = acting_sets_.find(pg); set != acting_sets_.end()) placement.temporary_acting = set->second;
  const map::DaemonList& acting = placement.get_acting();
  const auto primary = std::ranges::find_if(acting, [](const auto& id) { return id.has_value(); });
  if (primary != acting.end()) placement.primary = *primary;
  return placement;
}

bool PoolPlacements::may_use_daemon(uint32_t pg, const DaemonFilter& filter) const {
  if (filter.may_contain_any(std::span(daemon_ids_).subspan(size_t{pg} * size_, size_))) return true;
  const auto set = acting_sets_.empty() ? acting_sets_.end() : acting_sets_.find(pg);
  return set != acting_sets_.end() &&
         std::ranges::any_of(set->second, [&](const auto& id) { return id && filter.may_contain(*id); });
}

bool PoolPlacements::uses_daemon(uint32_t pg, DaemonId id) const {
  if (std::ranges::count(get_daemon_ids().subspan(size_t{pg} * size_, size_), id) > 0) return true;
  const auto set = acting_sets_.empty() ? acting_sets_.end() : acting_sets_.find(pg);
  return set != acting_sets_.end() && std::ranges::count(set->second, std::optional(id)) > 0;
}

void PoolPlacements::update_up_states(uint32_t pg, const absl::flat_hash_map<DaemonId, bool>& up_states) {
  for (size_t index = 0; index < size_; ++index) {
    const auto entry = up_states.find(daemon_ids_[size_t{pg} * size_ + index]);
    if (entry == up_states.end()) continue;
    up_masks_[pg] = (up_masks_[pg] & ~(uint64_t{1} << index)) | uint64_t{entry->second} << index;
  }
  is_updated[pg] = true;
}

void PoolPlacements::set_placement(map::Placement placement) {
  const uint32_t pg = placement.pg;
  placement.daemons.resize(size_);
  placement.up.resize(size_);
  up_masks_[pg] = 0;
  for (size_t index = 0; index < size_; ++index) {
    daemon_ids_[size_t{pg} * size_ + index] = map::encode_daemon_id(placement.daemons[index]);
    if (placement.up[index]) up_masks_[pg] |= uint64_t{1} << index;
  }
  acting_sets_.erase(pg);
  if (!placement.temporary_acting.empty()) acting_sets_[pg] = std::move(placement.temporary_acting);
}

struct PlacementTable::Changes {
  DaemonFilter daemons;
  DaemonFilter moved_daemons{};                     // Of `moved_ids`.
  absl::flat_hash_map<DaemonId, bool> up_states{};  // Of the other changed daemons.
  std::vector<std::string_view> daemon_keys{};
  std::vector<DaemonId> moved_ids{};  // Ascending. Without any, only the PGs of `daemons` are affected.
  std::map<std::string, map::Topology, std::less<>> previous_topologies{};  // With `moved_ids`.
};

PlacementTable::Changes PlacementTable::find_changes(const RecordSet& records) const {
  Changes changes;
  changes.daemon_keys = list_changed_keys(records_, records, map::kDaemonPrefix);
  for (const std::string_view key : changes.daemon_keys) {
    const DaemonId id(map::parse_key_number(key));
    const auto* daemon = map::find_decoded<fb::Daemon>(records, key);
    changes.daemons.add_daemon(id);
    if (map::has_same_position(map::find_decoded<fb::Daemon>(records_, key), daemon)) {
      changes.up_states[id] = daemon->up();
    } else {
      changes.moved_ids.push_back(id);
      changes.moved_daemons.add_daemon(id);
    }
  }
  return changes;
}

void PlacementTable::update_topologies(const RecordSet& records, Changes& changes) {
  if (!changes.moved_ids.empty()) changes.previous_topologies = topologies_;
  for (const std::string_view key : changes.daemon_keys) {
    for (auto& [device_class, topology] : topologies_)
      topology.update_daemon(map::find_decoded<fb::Daemon>(records_, key), map::find_decoded<fb::Daemon>(records, key));
  }
}

// An override or an acting set may name a daemon that is absent from the placement, because it is out or down.
void PlacementTable::mark_pinned_pgs(const RecordSet& records, const Changes& changes) {
  const auto mark_pgs = [this](PoolId pool_id, uint64_t first_pg, uint64_t pg_count) {
    const auto pool = pools_.find(pool_id);
    if (pool == pools_.end()) return;
    std::vector<bool>& is_updated = pool->second.is_updated;
    for (uint64_t pg = first_pg; pg < std::min(first_pg + pg_count, is_updated.size()); ++pg) is_updated[pg] = true;
  };
  const auto mark_key = [&](std::string_view key, uint32_t pg_count) {
    mark_pgs(map::parse_key_number(key.substr(0, key.rfind('/'))), map::parse_key_number(key), pg_count);
  };
  for (const std::string_view key : list_changed_keys(records_, records, map::kOverridePrefix)) mark_key(key, 1);
  for (const std::string_view key : list_changed_keys(records_, records, map::kActingGroupPrefix))
    mark_key(key, map::kActingGroupSize);
  if (changes.daemons.is_empty()) return;
  for (auto& [pool_id, pool] : pools_) {
    for (const auto& [pg, ids] : pool.unplaced_ids) {
      if (changes.daemons.may_contain_any(ids)) pool.is_updated[pg] = true;
    }
  }
  records.scan_records(map::kActingGroupPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto* group = map::decode_record<fb::ActingGroup>(value);
    if (group != nullptr && group->daemons() != nullptr && changes.daemons.may_contain_any(*group->daemons()))
      mark_key(key, map::kActingGroupSize);
    return true;
  });
}

const map::Topology& PlacementTable::get_topology(const fb::Pool& pool) const {
  return topologies_.find(map::to_view(pool.device_class()))->second;
}

bool PlacementTable::update_pool(const RecordSet& records, const fb::Pool& pool, const Changes& changes,
                                 const std::function<bool()>& is_cancelled) {
  const std::string device_class(map::to_view(pool.device_class()));
  const map::Topology& topology = topologies_.try_emplace(device_class, records, device_class).first->second;
  const auto previous_topology = changes.previous_topologies.find(device_class);
  const bool has_moved_daemons = previous_topology != changes.previous_topologies.end();
  const map::BlockTopologyView& blocks = map::TopologyViews(topology).blocks;
  std::vector<map::BlockSubset> moved_daemons;
  double max_weight = 0;
  bool has_new_location = false;  // Only a daemon in one can complete a PG that has too few.
  for (const DaemonId id : changes.moved_ids) {
    const auto* daemon = blocks.find_daemon(id);
    if (daemon == nullptr) continue;
    map::add_subset_daemon(moved_daemons, *daemon);
    max_weight = std::max(max_weight, daemon->weight);
    has_new_location |= !has_moved_daemons || !has_location(previous_topology->second, id, daemon->domains);
  }
  PoolPlacements& placements = pools_.at(pool.id());
  const uint32_t shard_count = map::get_draw_shard_count(pool);
  std::optional<map::PlacementFilter> filter;  // Constructing it compares all hosts, and most pools do not need it.
  const auto may_move_pg = [&](uint32_t pg) {
    const float cutoff = placements.cutoffs[pg];
    if (has_new_location && !placements.is_full(pg)) return true;
    if (cutoff != kNoCutoff)
      return may_precede_cutoff(moved_daemons, max_weight, placements.seeds[pg], shard_count, cutoff);
    if (!filter) filter.emplace(previous_topology->second, topology);
    return filter->may_move_pg(pool, pg);
  };
  const uint32_t placement_pg_count = map::get_placement_pg_count(pool);
  const uint32_t pg_count = pool.pg_count();
  for (uint32_t pg = 0; pg < pg_count; ++pg) {
    // A PG that is placed like its parent also has its parent's override.
    const bool follows_parent = pg >= placement_pg_count && placements.is_updated[map::compute_ancestor_pg(pg, pg)];
    if (!placements.is_updated[pg] && !follows_parent &&
        (changes.moved_ids.empty() || !placements.may_use_daemon(pg, changes.moved_daemons)) &&
        !(has_moved_daemons && may_move_pg(pg))) {
      if (!changes.up_states.empty() && placements.may_use_daemon(pg, changes.daemons))
        placements.update_up_states(pg, changes.up_states);
      continue;
    }
    place_pg(placements, records, topology, pool, pg);
    if (++computed_count_ % kCancellationInterval == 0 && is_cancelled && is_cancelled()) return false;
  }
  return true;
}

bool PlacementTable::update_placements(const RecordSet& records, const std::function<bool(PoolId)>& includes_pool,
                                       const std::function<bool()>& is_cancelled) {
  Changes changes = find_changes(records);
  update_topologies(records, changes);
  std::vector<const fb::Pool*> pools;
  std::map<PoolId, PoolPlacements> previous_pools = std::exchange(pools_, {});
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    if (pool == nullptr || key != map::make_pool_key(pool->id())) return true;
    if (includes_pool && !includes_pool(pool->id())) return true;
    pools.push_back(pool);
    auto node = previous_pools.extract(pool->id());
    if (node && map::has_same_rule(map::find_decoded<fb::Pool>(records_, key), pool)) {
      node.mapped().is_updated.assign(pool->pg_count(), false);
      pools_.insert(std::move(node));
    } else {
      pools_[pool->id()] = PoolPlacements(*pool);
    }
    return true;
  });
  mark_pinned_pgs(records, changes);
  bool is_finished = true;
  for (const fb::Pool* pool : pools) {
    is_finished = is_finished && update_pool(records, *pool, changes, is_cancelled);
    if (!is_finished) pools_.erase(pool->id());
  }
  std::erase_if(topologies_, [&](const auto& entry) {
    return std::ranges::none_of(pools, [&](auto* pool) { return map::to_view(pool->device_class()) == entry.first; });
  });
  // The other sections are larger, and this table may not be updated again for a long time.
  for (const Section section : {Section::kTopology, Section::kPools}) records_.copy_section(section, records);
  return is_finished;
}

}  // namespace clustermap::controller
