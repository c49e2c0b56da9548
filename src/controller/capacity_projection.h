#pragma once

#include <memory>

#include "controller/placement_table.h"
#include "controller/usage_model.h"

namespace clustermap::controller {

// Judges a change of placement by the usage that it leaves on each daemon. Does no I/O.
//
// A change fits if no daemon that gains data ends above `move_limit_percent`. So that a cluster which is above that
// limit can be relieved, it also fits if none of them reaches `full_percent`, and the excess over the limit
// decreases. That is the sum of the squared percentages above it, by capacity, so evening the usage out decreases it.
class CapacityProjection {
 public:
  struct Verdict {
    std::string risk{};          // Empty if the change fits.
    bool needs_reports = false;  // The model is a summary, which permits only what fits with a margin.
  };

  // Places only the PGs that may differ from those of the previous call, so `after` should follow that call's.
  Verdict judge_change(const std::shared_ptr<const UsageModel>& model, const RecordSet& before, const RecordSet& after);
  // Places all PGs of `records`, so that the first judge_change() need not.
  void prepare_placements(const RecordSet& records) { placements_.update_placements(records); }

 private:
  using PlacedBytes = absl::flat_hash_map<DaemonId, uint64_t>;
  // The placements that `placed_bytes_` sums.
  struct SummedPool {
    std::vector<uint64_t> copy_bytes{};  // By PG.
    std::vector<DaemonId> daemon_ids{};
  };

  void update_placed_bytes(const RecordSet& records);
  void sum_pool(const fb::Pool& pool);
  void replace_copies(SummedPool& summed, std::span<const DaemonId> ids);
  void remove_copies(SummedPool& summed);

  std::shared_ptr<const UsageModel> model_;
  PlacementTable placements_;
  std::map<PoolId, SummedPool> summed_pools_;
  PlacedBytes placed_bytes_;
};

}  // namespace clustermap::controller
