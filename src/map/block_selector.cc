#include "map/block_selector.h"

#include <limits>
#include <tuple>
#include <utility>

namespace clustermap::map {

void BlockSelector::prefer_daemon(size_t index, DaemonId id) {
  const Daemon* daemon = topology_.find_daemon(id);
  if (daemon != nullptr && used_domains_.can_add(daemon->domains)) assign_daemon(index, *daemon);
}

void BlockSelector::pin_daemon(size_t index, const fb::Daemon& daemon) {
  assign_daemon(index, {.domains = hash_domains(daemon), .id = daemon.id(), .is_up = daemon.up()});
}

void BlockSelector::select_remaining() {
  constexpr double kNoLimit = std::numeric_limits<double>::infinity();
  double draw_count = estimate_draw_count();
  for (double score_limit = 0; score_limit != kNoLimit && !used_domains_.is_full(); draw_count *= 3) {
    score_limit = draw_count > static_cast<double>(topology_.get_daemon_count())
                      ? kNoLimit
                      : estimate_score_limit(draw_count, topology_.get_total_weight(), shard_count_);
    add_candidates(score_limit);
    const uint32_t previous_count = used_domains_.get_count();
    assign_candidates();
    // With too few failure domains, generating all remaining draws would take a hundred times as long as a placement.
    if (used_domains_.get_count() == previous_count && !has_permitted_daemon()) break;
  }
  if (is_erasure_ || used_domains_.is_full()) return;
  for (size_t index = daemons_.size(); index-- > 0;) {
    if (daemons_[index]) continue;
    daemons_.erase(daemons_.begin() + static_cast<ptrdiff_t>(index));
    up_.erase(up_.begin() + static_cast<ptrdiff_t>(index));
  }
}

void BlockSelector::assign_daemon(size_t index, const Daemon& daemon) {
  used_domains_.add_domains(daemon.domains);
  daemons_[index] = daemon.id;
  if (daemon.is_up) up_[index] = daemon.id;
  if (is_erasure_) assigned_shard_mask_ |= uint64_t{1} << index;
}

bool BlockSelector::is_block_excluded(const Block& block) const {
  const DomainHashes& domains = block.daemons.data()->domains;
  if (block.has_one_site && !used_domains_.is_site_available(domains.site)) return true;
  return block.has_one_rack && rule_.get_domain_type() == fb::FailureDomain::Rack &&
         !used_domains_.is_domain_available(domains);
}

bool BlockSelector::has_permitted_daemon() const {
  for (const BlockTopologyView::Page& page : topology_.get_pages()) {
    for (const Block& block : page.blocks) {
      if (is_block_excluded(block)) continue;
      // Neighboring ids usually have one host, and so one verdict.
      const DomainHashes* forbidden_domains = nullptr;
      for (const Daemon& daemon : block.daemons) {
        if (forbidden_domains != nullptr && *forbidden_domains == daemon.domains) continue;
        if (used_domains_.can_add(daemon.domains)) return true;
        forbidden_domains = &daemon.domains;
      }
    }
  }
  return false;
}

// The draws for each shard that usually suffice. It affects only the speed.
double BlockSelector::estimate_draw_count() const {
  const double draw_count = is_erasure_ ? 5 : 1.5 * (rule_.get_size() - used_domains_.get_count()) + 2;
  return rule_.has_site_rule() ? 1.5 * draw_count : draw_count;
}

// A draw that an earlier limit included has been assigned or stays forbidden, so it does no harm a second time.
void BlockSelector::add_candidates(double score_limit) {
  candidates_.clear();
  candidates_.reserve(size_t{12} * rule_.get_size());
  std::array<const Block*, kMaxBatchSize> blocks;
  size_t block_count = 0;
  const double time_per_weight = compute_time_bound(score_limit, 1);
  for (const BlockTopologyView::Page& page : topology_.get_pages()) {
    for (const Block& block : page.blocks) {
      blocks[block_count] = &block;
      block_count += static_cast<double>(DrawSequence::compute_first_time_bound(pg_seed_, block.hash)) <
                     time_per_weight * block.max_weight;
    }
    if (block_count >= kMaxBatchSize / 2)
      add_batch_candidates({blocks.data(), std::exchange(block_count, 0)}, score_limit);
  }
  add_batch_candidates({blocks.data(), block_count}, score_limit);
}

void BlockSelector::add_batch_candidates(std::span<const Block* const> blocks, double score_limit) {
  struct Cursor {
    const Block* block;
    int64_t time_bound;
    DrawSequence sequence;
  };
  std::array<Cursor, kMaxBatchSize> cursors;
  const bool may_forbid_daemon = used_domains_.get_count() > 0 || rule_.has_site_rule();
  size_t cursor_count = 0;
  for (const Block* block : blocks) {
    const int64_t time_bound = compute_sequence_bound(score_limit, block->max_weight, shard_count_);
    if (time_bound == DrawSequence::get_end_time(shard_count_)) {
      if (is_block_excluded(*block)) continue;
      add_final_candidates(*block, score_limit);
    }
    const Cursor& cursor =
        cursors[cursor_count] = {block, time_bound, DrawSequence(pg_seed_, block->hash, shard_count_)};
    cursor_count += cursor.sequence.get_next_time() < time_bound;
  }
  // Until the last loop, `score` holds the time, so that no cache miss for a daemon delays the next draw.
  const size_t first_index = candidates_.size();
  size_t count = first_index;
  while (cursor_count > 0) {
    if (candidates_.size() < count + cursor_count) candidates_.resize(count + 2 * cursor_count);
    for (Cursor cursor : std::span(cursors.data(), std::exchange(cursor_count, 0))) {
      const Draw draw = cursor.sequence.take_draw();
      const Daemon* daemon = cursor.block->get_daemon_position(draw.offset);
      __builtin_prefetch(daemon);
      candidates_[count] = {static_cast<double>(draw.time), 0, daemon, draw.shard};
      count += cursor.block->id_mask >> draw.offset & ~assigned_shard_mask_ >> draw.shard & 1;
      cursors[cursor_count] = cursor;
      cursor_count += cursor.sequence.get_next_time() < cursor.time_bound;
    }
  }
  const std::span drawn = std::span(candidates_).subspan(first_index, count - first_index);
  count = first_index;
  for (const auto [time, unused, daemon, shard] : drawn) {
    const double score = time / daemon->weight;
    candidates_[count] = {score, rule_.get_domain(daemon->domains), daemon, shard};
    count += static_cast<int>(score < score_limit) &
             static_cast<int>(!may_forbid_daemon || used_domains_.can_add(daemon->domains));
  }
  candidates_.resize(count);
}

void BlockSelector::add_final_candidates(const Block& block, double score_limit) {
  for (const Daemon& daemon : block.daemons) {
    if (!used_domains_.can_add(daemon.domains)) continue;
    const uint32_t offset = daemon.id % BlockTopologyView::kBlockSize;
    for (uint32_t shard = 0; shard < shard_count_; ++shard) {
      if (is_shard_assigned(shard)) continue;
      const Draw draw = DrawSequence::compute_final_draw(pg_seed_, block.hash, shard_count_, offset, shard);
      const double score = compute_draw_score(draw.time, daemon.weight);
      if (score < score_limit) candidates_.push_back({score, rule_.get_domain(daemon.domains), &daemon, shard});
    }
  }
}

// Every candidate is permitted, so this assigns the first, and removes those that it excludes.
void BlockSelector::assign_candidates() {
  std::span<Candidate> candidates = candidates_;
  for (size_t free_index = 0; !candidates.empty();) {
    const Candidate best = find_first_candidate(candidates);
    while (!is_erasure_ && daemons_[free_index]) ++free_index;
    assign_daemon(is_erasure_ ? best.shard : free_index, *best.daemon);
    if (used_domains_.is_full()) return;
    size_t count = 0;
    for (const Candidate candidate : candidates) {
      candidates[count] = candidate;
      count +=
          static_cast<int>(candidate.domain != best.domain) & static_cast<int>(!is_shard_assigned(candidate.shard));
    }
    candidates = candidates.first(count);
    if (const uint64_t site = best.daemon->domains.site; !used_domains_.is_site_available(site)) {
      count = 0;
      for (const Candidate candidate : candidates) {
        candidates[count] = candidate;
        count += candidate.daemon->domains.site != site;
      }
      candidates = candidates.first(count);
    }
  }
}

const BlockSelector::Candidate& BlockSelector::find_first_candidate(std::span<const Candidate> candidates) {
  const Candidate* best = candidates.data();
  // Scores are not negative, so their bits have the same order, and compare without a branch.
  auto best_bits = std::bit_cast<uint64_t>(best->score);
  for (const Candidate& candidate : candidates.subspan(1)) {
    const auto bits = std::bit_cast<uint64_t>(candidate.score);
    if (bits == best_bits && std::tie(candidate.shard, candidate.daemon->id) < std::tie(best->shard, best->daemon->id))
        [[unlikely]]
      best = &candidate;
    best = __builtin_unpredictable(bits < best_bits) ? &candidate : best;
    best_bits = std::min(best_bits, bits);
  }
  return *best;
}

}  // namespace clustermap::map
