#pragma once

#include <map>

#include "controller/usage_model.h"
#include "map/block_topology.h"
#include "map/placement.h"

namespace clustermap::controller {

// A range of weights for each daemon, and the daemons that a PG can have with any combination of them. Only for
// replicated pools of placement version 2.
//
// Their rules limit the copies in nested domains, so taking the draws in order of score is the greedy algorithm on a
// matroid. A higher weight of one daemon can then only displace others. So a daemon can be selected if and only if it
// is selected with its own highest weight, and the lowest of all others.
class WeightRanges {
 public:
  struct Daemon {
    map::DomainHashes domains{};
    std::string device_class{};
    uint64_t min_weight = 0;  // 0 if it may be out.
    uint64_t max_weight = 0;

    bool operator==(const Daemon&) const = default;
  };
  struct Candidates {
    UsageModel::DaemonIds ids{};
    float cutoff = 0;  // As in controller/score_cutoff.h, for the highest weights.

    void add_daemon(DaemonId id);
  };

  // Returns one with `max_weight` 0 for an unknown id.
  const Daemon& get_daemon(DaemonId id) const;
  void set_daemon(DaemonId id, Daemon daemon);
  // Whether every PG of `pool` is full with the lowest weights. Otherwise list_candidates() visits every daemon.
  bool can_fill_pool(const fb::Pool& pool) const;
  // `seed` is from compute_seed().
  Candidates list_candidates(const fb::Pool& pool, uint64_t seed, map::PgOverride entry);

 private:
  struct Draw {
    double min_score;
    double max_score;
    const map::BlockTopologyView::Daemon* daemon;
  };

  // Returns the domains that the override fills with the lowest weights.
  map::UsedDomains add_override_candidates(Candidates& candidates, const fb::Pool& pool, const map::PlacementRule& rule,
                                           map::PgOverride entry) const;
  const map::BlockTopology& get_topology(std::string_view device_class);
  // Fills `draws_` with at least those whose `min_score` is below `score_limit`.
  void list_draws(const map::BlockTopology& topology, uint64_t seed, double score_limit);

  absl::flat_hash_map<DaemonId, Daemon> daemons_;
  std::map<std::string, map::BlockTopology, std::less<>> topologies_;  // By device class, with the highest weights.
  std::vector<Draw> draws_;
};

}  // namespace clustermap::controller
