#pragma once

#include <vector>

#include "map/acting_sets.h"
#include "map/block_draws.h"

namespace clustermap::map {

// Selects the daemons of one PG by placement version 2: it takes the draws of all blocks in order of score, and skips
// those that the pool's rule forbids. It generates only the draws below a limit, which it raises until the PG is full.
class BlockSelector {
 public:
  // `daemons` and `up` get the result, as in Placement. Each has the pool's size, and no element with a value.
  BlockSelector(const BlockTopologyView& topology, const fb::Pool& pool, uint64_t pg_seed, DaemonList& daemons,
                DaemonList& up)
      : topology_(topology),
        rule_(pool),
        is_erasure_(pool.erasure_k() > 0),
        shard_count_(get_draw_shard_count(pool)),
        pg_seed_(pg_seed),
        daemons_(daemons),
        up_(up) {}

  // Fixes the daemon at `index`, unless it is not in the topology or the rule forbids it beside the earlier ones.
  void prefer_daemon(size_t index, DaemonId id);
  // Fixes `daemon`, which is in with nonzero weight, at `index` whatever the rule and its device class.
  void pin_daemon(size_t index, const fb::Daemon& daemon);
  void select_remaining();

 private:
  using Block = BlockTopologyView::Block;
  using Daemon = BlockTopologyView::Daemon;
  struct Candidate {
    double score;
    uint64_t domain;
    const Daemon* daemon;
    uint32_t shard;
  };
  // The blocks whose draws are generated together. Their loops have no branch that depends on a random number.
  static constexpr size_t kMaxBatchSize = 2 * BlockTopologyView::kPageSize / BlockTopologyView::kBlockSize;

  static const Candidate& find_first_candidate(std::span<const Candidate> candidates);
  void assign_daemon(size_t index, const Daemon& daemon);
  bool is_shard_assigned(uint32_t shard) const { return (assigned_shard_mask_ >> shard & 1) != 0; }
  bool is_block_excluded(const Block& block) const;
  bool has_permitted_daemon() const;
  double estimate_draw_count() const;
  // These add the permitted draws with a score below `score_limit`.
  void add_candidates(double score_limit);
  void add_batch_candidates(std::span<const Block* const> blocks, double score_limit);
  void add_final_candidates(const Block& block, double score_limit);
  void assign_candidates();

  const BlockTopologyView& topology_;
  const PlacementRule rule_;
  const bool is_erasure_;
  const uint32_t shard_count_;
  const uint64_t pg_seed_;
  DaemonList& daemons_;
  DaemonList& up_;
  UsedDomains used_domains_{rule_};
  uint64_t assigned_shard_mask_ = 0;  // Always 0 in a replicated pool.
  std::vector<Candidate> candidates_;
};

}  // namespace clustermap::map
