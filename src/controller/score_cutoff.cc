#include "controller/score_cutoff.h"

#include <cmath>

namespace clustermap::controller {
namespace {

using map::BlockTopologyView;
using map::DrawSequence;

constexpr double kNoScore = std::numeric_limits<double>::infinity();

// A draw that is forbidden stays forbidden, so only the first draw of a daemon and a shard can be selected.
double find_first_score(const BlockTopologyView& topology, DaemonId id, uint64_t seed, uint32_t shard,
                        uint32_t shard_count) {
  const BlockTopologyView::Block* block = topology.find_block(id / BlockTopologyView::kBlockSize);
  const uint32_t offset = id % BlockTopologyView::kBlockSize;
  if (block == nullptr || (block->id_mask >> offset & 1) == 0) return kNoScore;
  const int64_t end_time = DrawSequence::get_end_time(shard_count);
  for (DrawSequence sequence(seed, block->hash, shard_count); sequence.get_next_time() < end_time;) {
    const map::Draw draw = sequence.take_draw();
    if (draw.offset == offset && draw.shard == shard)
      return map::compute_draw_score(draw.time, block->get_daemon(offset).weight);
  }
  return kNoScore;
}

}  // namespace

uint64_t compute_seed(const fb::Pool& pool, uint32_t pg) {
  return map::compute_pg_seed(pool.id(), map::get_placement_pg(pool, pg));
}

float compute_cutoff(const BlockTopologyView& topology, const fb::Pool& pool, const map::Placement& placement,
                     std::span<const uint32_t> override_ids) {
  if (map::uses_version_1(pool, placement.pg)) return kNoCutoff;
  const uint64_t seed = compute_seed(pool, placement.pg);
  const uint32_t shard_count = map::get_draw_shard_count(pool);
  double score = 0;
  for (uint32_t index = 0; index < placement.daemons.size(); ++index) {
    const std::optional<DaemonId> id = placement.daemons[index];
    if (!id || (index < override_ids.size() && override_ids[index] == *id)) continue;
    score = std::max(score, find_first_score(topology, *id, seed, pool.erasure_k() > 0 ? index : 0, shard_count));
  }
  return std::nextafter(static_cast<float>(score), kNoCutoff);
}

}  // namespace clustermap::controller
