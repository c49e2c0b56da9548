#include "controller/past_placements.h"

#include "map/placement_inputs.h"

namespace clustermap::controller {
namespace {

using Topologies = std::map<std::string, map::Topology, std::less<>>;  // By device class.

struct TrackedPg : PgSinceEpoch {
  // It may have an override or an acting set, which the placement filter does not know. Absent until it is needed.
  std::optional<bool> is_pinned{};
};

// The step from one version back to its predecessor.
class VersionStep {
 public:
  // `topologies` are some of those of `version`.
  VersionStep(const PlacementVersion& previous, const PlacementVersion& version, Topologies topologies)
      : changed_keys_(*version.changed_keys),
        daemon_keys_(list_keys(map::kDaemonPrefix)),
        previous_records_(previous.sections),
        records_(version.sections),
        topologies_(std::move(topologies)) {}

  void visit_pool(PoolId id, std::vector<TrackedPg>& pgs, const PastPlacementVisitor& visitor) {
    const auto* pool = map::find_decoded<fb::Pool>(previous_records_, map::make_pool_key(id));
    if (pool == nullptr) {
      for (const TrackedPg& entry : pgs) visitor(id, {entry.pg, {}, {}, {}});
      return;
    }
    const bool has_new_rule = !map::has_same_rule(pool, map::find_decoded<fb::Pool>(records_, map::make_pool_key(id)));
    const std::set<uint32_t> overridden_pgs = list_key_numbers(map::make_override_prefix(id));
    const std::set<uint32_t> acting_groups = list_key_numbers(map::make_acting_group_prefix(id));
    const std::string device_class(map::to_view(pool->device_class()));
    const map::Topology& topology = get_previous_topology(device_class);
    if (!has_new_rule && overridden_pgs.empty() && acting_groups.empty() && daemon_keys_.empty()) return;
    const map::PlacementFilter& filter =
        filters_.try_emplace(device_class, topology, topologies_.at(device_class)).first->second;
    for (TrackedPg& entry : pgs) {
      // A PG that is placed like its parent also has its parent's override.
      const bool follows_parent = entry.pg >= map::get_placement_pg_count(*pool);
      if (has_new_rule || overridden_pgs.contains(entry.pg) || (follows_parent && !overridden_pgs.empty()) ||
          acting_groups.contains(map::get_first_group_pg(entry.pg))) {
        entry.is_pinned.reset();
      } else if (daemon_keys_.empty() ||
                 !(follows_parent || is_pinned(id, entry) || filter.may_move_pg(*pool, entry.pg))) {
        continue;
      }
      const Result<map::Placement> placement = map::locate_pg(previous_records_, topology, *pool, entry.pg);
      visitor(id, placement ? *placement : map::Placement{entry.pg, {}, {}, {}});
    }
  }

  Topologies take_previous_topologies() { return std::move(previous_topologies_); }

 private:
  std::vector<std::string_view> list_keys(std::string_view prefix) const {
    std::vector<std::string_view> keys;
    for (auto key = changed_keys_.lower_bound(prefix); key != changed_keys_.end() && key->starts_with(prefix); ++key)
      keys.emplace_back(*key);
    return keys;
  }

  std::set<uint32_t> list_key_numbers(std::string_view prefix) const {
    std::set<uint32_t> numbers;
    for (const std::string_view key : list_keys(prefix)) numbers.insert(map::parse_key_number(key));
    return numbers;
  }

  bool is_pinned(PoolId pool_id, TrackedPg& entry) const {
    if (!entry.is_pinned) {
      entry.is_pinned = previous_records_.find_record(map::make_override_key(pool_id, entry.pg)) ||
                        !map::find_acting_set(previous_records_, pool_id, entry.pg).daemons.empty();
    }
    return *entry.is_pinned;
  }

  const map::Topology& get_previous_topology(const std::string& device_class) {
    const map::Topology& current = topologies_.try_emplace(device_class, records_, device_class).first->second;
    const auto [entry, is_new] = previous_topologies_.try_emplace(device_class, current);
    if (!is_new) return entry->second;
    for (const std::string_view key : daemon_keys_) {
      entry->second.update_daemon(map::find_decoded<fb::Daemon>(records_, key),
                                  map::find_decoded<fb::Daemon>(previous_records_, key));
    }
    return entry->second;
  }

  const PlacementVersion::KeySet& changed_keys_;
  const std::vector<std::string_view> daemon_keys_;
  const RecordSet& previous_records_;
  const RecordSet& records_;
  Topologies topologies_;
  Topologies previous_topologies_;
  std::map<std::string, map::PlacementFilter, std::less<>> filters_;
};

}  // namespace

void visit_past_placements(std::span<const PlacementVersion> versions,
                           const std::map<PoolId, std::vector<PgSinceEpoch>>& pgs,
                           const PastPlacementVisitor& visitor) {
  std::map<PoolId, std::vector<TrackedPg>> pools;
  for (const auto& [id, entries] : pgs) {
    for (const PgSinceEpoch& entry : entries) pools[id].push_back({entry});
  }
  Topologies topologies;
  for (; versions.size() > 1 && !pools.empty(); versions = versions.first(versions.size() - 1)) {
    VersionStep step(versions[versions.size() - 2], versions.back(), std::move(topologies));
    for (auto& [id, entries] : pools) {
      std::erase_if(entries, [&](const TrackedPg& entry) { return entry.first_epoch >= versions.back().first_epoch; });
      if (!entries.empty()) step.visit_pool(id, entries, visitor);
    }
    std::erase_if(pools, [](const auto& pool) { return pool.second.empty(); });
    topologies = step.take_previous_topologies();
  }
}

}  // namespace clustermap::controller
