#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "map/placement.h"
#include "records/record_set.h"

namespace clustermap::controller {

// Returns the keys under `prefix` whose values differ, in ascending order. They refer to the memory of the arguments.
std::vector<std::string_view> list_changed_keys(const RecordSet& previous, const RecordSet& current,
                                                std::string_view prefix);

// A set of daemons with false positives, whose lookup is cheap enough for each copy of each PG.
class DaemonFilter {
 public:
  void add_daemon(DaemonId id) { bits_[id % kBitCount] = is_used_ = true; }
  bool is_empty() const { return !is_used_; }
  bool may_contain(DaemonId id) const { return bits_[id % kBitCount]; }
  bool may_contain_any(const auto& ids) const {
    return is_used_ && std::any_of(ids.begin(), ids.end(), [this](DaemonId id) { return may_contain(id); });
  }

 private:
  static constexpr size_t kBitCount = 1 << 18;

  std::vector<bool> bits_ = std::vector<bool>(kBitCount);
  bool is_used_ = false;
};

// The placements of one pool.
class PoolPlacements {
 public:
  PoolPlacements() = default;
  explicit PoolPlacements(const fb::Pool& pool);

  // Empty if the PG cannot be placed.
  map::Placement get_placement(uint32_t pg) const;
  // Whether a daemon of the PG, or of its temporary acting set, may be in `filter`.
  bool may_use_daemon(uint32_t pg, const DaemonFilter& filter) const;
  // The same for one daemon, without false positives.
  bool uses_daemon(uint32_t pg, DaemonId id) const;
  bool is_full(uint32_t pg) const {
    return std::ranges::count(get_daemon_ids().subspan(size_t{pg} * size_, size_), map::kNoDaemon) == 0;
  }
  // The daemons of all PGs, with map::kNoDaemon for each copy that has none.
  std::span<const DaemonId> get_daemon_ids() const { return daemon_ids_; }
  // For a PG whose daemons and acting set are unchanged. `up_states` may omit any daemon.
  void update_up_states(uint32_t pg, const absl::flat_hash_map<DaemonId, bool>& up_states);
  void set_placement(map::Placement placement);

  // By PG: it or one of its daemons may have changed in the last update of the table.
  std::vector<bool> is_updated;
  // By PG. See controller/score_cutoff.h.
  std::vector<float> cutoffs;
  std::vector<uint64_t> seeds;
  // By PG, if it has any: the daemons that its override names and its placement lacks.
  absl::flat_hash_map<uint32_t, std::vector<DaemonId>> unplaced_ids;

 private:
  uint32_t size_ = 0;
  bool is_erasure_ = false;
  std::vector<DaemonId> daemon_ids_;  // `size_` elements for each PG, padded with map::kNoDaemon.
  std::vector<uint64_t> up_masks_;    // By PG. Bit N is for element N.
  absl::flat_hash_map<uint32_t, map::DaemonList> acting_sets_;
};

// The placement of every PG. An update places only the PGs that the changes since the previous one can affect.
class PlacementTable {
 public:
  // Omits the pools that `includes_pool` rejects. Returns false after `is_cancelled`, and then lacks the pools that it
  // has not finished, until the next update. Both functions may be null.
  bool update_placements(const RecordSet& records, const std::function<bool(PoolId)>& includes_pool = nullptr,
                         const std::function<bool()>& is_cancelled = nullptr);

  const std::map<PoolId, PoolPlacements>& get_pools() const { return pools_; }
  // That of a pool of get_pools().
  const map::Topology& get_topology(const fb::Pool& pool) const;
  // `id` is that of a pool in the records of the last update.
  const PoolPlacements& get_pool(PoolId id) const { return pools_.at(id); }
  // The number of placements that all updates have computed.
  uint64_t get_computed_count() const { return computed_count_; }

 private:
  struct Changes;

  Changes find_changes(const RecordSet& records) const;
  void update_topologies(const RecordSet& records, Changes& changes);
  void mark_pinned_pgs(const RecordSet& records, const Changes& changes);
  bool update_pool(const RecordSet& records, const fb::Pool& pool, const Changes& changes,
                   const std::function<bool()>& is_cancelled);

  RecordSet records_;
  std::map<std::string, map::Topology, std::less<>> topologies_;  // By device class.
  std::map<PoolId, PoolPlacements> pools_;
  uint64_t computed_count_ = 0;
};

}  // namespace clustermap::controller
