#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"
#include "base/result.h"
#include "map/placement_rule.h"

namespace clustermap::balancer {

// Where every copy of every PG is placed. It refers to the records from which it was built.
struct PgTable {
  static constexpr uint64_t kMaxPgCount = 1 << 21;

  // A daemon that is in with nonzero weight.
  struct Daemon {
    const fb::Daemon* record;
    map::DomainHashes domains;
    std::vector<uint32_t> pg_indexes{};
    // Its share, by weight, of the copies of each pool that may use it, within the pool's limit for a site.
    double target_count = 0;

    double get_deviation() const { return static_cast<double>(pg_indexes.size()) - target_count; }
  };
  struct Pool {
    const fb::Pool* record;
    map::PlacementRule rule{*record};
    double copies_per_weight = 0;
  };
  struct Pg {
    uint32_t pool_index;
    uint32_t number;
    // False while it has too few daemons, a failed one or a temporary acting set, and while its pool splits
    // or has pinned PGs.
    bool is_movable;
    std::vector<uint32_t> daemon_indexes;  // In the order of its placement.
    const fb::Override* override_record;   // Null if it has none.
    std::vector<DaemonId> computed_ids{};  // Its placement without the override, if it has one.
    bool has_moved = false;

    bool is_pinned() const { return override_record != nullptr && override_record->is_pinned(); }
  };

  // Returns `limit_exceeded` for more than kMaxPgCount PGs.
  static Result<PgTable> build_table(const RecordReader& records);

  // Whether daemon `target` can replace `source` in the PG.
  bool can_move(const Pg& pg, uint32_t source, uint32_t target) const;
  void move_copy(uint32_t pg_index, uint32_t source, uint32_t target);
  double get_max_deviation() const;

  std::vector<Daemon> daemons;
  std::vector<Pool> pools;
  std::vector<Pg> pgs;
  size_t copy_count = 0;
};

// A daemon that has never booted has not failed.
inline bool has_failed(const fb::Daemon& daemon) { return !daemon.up() && daemon.up_from_epoch() != 0; }

}  // namespace clustermap::balancer
