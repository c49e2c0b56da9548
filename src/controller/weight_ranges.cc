#include "controller/weight_ranges.h"

#include <cmath>

#include "controller/score_cutoff.h"
#include "map/record_codec.h"

namespace clustermap::controller {
namespace {

using map::BlockTopologyView;
using map::DrawSequence;

constexpr double kNoScore = std::numeric_limits<double>::infinity();

bool has_class(const WeightRanges::Daemon& daemon, std::string_view device_class) {
  return device_class.empty() || device_class == daemon.device_class;
}

void put_daemon(map::BlockTopology& topology, DaemonId id, const WeightRanges::Daemon& daemon) {
  topology.put_daemon({.domains = daemon.domains, .weight = static_cast<double>(daemon.max_weight), .id = id});
}

}  // namespace

const WeightRanges::Daemon& WeightRanges::get_daemon(DaemonId id) const {
  static const Daemon kAbsentDaemon;
  const auto entry = daemons_.find(id);
  return entry == daemons_.end() ? kAbsentDaemon : entry->second;
}

void WeightRanges::set_daemon(DaemonId id, Daemon daemon) {
  for (auto& [device_class, topology] : topologies_) {
    if (daemon.max_weight > 0 && has_class(daemon, device_class)) {
      put_daemon(topology, id, daemon);
    } else if (topology.find_daemon(id) != nullptr) {
      topology.remove_daemon(id);
    }
  }
  if (daemon.max_weight == 0) {
    daemons_.erase(id);
  } else {
    daemons_[id] = std::move(daemon);
  }
}

const map::BlockTopology& WeightRanges::get_topology(std::string_view device_class) {
  if (const auto entry = topologies_.find(device_class); entry != topologies_.end()) return entry->second;
  map::BlockTopology& topology = topologies_[std::string(device_class)];
  for (const auto& [id, daemon] : daemons_) {
    if (has_class(daemon, device_class)) put_daemon(topology, id, daemon);
  }
  return topology;
}

bool WeightRanges::can_fill_pool(const fb::Pool& pool) const {
  const map::PlacementRule rule(pool);
  map::UsedDomains used_domains(rule);
  return std::ranges::any_of(daemons_, [&](const auto& entry) {
    const Daemon& daemon = entry.second;
    return daemon.min_weight > 0 && has_class(daemon, map::to_view(pool.device_class())) &&
           used_domains.try_add(daemon.domains) && used_domains.is_full();
  });
}

void WeightRanges::list_draws(const map::BlockTopology& topology, uint64_t seed, double score_limit) {
  draws_.clear();
  const auto add_draw = [&](int64_t time, const BlockTopologyView::Daemon& daemon) {
    const double min_score = map::compute_draw_score(time, daemon.weight);
    if (min_score >= score_limit) return;
    const auto min_weight = static_cast<double>(daemons_.at(daemon.id).min_weight);
    draws_.push_back({min_score, min_weight > 0 ? map::compute_draw_score(time, min_weight) : kNoScore, &daemon});
  };
  const double time_per_weight = map::compute_time_bound(score_limit, 1);
  topology.visit_blocks([&](const BlockTopologyView::Block& block) {
    const auto first_time = static_cast<double>(DrawSequence::compute_first_time_bound(seed, block.hash));
    if (first_time >= time_per_weight * block.max_weight) return;
    const int64_t time_bound = map::compute_sequence_bound(score_limit, block.max_weight, 1);
    for (DrawSequence sequence(seed, block.hash, 1); sequence.get_next_time() < time_bound;) {
      const map::Draw draw = sequence.take_draw();
      if ((block.id_mask >> draw.offset & 1) != 0) add_draw(draw.time, block.get_daemon(draw.offset));
    }
    if (time_bound < DrawSequence::get_end_time(1)) return;
    for (const BlockTopologyView::Daemon& daemon : block.daemons) {
      const uint32_t offset = daemon.id % BlockTopologyView::kBlockSize;
      add_draw(DrawSequence::compute_final_draw(seed, block.hash, 1, offset, 0).time, daemon);
    }
  });
}

void WeightRanges::Candidates::add_daemon(DaemonId id) {
  if (std::ranges::count(ids, id) == 0) ids.push_back(id);
}

map::UsedDomains WeightRanges::add_override_candidates(Candidates& candidates, const fb::Pool& pool,
                                                       const map::PlacementRule& rule, map::PgOverride entry) const {
  const std::string_view device_class = map::to_view(pool.device_class());
  map::UsedDomains override_domains(rule);
  for (const DaemonId id : entry.daemon_ids) {
    const Daemon& daemon = get_daemon(id);
    if (daemon.max_weight == 0) continue;
    if (!entry.is_pinned && !(has_class(daemon, device_class) && override_domains.can_add(daemon.domains))) continue;
    candidates.add_daemon(id);
    if (daemon.min_weight > 0) override_domains.add_domains(daemon.domains);
  }
  return override_domains;
}

WeightRanges::Candidates WeightRanges::list_candidates(const fb::Pool& pool, uint64_t seed, map::PgOverride entry) {
  const std::string_view device_class = map::to_view(pool.device_class());
  const map::PlacementRule rule(pool);
  Candidates candidates;
  const map::UsedDomains override_domains = add_override_candidates(candidates, pool, rule, entry);
  if (override_domains.is_full()) return candidates;

  const map::BlockTopology& topology = get_topology(device_class);
  const size_t override_count = candidates.ids.size();
  for (double draw_count = 3.0 * rule.get_size() + 2;; draw_count *= 3) {
    const double score_limit = draw_count > static_cast<double>(topology.get_daemon_count())
                                   ? kNoScore
                                   : map::estimate_score_limit(draw_count, topology.get_total_weight(), 1);
    list_draws(topology, seed, score_limit);
    // Selects by the lowest weights. Each draw that can precede a selected one is tested against the earlier ones.
    std::ranges::sort(draws_, {}, &Draw::max_score);
    map::UsedDomains used_domains = override_domains;
    const auto add_candidates_until = [&](double score) {
      for (const Draw& draw : draws_) {
        if (draw.min_score <= score && used_domains.can_add(draw.daemon->domains))
          candidates.add_daemon(draw.daemon->id);
      }
    };
    for (const Draw& draw : draws_) {
      if (draw.max_score >= score_limit) break;
      if (!used_domains.can_add(draw.daemon->domains)) continue;
      add_candidates_until(draw.max_score);
      used_domains.add_domains(draw.daemon->domains);
      if (!used_domains.is_full()) continue;
      candidates.cutoff = std::nextafter(static_cast<float>(draw.max_score), kNoCutoff);
      return candidates;
    }
    if (score_limit == kNoScore) {
      add_candidates_until(kNoScore);
      candidates.cutoff = kNoCutoff;
      return candidates;
    }
    candidates.ids.resize(override_count);
  }
}

}  // namespace clustermap::controller
