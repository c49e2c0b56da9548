#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "base/ids.h"
#include "map/records_generated.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::controller {

class PgAnalyzer;

// What the status reports say about sizes, in a form that does not depend on placement: once all moves have ended, a
// daemon uses its `other_bytes` plus the bytes of the copies that are placed on it. So the model predicts the usage on
// any map, and counts the moves in flight without listing them.
struct UsageModel {
  struct Daemon {
    uint64_t capacity_bytes = 0;
    uint64_t other_bytes = 0;      // What no PG accounts for.
    uint64_t projected_bytes = 0;  // On the map of the analysis.
    bool is_reported = false;      // It is up, and its report is current.
  };
  // The sizes are those of one replica or shard, with the overhead that the daemons' usage shows.
  struct Pool {
    double total_bytes = 0;           // Of one copy of each PG.
    std::vector<float> copy_bytes{};  // By PG. Empty in a summary, whose PGs share `total_bytes` by their hash ranges.

    uint64_t get_mean_copy_bytes() const;
  };

  // `pool` may have split since the analysis. Returns 0 for a pool that was created since.
  uint64_t get_copy_bytes(const fb::Pool& pool, uint32_t pg) const;

  absl::flat_hash_map<DaemonId, Daemon> daemons{};  // Those with a known capacity.
  std::map<PoolId, Pool> pools{};
  bool is_complete = true;  // No report is missing that may only be on its way.
  bool is_summary = false;  // It comes from the previous leader.
};

// The PGs of `analyzer` must be up to date. `previous`, which may be null, is the result of the previous call.
// Takes time in proportion to the number of PG copies.
UsageModel build_usage_model(const PgAnalyzer& analyzer, const UsageModel* previous);

// A summary lets the next leader judge changes before its first reports arrive.
pb::UsageSummary encode_summary(const UsageModel& model);
UsageModel decode_summary(const pb::UsageSummary& summary);

}  // namespace clustermap::controller
