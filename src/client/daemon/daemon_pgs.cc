#include <algorithm>
#include <bit>
#include <map>

#include "client/daemon/block_candidates.h"
#include "client/daemon/pg_candidates.h"
#include "client/past/interval_state.h"
#include "map/placement.h"
#include "protocol/epoch_codec.h"

namespace clustermap::inline v1 {

uint32_t compute_ancestor_pg(uint32_t pg, uint32_t pg_count) { return map::compute_ancestor_pg(pg, pg_count); }

class DaemonPgs::Implementation {
 public:
  using IntervalStates = std::map<PgId, client::IntervalState>;

  explicit Implementation(DaemonId daemon_id) : daemon_id_(daemon_id) {}

  const IntervalStates& get_states() const { return states_; }

  PgChanges update_map(const ClusterMap& map) {
    const ClusterMap previous_map = std::exchange(map_, map);
    const bool was_complete = std::exchange(is_complete_, false);
    PgChanges changes;
    // Skipped epochs may have started an interval and then restored the previous state.
    const bool has_gap = map.get_epoch() != complete_epoch_ && map.get_epoch() != complete_epoch_ + 1;
    // An exception may have interrupted an update of the candidates.
    if (!was_complete) candidates_.clear();
    if (!was_complete || has_gap || !client::has_same_placement_sections(previous_map, map)) {
      update_named_pgs(previous_map);
      IntervalStates states = compute_states();
      changes = compare_states(states, has_gap);
      states_ = std::move(states);
    }
    is_complete_ = true;
    complete_epoch_ = map.get_epoch();
    return changes;
  }

 private:
  const RecordSet& get_records() const { return map_.get_state().contents.records; }

  void update_named_pgs(const ClusterMap& previous_map) {
    const auto& state = map_.get_state();
    if (client::is_successor(previous_map, map_) &&
        state.contents.parent_hash == previous_map.get_state().contents.hash) {
      // The delta's own copy of a value is not aligned.
      for (const auto& [key, value] : state.delta->get_writes()) {
        if (key.starts_with(map::kOverridePrefix) || key.starts_with(map::kActingGroupPrefix)) {
          index_record(key, get_records().find_record(key));
        }
      }
      return;
    }
    named_pgs_.clear();
    for (const std::string_view prefix : {map::kOverridePrefix, map::kActingGroupPrefix}) {
      get_records().scan_records(prefix, prefix, [this](std::string_view key, std::string_view value) {
        index_record(key, value);
        return true;
      });
    }
  }

  void index_record(std::string_view key, std::optional<std::string_view> value) {
    std::vector<PgId> pgs;
    if (value && key.starts_with(map::kOverridePrefix)) {
      const auto* record = map::decode_record<fb::Override>(*value);
      if (record != nullptr && std::ranges::count(*record->daemons(), daemon_id_) > 0) {
        pgs.push_back({record->pool_id(), record->pg()});
      }
    } else if (value && key.starts_with(map::kActingGroupPrefix)) {
      const auto* group = map::decode_record<fb::ActingGroup>(*value);
      if (group != nullptr && group->daemons() != nullptr && std::ranges::count(*group->daemons(), daemon_id_) > 0) {
        for (const map::ActingSet& set : map::list_acting_sets(*group)) {
          if (std::ranges::count(set.daemons, daemon_id_) > 0) pgs.push_back({group->pool_id(), set.pg});
        }
      }
    }
    if (const auto entry = named_pgs_.find(key); entry != named_pgs_.end()) named_pgs_.erase(entry);
    if (!pgs.empty()) named_pgs_.emplace(key, std::move(pgs));
  }

  std::vector<uint32_t> list_candidates(const fb::Pool& pool) {
    const map::TopologyViews topology = client::get_topology(get_records(), map::to_view(pool.device_class()));
    auto& [version_1, version_2] = candidates_.try_emplace(pool.id(), daemon_id_, daemon_id_).first->second;
    std::vector<uint32_t> pgs;
    if (pool.placement_version() > 1) pgs = version_2.update_pgs(topology.blocks, pool);
    if (map::uses_version_1(pool, 0))
      std::ranges::copy(version_1.update_pgs(topology.hosts, pool), std::back_inserter(pgs));
    for (const auto& [key, ids] : named_pgs_) {
      for (const PgId id : ids) {
        if (id.pool_id == pool.id() && id.pg < pool.pg_count()) pgs.push_back(id.pg);
      }
    }
    // A PG that is placed like its parent has its parent's seed and override.
    const uint32_t placement_pg_count = map::get_placement_pg_count(pool);
    for (size_t index = 0; placement_pg_count < pool.pg_count() && index < pgs.size(); ++index) {
      const uint64_t parent = pgs[index];
      for (uint64_t bit = std::bit_ceil(parent + 1); parent + bit < pool.pg_count(); bit *= 2) {
        if (parent + bit >= placement_pg_count) pgs.push_back(static_cast<uint32_t>(parent + bit));
      }
    }
    std::ranges::sort(pgs);
    pgs.erase(std::ranges::unique(pgs).begin(), pgs.end());
    return pgs;
  }

  IntervalStates compute_states() {
    std::erase_if(candidates_, [this](const auto& entry) { return !map_.find_pool(entry.first); });
    IntervalStates states;
    for (const PoolInfo& pool : map_.list_pools()) {
      map_.locate_pg(pool.id, 0);  // Throws if this library cannot place the pool.
      for (const uint32_t pg :
           list_candidates(*map::find_decoded<fb::Pool>(get_records(), map::make_pool_key(pool.id)))) {
        PgMapping mapping = map_.get_pg_mapping(pool.id, pg);
        if (std::ranges::count(mapping.daemons, daemon_id_) + std::ranges::count(mapping.acting, daemon_id_) == 0)
          continue;
        states.emplace_hint(states.end(), PgId{pool.id, pg}, client::make_interval_state(map_, std::move(mapping)));
      }
    }
    return states;
  }

  PgChanges compare_states(const IntervalStates& states, bool has_gap) const {
    PgChanges changes;
    for (const auto& [id, state] : states) {
      const auto previous = states_.find(id);
      if (previous == states_.end()) {
        changes.added.push_back(id);
      } else if (has_gap || !state.is_same_interval(previous->second)) {
        changes.changed.push_back(id);
      }
    }
    for (const auto& [id, state] : states_) {
      if (!states.contains(id)) changes.removed.push_back(id);
    }
    return changes;
  }

  const DaemonId daemon_id_;
  ClusterMap map_;
  bool is_complete_ = true;   // `states_` is that of `map_`.
  Epoch complete_epoch_ = 0;  // That of `states_`.
  // By key, for each override and group of acting sets that names the daemon.
  std::map<std::string, std::vector<PgId>, std::less<>> named_pgs_;
  std::map<PoolId, std::pair<client::PgCandidates, client::BlockCandidates>> candidates_;
  IntervalStates states_;
};

DaemonPgs::DaemonPgs(DaemonId daemon_id) : implementation_(std::make_unique<Implementation>(daemon_id)) {}
DaemonPgs::DaemonPgs(DaemonPgs&&) noexcept = default;
DaemonPgs& DaemonPgs::operator=(DaemonPgs&&) noexcept = default;
DaemonPgs::~DaemonPgs() = default;

PgChanges DaemonPgs::update_map(const ClusterMap& map) { return implementation_->update_map(map); }

std::vector<PgId> DaemonPgs::list_pgs() const {
  std::vector<PgId> pgs;
  for (const auto& [id, state] : implementation_->get_states()) pgs.push_back(id);
  return pgs;
}

}  // namespace clustermap::inline v1
