#pragma once

#include "map/block_topology.h"
#include "map/exponential_variate.h"
#include "map/placement_score.h"

// The random numbers of placement version 2. For each PG, a block of ids emits *draws* as a Poisson process, and each
// names a random id of the block and a random shard. The first draw of an id and a shard is therefore an independent
// exponential variate, as in rendezvous hashing, but the lowest ones are found without visiting the others.
namespace clustermap::map {

struct Draw {
  int64_t time;     // In units of which kUnitVariate is the mean interval between the draws of a block.
  uint32_t offset;  // Of the id in its block.
  uint32_t shard;   // 0 in a replicated pool.
};

class DrawSequence {
 public:
  DrawSequence() = default;
  // `shard_count` is 1 for a replicated pool.
  DrawSequence(uint64_t pg_seed, uint64_t block_hash, uint32_t shard_count)
      : state_(draw_bits(pg_seed, block_hash)), time_(compute_interval(state_)), shard_count_(shard_count) {}

  // A lower bound of the time of a block's first draw, for one multiplication.
  static int64_t compute_first_time_bound(uint64_t pg_seed, uint64_t block_hash) {
    return static_cast<int64_t>(get_uniform_variate(draw_bits(pg_seed, block_hash)));
  }
  // The mean interval between the draws of one id and one shard.
  static int64_t get_mean_interval(uint32_t shard_count) {
    return int64_t{kUnitVariate} * BlockTopologyView::kBlockSize * shard_count;
  }
  // The sequence ends here. Then each id and shard has one final draw, which bounds the cost of reaching a certain
  // daemon. A Poisson process has no memory, so the distribution stays exact.
  static int64_t get_end_time(uint32_t shard_count) { return get_mean_interval(shard_count) / 8; }
  static Draw compute_final_draw(uint64_t pg_seed, uint64_t block_hash, uint32_t shard_count, uint32_t offset,
                                 uint32_t shard) {
    const uint64_t index = shard * BlockTopologyView::kBlockSize + offset + 1;
    const int64_t variate = compute_interval(mix_bits(draw_bits(pg_seed, block_hash) - index * kIncrement));
    return {get_end_time(shard_count) + variate * BlockTopologyView::kBlockSize * shard_count, offset, shard};
  }

  int64_t get_next_time() const { return time_; }
  // Call it only while get_next_time() is below get_end_time().
  Draw take_draw() {
    const uint64_t bits = mix_bits(state_ += kIncrement);
    const Draw draw{time_, static_cast<uint32_t>(bits % BlockTopologyView::kBlockSize),
                    static_cast<uint32_t>((bits >> 6 & UINT32_MAX) * shard_count_ >> 32)};
    time_ += compute_interval(bits);
    return draw;
  }

 private:
  static int64_t compute_interval(uint64_t bits) { return static_cast<int64_t>(compute_exponential_variate(bits)); }
  // These two are the generator SplitMix64.
  static constexpr uint64_t kIncrement = 0x9e3779b97f4a7c15;
  static uint64_t mix_bits(uint64_t bits) {
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  uint64_t state_;
  int64_t time_;
  uint32_t shard_count_;
};

inline uint32_t get_draw_shard_count(const fb::Pool& pool) { return pool.erasure_k() > 0 ? pool.size() : 1; }

// The lowest score wins. IEEE 754 defines the quotient exactly.
inline double compute_draw_score(int64_t time, double weight) { return static_cast<double>(time) / weight; }

// Each draw with a score below `score_limit`, for a daemon of at most `max_weight`, has a time below the result.
inline double compute_time_bound(double score_limit, double max_weight) {
  constexpr double kRoundingMargin = 1 + 0x1p-30;
  return score_limit * kRoundingMargin * max_weight;
}

// As compute_time_bound(), but at most the end of the sequence.
inline int64_t compute_sequence_bound(double score_limit, double max_weight, uint32_t shard_count) {
  const auto end_time = static_cast<double>(DrawSequence::get_end_time(shard_count));
  return static_cast<int64_t>(std::min(compute_time_bound(score_limit, max_weight) + 1, end_time));
}

// Returns the score below which daemons with `total_weight` have `draw_count` draws for each shard, on average.
inline double estimate_score_limit(double draw_count, uint64_t total_weight, uint32_t shard_count) {
  return draw_count * static_cast<double>(DrawSequence::get_mean_interval(shard_count)) /
         static_cast<double>(total_weight + 1);
}

}  // namespace clustermap::map
