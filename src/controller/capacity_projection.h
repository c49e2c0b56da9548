#pragma once

#include <memory>
#include <optional>

#include "controller/daemon_loads.h"
#include "controller/placement_table.h"
#include "protocol/epoch_codec.h"

namespace clustermap::controller {

// Judges one change of placement, alone and exactly, by the usage that it leaves on each daemon. Does no I/O.
//
// A change fits if no daemon that gains data ends above `move_limit_percent`. So that a cluster which is above that
// limit can be relieved, it also fits if none of them reaches `full_percent`, and the excess over the limit
// decreases. That is the sum of the squared percentages above it, by capacity, so evening the usage out decreases it.
// In both cases, no daemon may exceed `full_percent` because it receives copies before it deletes others.
class CapacityProjection {
 public:
  struct Verdict {
    std::string risk{};          // Empty if the change fits.
    bool needs_reports = false;  // It fits only without the margin of an incomplete model, if at all.
  };

  // Judges `writes` on top of `forced_writes`, each with the deletions of overrides that its cleanup records will
  // cause. Places only the PGs that may differ from those of the previous call. Returns nullopt after `is_cancelled`.
  std::optional<Verdict> judge_change(const std::shared_ptr<const UsageModel>& model, RecordSet records,
                                      const Writes& forced_writes, const Writes& writes,
                                      const std::function<bool()>& is_cancelled);
  // Places all PGs of `records`, so that the next judge_change() need not.
  void prepare_placements(const std::shared_ptr<const UsageModel>& model, const RecordSet& records);

 private:
  // The placements that `loads_` sums.
  struct SummedPool {
    uint32_t pg_count = 0;
    std::vector<DaemonId> daemon_ids{};

    std::span<const DaemonId> get_ids(uint32_t pg) const {
      return std::span(daemon_ids).subspan(pg * (daemon_ids.size() / pg_count), daemon_ids.size() / pg_count);
    }
  };

  void set_model(const std::shared_ptr<const UsageModel>& model);
  // Returns false after `is_cancelled`, which may be null.
  bool update_loads(const RecordSet& records, const std::function<bool()>& is_cancelled);
  void add_pool(PoolId id, int sign);
  void update_pool(PoolId id, const PoolPlacements& placements);

  std::shared_ptr<const UsageModel> model_;
  PlacementTable placements_;                  // Only of the pools with data.
  std::map<PoolId, SummedPool> summed_pools_;  // Likewise.
  DaemonLoads loads_;
};

}  // namespace clustermap::controller
