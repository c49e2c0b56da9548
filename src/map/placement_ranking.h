#pragma once

#include <limits>
#include <memory>
#include <span>

#include "map/placement_topology.h"

// Orders hosts and daemons by score. With `skips_out`, an out daemon is never selected; without, it counts as in.
namespace clustermap::map {

// Has no initializers, so that an array of candidates costs nothing to construct.
struct Candidate {
  uint64_t score;
  const Topology::Host* host;
};
inline constexpr Candidate kNoCandidate{std::numeric_limits<uint64_t>::max(), nullptr};

// Returns the first element with the lowest score, or nullptr if all have the score of kNoCandidate.
Candidate* find_minimum(std::span<Candidate> candidates);

// Returns the daemon of `host` with the lowest score. With `skips_out`, at least one daemon must be in.
const Topology::Daemon& select_host_daemon(uint64_t seed, const Topology::Host& host, bool skips_out);

// Yields the hosts in ascending order of score. It scores only those that may be below a limit, and raises the limit
// when they are exhausted.
class HostRanking {
 public:
  explicit HostRanking(const TopologyView& topology)
      : topology_(topology), candidates_(std::make_unique_for_overwrite<Candidate[]>(topology.get_host_count())) {}

  // Starts a ranking. `selection_count` estimates the number of hosts that will be taken, and affects only the speed.
  void rank_hosts(uint64_t seed, bool skips_out, size_t selection_count);
  // Returns the best remaining host and removes its failure domain from the ranking; kNoCandidate if none remains.
  // Raising the limit restores the removed domains.
  Candidate take_next(fb::FailureDomain domain_type);

 private:
  void raise_limit(uint64_t factor);

  const TopologyView& topology_;
  std::unique_ptr<Candidate[]> candidates_;
  std::span<Candidate> scored_;  // Includes every host whose score is less than score_limit_.
  uint64_t score_limit_ = 0;
  uint64_t seed_ = 0;
  bool skips_out_ = true;
};

}  // namespace clustermap::map
