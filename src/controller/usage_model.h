#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <span>
#include <vector>

#include "base/ids.h"
#include "controller/types.h"
#include "map/records_generated.h"

namespace clustermap::controller {

class PgAnalyzer;

// What the status reports have said about sizes, in a form that does not depend on placement: once all moves have
// ended, a daemon uses its `other_bytes` plus the bytes of the copies that are placed on it. So the model predicts the
// usage on any map, and counts the moves in flight without listing them.
//
// Each model starts from the previous one, and changes a figure only as far as a report contradicts it.
struct UsageModel {
  using DaemonIds = absl::InlinedVector<DaemonId, 6>;
  static constexpr float kUnknownBytes = -1;

  struct Daemon {
    uint64_t capacity_bytes = 0;
    uint64_t other_bytes = 0;      // What no PG accounts for.
    uint64_t copy_bytes = 0;       // The rest of its last reported usage.
    uint64_t projected_bytes = 0;  // On the map of the analysis.
    bool is_reported = false;      // It is up, and its report is current.
    bool is_estimated = false;     // Its reports went to a leader that stored none, so its weight gives the capacity.
  };
  // A PG whose holders have changed since the last report of one of them, or of a former one.
  struct HolderChange {
    DaemonIds former_ids;
    EpochNumber epoch;
    ServiceTime time;
  };
  struct Pool {
    // By PG: the last reported size of one replica or shard, divided by the PG's share of the object hashes, so that
    // a split keeps it. kUnknownBytes if there was no report.
    std::vector<float> scaled_bytes{};
    // The sizes of one replica or shard, with the overhead that the daemons' usage shows.
    std::vector<float> copy_bytes{};  // By PG.
    double total_bytes = 0;           // Of one copy of each PG.
    // A *holder* of a PG had a complete copy by the last report that named any.
    std::vector<DaemonId> holder_ids{};
    std::vector<uint32_t> holder_offsets{};                        // Into `holder_ids`: by PG, and then the end.
    absl::flat_hash_map<uint32_t, HolderChange> holder_changes{};  // By PG.

    uint64_t get_mean_copy_bytes() const;
    // Both take the PGs of a pool that has split since to `pg_count`.
    uint64_t get_copy_bytes(uint32_t pg, uint32_t pg_count) const;
    std::span<const DaemonId> get_holder_ids(uint32_t pg) const;
  };

  // Returns null for a pool that is empty, or was created since the analysis.
  const Pool* find_pool(PoolId id) const;

  absl::flat_hash_map<DaemonId, Daemon> daemons{};  // Those that have ever reported their capacity.
  std::map<PoolId, Pool> pools{};
  // The used bytes for each byte of a copy or, if no PG has a size, for each copy.
  double overhead_factor = 0;
  bool has_pg_sizes = false;
  bool is_complete = false;       // The first reports to this leader have arrived, or are overdue.
  bool exceeds_pg_limit = false;  // No PG is examined, so the model has no sizes.
};

// The PGs of `analyzer` must be up to date. Takes time in proportion to the number of PG copies.
UsageModel build_usage_model(const PgAnalyzer& analyzer, const UsageModel& previous, bool is_complete);

}  // namespace clustermap::controller
