#pragma once

#include <memory>
#include <optional>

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
  using PlacedBytes = absl::flat_hash_map<DaemonId, uint64_t>;
  struct Change {
    std::optional<RecordSet> before_forced_writes{};  // Only if it has such writes, which are not judged.
    RecordSet before;
    RecordSet after;
    bool is_group = false;  // Any of its parts may fail, so none can use the space that another frees.
    // A group may have several values for a record, of which `after` has one. Then it must fit with a margin.
    // Where daemons have several weights, `after` has the lowest, and this map the highest.
    std::optional<RecordSet> after_highest_weights{};
    std::vector<std::pair<PoolId, uint32_t>> varied_pgs{};  // Those with several overrides.
    // What `before` has freed by changes that may still fail. That space counts as used.
    std::vector<std::shared_ptr<const PlacedBytes>> reserved_freed_bytes{};
  };
  struct Verdict {
    std::string risk{};          // Empty if the change fits.
    bool needs_reports = false;  // The model is a summary, which permits only what fits with a margin.
    std::shared_ptr<const PlacedBytes> freed_bytes{};  // If it fits: at least what any of its parts frees.
  };

  // Places only the PGs that may differ from those of the previous call, so `change` should follow that call's.
  Verdict judge_change(const std::shared_ptr<const UsageModel>& model, const Change& change);
  // Places all PGs of `records`, so that the first judge_change() need not.
  void prepare_placements(const RecordSet& records) { placements_.update_placements(records); }

 private:
  // The placements that `placed_bytes_` sums.
  struct SummedPool {
    std::vector<uint64_t> copy_bytes{};  // By PG.
    std::vector<DaemonId> daemon_ids{};
  };

  void update_placed_bytes(const RecordSet& records);
  // Adds what the other values of the records can move to any daemon. Returns false if that is unknown.
  bool add_variants(const Change& change, PlacedBytes& bytes_after, PlacedBytes& freed_bytes);
  void sum_pool(const fb::Pool& pool);
  void replace_copies(SummedPool& summed, std::span<const DaemonId> ids);
  void remove_copies(SummedPool& summed);

  std::shared_ptr<const UsageModel> model_;
  PlacementTable placements_;
  std::map<PoolId, SummedPool> summed_pools_;
  PlacedBytes placed_bytes_;
  PlacedBytes removed_bytes_;  // Of the copies that have left each daemon in the last update_placed_bytes().
};

}  // namespace clustermap::controller
