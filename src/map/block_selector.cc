#include "map/block_selector.h"

#include <limits>
#include <tuple>

namespace clustermap::map {

void BlockSelector::pin_daemon(size_t index, DaemonId id) {
  if (const Daemon* daemon = topology_.find_daemon(id)) try_assign_daemon(index, *daemon);
}

void BlockSelector::select_remaining() {
  constexpr double kNoLimit = std::numeric_limits<double>::infinity();
  const uint64_t total_weight = topology_.get_total_weight();
  // The number of draws for each shard affects only the speed.
  double draw_count = is_erasure_ ? 4 : 2 * (rule_.get_size() - used_domains_.get_count()) + 1;
  for (double score_limit = 0; score_limit != kNoLimit && !used_domains_.is_full(); draw_count *= 3) {
    score_limit = draw_count > static_cast<double>(topology_.get_daemon_count())
                      ? kNoLimit
                      : estimate_score_limit(draw_count, total_weight, shard_count_);
    candidates_.clear();
    candidates_.reserve(size_t{8} * rule_.get_size());
    topology_.visit_blocks([&](const BlockTopologyView::Block& block) {
      if (static_cast<double>(DrawSequence::compute_first_time_bound(pg_seed_, block.hash)) <
          compute_time_bound(score_limit, block.max_weight)) [[unlikely]]
        add_block_candidates(block, score_limit);
    });
    assign_candidates();
  }
  if (is_erasure_ || used_domains_.is_full()) return;
  for (size_t index = daemons_.size(); index-- > 0;) {
    if (daemons_[index]) continue;
    daemons_.erase(daemons_.begin() + static_cast<ptrdiff_t>(index));
    up_.erase(up_.begin() + static_cast<ptrdiff_t>(index));
  }
}

bool BlockSelector::try_assign_daemon(size_t index, const Daemon& daemon) {
  if (!used_domains_.try_add(daemon.domains)) return false;
  daemons_[index] = daemon.id;
  if (daemon.is_up) up_[index] = daemon.id;
  if (is_erasure_) assigned_shard_mask_ |= uint64_t{1} << index;
  return true;
}

bool BlockSelector::is_block_excluded(const BlockTopologyView::Block& block) const {
  const DomainHashes& domains = block.daemons.data()->domains;
  if (block.has_one_site && !used_domains_.is_site_available(domains.site)) return true;
  return block.has_one_rack && rule_.get_domain_type() == fb::FailureDomain::Rack &&
         !used_domains_.is_domain_available(domains);
}

// A draw that an earlier limit included has been assigned or stays forbidden, so it does no harm a second time.
void BlockSelector::add_block_candidates(const BlockTopologyView::Block& block, double score_limit) {
  const bool may_forbid_daemon = used_domains_.get_count() > 0 || rule_.has_site_rule();
  if (may_forbid_daemon && is_block_excluded(block)) return;
  const int64_t time_bound = compute_sequence_bound(score_limit, block.max_weight, shard_count_);
  for (DrawSequence sequence(pg_seed_, block.hash, shard_count_); sequence.get_next_time() < time_bound;) {
    const Draw draw = sequence.take_draw();
    if ((block.id_mask >> draw.offset & 1) == 0 || is_shard_assigned(draw.shard)) continue;
    const Daemon& daemon = block.get_daemon(draw.offset);
    const double score = compute_draw_score(draw.time, daemon.weight);
    if (score < score_limit) candidates_.push_back({score, &daemon, draw.shard});
  }
  if (time_bound == DrawSequence::get_end_time(shard_count_)) add_final_candidates(block, score_limit);
}

void BlockSelector::add_final_candidates(const BlockTopologyView::Block& block, double score_limit) {
  for (const Daemon& daemon : block.daemons) {
    if (!used_domains_.can_add(daemon.domains)) continue;
    const uint32_t offset = daemon.id % BlockTopologyView::kBlockSize;
    for (uint32_t shard = 0; shard < shard_count_; ++shard) {
      if (is_shard_assigned(shard)) continue;
      const Draw draw = DrawSequence::compute_final_draw(pg_seed_, block.hash, shard_count_, offset, shard);
      const double score = compute_draw_score(draw.time, daemon.weight);
      if (score < score_limit) candidates_.push_back({score, &daemon, shard});
    }
  }
}

void BlockSelector::assign_candidates() {
  std::ranges::sort(candidates_, [](const Candidate& left, const Candidate& right) {
    if (left.score != right.score) return left.score < right.score;
    return std::tie(left.shard, left.daemon->id) < std::tie(right.shard, right.daemon->id);
  });
  size_t free_index = 0;
  for (const Candidate& candidate : candidates_) {
    if (used_domains_.is_full()) return;
    while (!is_erasure_ && daemons_[free_index]) ++free_index;
    if (!is_shard_assigned(candidate.shard))
      try_assign_daemon(is_erasure_ ? candidate.shard : free_index, *candidate.daemon);
  }
}

}  // namespace clustermap::map
