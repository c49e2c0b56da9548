#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cmath>
#include <span>
#include <vector>

#include "balancer/movement.h"
#include "balancer/usage.h"
#include "map/copies.h"
#include "map/placement_rule.h"

namespace clustermap::balancer {

// Where every copy of every PG is placed, as a plan changes it. It refers to the records from which it was built.
struct PgTable {
  static constexpr uint64_t kMaxPgCount = 1 << 21;
  using DaemonIndexes = absl::InlinedVector<uint32_t, 6>;

  // A daemon that is in, and has a nonzero weight before or after the plan.
  struct Daemon {
    const fb::Daemon* record;
    DaemonId id;
    uint64_t weight;  // After the plan.
    map::DomainHashes domains;
    uint32_t class_index;
    bool can_receive;
    double free_bytes = INFINITY;  // What it may still gain. Only a plan makes this negative.
    std::vector<uint32_t> pg_indexes{};
    // See assign_loads().
    double load = 0;
    double target_load = 0;
    double tolerance = 0;  // The load of a typical PG of its pools, or 0 if none has a share for it.

    double get_deviation() const { return load - target_load; }
  };
  struct Pool {
    const fb::Pool* record;
    uint32_t class_index;  // 0 for every class.
    uint32_t first_pg_index;
    map::PlacementRule rule{*record};
    map::PlacementRule version_1_rule{record->size(), map::get_version_1_domain(*record)};
    bool fills_sites = false;  // Each site has as many copies of a PG as the rule permits, so none can leave its site.
    double mean_bytes = 0;     // Of one copy.
    double load_per_weight = 0;

    bool is_erasure() const { return record->erasure_k() > 0; }
    bool has_class(const Daemon& daemon) const { return class_index == 0 || class_index == daemon.class_index; }
  };
  struct Pg {
    uint32_t pool_index;
    uint32_t number;
    float bytes = 0;  // Of one copy.
    float load = 0;   // Of one copy. See assign_loads().
    // It has `size` daemons, so an override can name them. Otherwise it is listed where the final weights place it.
    bool is_complete = false;
    // Also, it has no failed daemon and no temporary acting set, and no other PG of a split would move with it.
    bool is_stable = false;
    bool is_pinned = false;  // By an override.
    bool uses_version_1 = false;
    DaemonIndexes daemon_indexes{};                 // In the order of its placement.
    const fb::Override* override_record = nullptr;  // Null if it has none of its own.
    // Its placement at the final weights without an override, if it has one or if those weights may move it.
    std::vector<DaemonId> computed_ids{};
  };

  // `final_records` differ from their base only in weights. `pool_records` have at most kMaxPgCount PGs in all.
  PgTable(const ChangedRecords& final_records, const Usage& usage, std::span<const fb::Pool* const> pool_records);

  std::span<Pg> get_pgs(const Pool& pool) { return {pgs.data() + pool.first_pg_index, pool.record->pg_count()}; }
  std::optional<uint32_t> find_daemon_index(DaemonId id) const;
  map::DaemonList list_ids(const DaemonIndexes& indexes) const;
  // Whether the rule and the device class permit daemon `target` in place of `source`.
  bool permits_move(const Pg& pg, uint32_t source, uint32_t target) const;
  // Whether that move leaves a pinned PG no further from the rule and the device class than it was before the plan.
  bool permits_pinned_move(uint32_t pg_index, uint32_t source, uint32_t target) const;
  void set_daemons(uint32_t pg_index, const DaemonIndexes& indexes);

  std::vector<Daemon> daemons;
  std::vector<Pool> pools;
  std::vector<Pg> pgs;
  absl::flat_hash_map<uint32_t, DaemonIndexes> initial_placements;  // By the index of each PG that the plan changed.
  size_t copy_count = 0;

 private:
  uint32_t get_class_index(std::string_view device_class);
  void add_daemons(const ChangedRecords& final_records, const Usage& usage);
  DaemonIndexes list_indexes(const map::DaemonList& ids) const;
  void add_pool(const ChangedRecords& final_records, const TopologyChange& change, const fb::Pool& record,
                std::span<const float> copy_bytes);
  void place_pg(const ChangedRecords& final_records, const TopologyChange& change, uint32_t pg_index);

  absl::flat_hash_map<uint32_t, uint32_t> daemon_indexes_;  // By id.
  absl::flat_hash_map<std::string_view, uint32_t> class_indexes_{{std::string_view(), 0}};
};

using map::has_failed;

}  // namespace clustermap::balancer
