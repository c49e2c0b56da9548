#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <set>

#include "controller/daemon_loads.h"
#include "controller/placement_table.h"
#include "controller/weight_ranges.h"
#include "map/capacity_state.h"
#include "protocol/epoch_codec.h"

namespace clustermap::controller {

// An upper bound of each daemon's usage on every map that the shared permits can lead to, whichever of them the log
// applies, and in whatever order. Does no I/O.
//
// Each PG is charged to its *candidates*: the daemons that it has with any permitted weights and any of its permitted
// overrides. A change is permitted if all candidates of the PGs that it can move are then within the thresholds.
// The range of each daemon's weights starts with some slack, so that most changes of a weight need no placement.
//
// Only a replicated pool of placement version 2 that has enough failure domains has exact candidates for ranges of
// weights. While another pool has data, the weights are *fixed*, and only changes of overrides are permitted.
class CapacityBound {
 public:
  // The share of a daemon's weight by which its range starts above it, and at most below it.
  static constexpr double kMaxSlack = 1.0 / 8;

  // `changed_keys` has the keys of placement that were written since the previous call, unless they are unknown.
  void set_inputs(std::shared_ptr<const UsageModel> model, RecordSet records,
                  std::optional<std::vector<std::string>> changed_keys);
  // Returns the claims of a shared permit for `writes`, which count from now on until a move after `deadline_ms`.
  // Without a result, the writes may still fit by themselves.
  std::optional<std::string> issue_permit(const Writes& writes, int64_t deadline_ms);

 private:
  using PgId = std::pair<PoolId, uint32_t>;
  using DaemonIds = UsageModel::DaemonIds;

  template <typename Value>
  struct Permit {
    Value value;
    int64_t deadline_ms;
  };
  // The weight around which a daemon's range has its slack.
  struct Anchor {
    uint64_t weight = 0;
    bool has_upper_slack = true;  // False once that has taken the daemon above the thresholds.
  };
  struct Pool {
    std::unique_ptr<const std::string> value;
    const fb::Pool* record = nullptr;  // In `value`. Only its rule is kept up to date.
    // By PG.
    std::vector<DaemonIds> candidate_ids{};
    std::vector<float> cutoffs{};
    std::vector<uint64_t> seeds{};
    absl::flat_hash_map<uint32_t, DaemonIds> named_ids{};  // By PG, if it has overrides: their daemons.
  };
  // What must be computed again.
  struct Changes {
    std::set<DaemonId> daemon_ids{};
    std::set<PgId> pgs{};
    std::set<PoolId> pool_ids{};
    bool resets_all = false;
  };

  Changes list_changes(const RecordSet& records, std::optional<std::vector<std::string>> changed_keys) const;
  void drop_permits(int64_t min_deadline_ms, Changes& changes);
  void set_model(std::shared_ptr<const UsageModel> model, Changes& changes);
  // Returns whether a new generation has started.
  bool update_state(Changes& changes);
  void update_slack(Changes& changes);
  void update_fixed_placements(Changes& changes);
  // Also takes the upper slack from them.
  void find_exceeding_daemons();
  void update_anchors(Changes& changes);
  bool can_vary_weights() const;
  void update_pools(const Changes& changes);
  void remove_pool(PoolId id);

  WeightRanges::Daemon compute_range(DaemonId id) const;
  // Returns the previous ranges of those of `ids` whose range has changed.
  std::map<DaemonId, WeightRanges::Daemon> update_ranges(const std::set<DaemonId>& ids);
  // Returns at least the PGs that have one of the daemons as a candidate, with its current or its previous range.
  std::set<PgId> find_pgs(const std::map<DaemonId, WeightRanges::Daemon>& previous_ranges) const;
  // Adds the candidates of `pg` with the override that it has in `records`.
  void add_candidates(Pool& pool, uint32_t pg, const RecordReader& records);
  // With `adds_last_permit`, that override is the only change.
  void update_pg(PgId pg_id, bool adds_last_permit = false);
  void update_pgs(const std::set<PgId>& pgs, bool adds_last_permit = false);
  std::span<const DaemonId> get_candidate_ids(PgId pg_id) const;

  bool is_within_thresholds(DaemonId id) const;
  bool has_pool_cleanup() const;
  bool can_share_write(const pb::Write& write) const;
  bool try_add_permits(const Changes& changes);

  std::shared_ptr<const UsageModel> model_;
  RecordSet records_;
  map::CapacityState state_;
  fb::CapacityThresholdsT thresholds_;
  absl::flat_hash_map<DaemonId, std::vector<Permit<uint64_t>>> weight_permits_;  // 0 for a daemon that is out.
  absl::flat_hash_map<PgId, std::vector<Permit<std::optional<std::string>>>> override_permits_;
  size_t permit_count_ = 0;

  bool has_fixed_weights_ = false;
  PlacementTable fixed_placements_;  // Only with fixed weights.
  double lower_slack_ = kMaxSlack;   // A share of the anchor.
  absl::flat_hash_map<DaemonId, Anchor> anchors_;
  std::set<DaemonId> unanchored_ids_;  // Their weight may have left the slack.
  WeightRanges ranges_;
  std::map<PoolId, Pool> pools_;  // Those with data.
  DaemonLoads loads_;
  absl::flat_hash_set<DaemonId> exceeding_ids_;  // At least the daemons whose bound exceeds the thresholds.
};

}  // namespace clustermap::controller
