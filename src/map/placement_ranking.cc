#include "map/placement_ranking.h"

#include <algorithm>

#include "map/placement_score.h"

namespace clustermap::map {
namespace {

constexpr uint64_t kNoScore = kNoCandidate.score;
// A sum of scores saturates here, so adding another score cannot overflow.
constexpr uint64_t kMaxScore = kNoScore / 2;

// Daemons are stored in order of id, so the pointer breaks a tie.
using RankedDaemon = std::pair<uint64_t, const Topology::Daemon*>;

RankedDaemon rank_daemon(uint64_t seed, const Topology::Daemon& daemon) {
  return {compute_score(seed, daemon.item.hash, daemon.item.weight), &daemon};
}

// Each out daemon that ranks before the host's selected daemon adds a variate over the remaining weight. The sum is
// distributed as a score over the weight that is in, and marking a daemon out changes only the PGs that it held.
uint64_t compute_host_score(uint64_t seed, const Topology::Host& host, bool skips_out) {
  uint64_t score = compute_score(seed, host.item.hash, host.item.weight);
  if (!skips_out || host.in_count == host.daemons.size()) return score;
  if (host.in_count == 0) return kNoScore;

  const RankedDaemon selected = rank_daemon(seed, select_host_daemon(seed, host, /*skips_out=*/true));
  std::vector<RankedDaemon> skipped_daemons;
  for (const Topology::Daemon& daemon : host.daemons) {
    if (daemon.is_in) continue;
    if (const RankedDaemon ranked = rank_daemon(seed, daemon); ranked < selected) skipped_daemons.push_back(ranked);
  }
  std::ranges::sort(skipped_daemons);
  uint64_t remaining_weight = host.item.weight;
  for (uint32_t index = 0; index < skipped_daemons.size(); ++index) {
    remaining_weight -= skipped_daemons[index].second->item.weight;
    score = std::min(score + compute_score(derive_hash(seed, index), host.item.hash, remaining_weight), kMaxScore);
  }
  return score;
}

// Both append the hosts whose score may be below `limit` at `end`, and return the new end.
Candidate* list_unsplit_candidates(const TopologyView& topology, uint64_t seed, uint64_t limit, Candidate* end) {
  const uint64_t max_bits = compute_max_bits(limit, topology.get_inverse_weight_bound());
  for (size_t index = 0; index < TopologyView::kGroupCount; ++index) {
#pragma unroll 4
    for (const Topology::Host& host : topology.get_group(index)[0]) {
      if (draw_bits(seed, host.item.hash) > max_bits) [[likely]]
        continue;
      if (compute_score_bound(seed, host.item) < limit) (end++)->host = &host;
    }
  }
  return end;
}

Candidate* list_split_candidates(const TopologyView& topology, uint64_t seed, uint64_t limit, Candidate* end) {
  const uint64_t max_bits = compute_max_bits(limit, topology.get_inverse_weight_bound());
  for (size_t index = 0; index < topology.get_bucket_count(); ++index) {
    const TopologyView::Bucket& bucket = topology.get_bucket(index);
    const std::span<const uint64_t> hashes = TopologyView::get_hashes(bucket);
#pragma unroll 4
    for (const uint64_t& hash : hashes) {
      if (draw_bits(seed, hash) > max_bits) [[likely]]
        continue;
      const Topology::Host& host = bucket.data()[&hash - hashes.data()];
      if (compute_score_bound(seed, host.item) < limit) (end++)->host = &host;
    }
  }
  return end;
}

}  // namespace

Candidate* find_minimum(std::span<Candidate> candidates) {
  Candidate* best = nullptr;
  uint64_t best_score = kNoScore;
  for (Candidate& candidate : candidates) {
    best = __builtin_unpredictable(candidate.score < best_score) ? &candidate : best;
    best_score = std::min(best_score, candidate.score);
  }
  return best;
}

const Topology::Daemon& select_host_daemon(uint64_t seed, const Topology::Host& host, bool skips_out) {
  // The two lowest bounds usually decide, and finding them takes no unpredictable branch.
  const Topology::Daemon* first = host.daemons.data();
  uint64_t first_bound = kNoScore;
  uint64_t second_bound = kNoScore;
  for (const Topology::Daemon& daemon : host.daemons) {
    if (skips_out && !daemon.is_in) continue;
    const uint64_t bound = compute_score_bound(seed, daemon.item);
    first = __builtin_unpredictable(bound < first_bound) ? &daemon : first;
    second_bound = std::min(second_bound, std::max(first_bound, bound));
    first_bound = std::min(first_bound, bound);
  }
  RankedDaemon best = rank_daemon(seed, *first);
  if (best.first < second_bound) return *first;
  for (const Topology::Daemon& daemon : host.daemons) {
    if (daemon.is_in || !skips_out) best = std::min(best, rank_daemon(seed, daemon));
  }
  return *best.second;
}

void HostRanking::rank_hosts(uint64_t seed, bool skips_out, size_t selection_count) {
  seed_ = seed;
  skips_out_ = skips_out;
  // On average, one host has a score below this.
  score_limit_ = kUnitScore / (topology_.get_total_weight() + 1) + 1;
  raise_limit(selection_count + 2);
}

Candidate HostRanking::take_next(fb::FailureDomain domain_type) {
  const Candidate* best = find_minimum(scored_);
  while (best == nullptr || best->score >= score_limit_) {
    if (score_limit_ == kNoScore) return kNoCandidate;
    raise_limit(3);
    best = find_minimum(scored_);
  }
  const Candidate result = *best;
  const uint64_t domain = result.host->get_domain(domain_type);
  for (Candidate& candidate : scored_) {
    candidate.score |= kNoScore * (candidate.host->get_domain(domain_type) == domain);
  }
  return result;
}

void HostRanking::raise_limit(uint64_t factor) {
  const uint64_t limit = score_limit_ < kNoScore / factor ? score_limit_ * factor : kNoScore;
  const auto list_candidates = topology_.get_split_bit_count() == 0 ? list_unsplit_candidates : list_split_candidates;
  scored_ = {candidates_.get(), list_candidates(topology_, seed_, limit, candidates_.get())};
  for (Candidate& candidate : scored_) candidate.score = compute_host_score(seed_, *candidate.host, skips_out_);
  score_limit_ = scored_.size() == topology_.get_host_count() ? kNoScore : limit;
}

}  // namespace clustermap::map
