#include "controller/capacity_bound.h"

#include "balancer/movement.h"
#include "base/evidence.h"
#include "controller/score_cutoff.h"
#include "map/capacity_thresholds.h"
#include "map/placement_inputs.h"
#include "map/pool_cleanup.h"

namespace clustermap::controller {
namespace {

constexpr double kMaxSlack = CapacityBound::kMaxSlack;
constexpr size_t kMaxPermitCount = 1 << 16;
// One placement of all affected PGs is faster for a larger request.
constexpr int kMaxWriteCount = 64;

// Weight 0 stands for a daemon that is absent or out.
uint64_t get_active_weight(const fb::Daemon* daemon) {
  return daemon != nullptr && daemon->is_in() ? std::min(daemon->weight(), map::kMaxDaemonWeight) : 0;
}

const fb::Daemon* decode_daemon(const pb::Write& write) {
  return write.has_value() ? map::decode_record<fb::Daemon>(write.value()) : nullptr;
}

std::pair<PoolId, uint32_t> parse_override_key(std::string_view key) {
  return {map::parse_key_number(key.substr(0, key.rfind('/'))), map::parse_key_number(key)};
}

bool is_splitting(const fb::Pool& pool) { return map::get_placement_pg_count(pool) != pool.pg_count(); }

// A lower slack s raises every daemon's bound by a factor of 1 / (1 - s). Each change of it places all PGs again, so it
// takes few values, and rises only if that leaves much room.
double choose_lower_slack(const UsageModel& model, uint32_t limit_percent, double previous_slack) {
  double max_percent = 0;
  for (const auto& [id, daemon] : model.daemons) {
    max_percent = std::max(
        max_percent, 100 * static_cast<double>(daemon.projected_bytes) / static_cast<double>(daemon.capacity_bytes));
  }
  for (const double slack : {kMaxSlack, kMaxSlack / 2, kMaxSlack / 4}) {
    if (max_percent / (1 - slack) <= limit_percent * (slack > previous_slack ? 0.94 : 1)) return slack;
  }
  return 0;
}

}  // namespace

CapacityBound::Changes CapacityBound::list_changes(const RecordSet& records,
                                                   std::optional<std::vector<std::string>> changed_keys) const {
  if (!changed_keys || model_ == nullptr) {
    changed_keys.emplace();
    for (const std::string_view prefix : {map::kDaemonPrefix, map::kPoolPrefix, map::kOverridePrefix}) {
      for (const std::string_view key : list_changed_keys(records_, records, prefix)) changed_keys->emplace_back(key);
    }
  }
  Changes changes;
  for (const std::string& key : *changed_keys) {
    if (key.starts_with(map::kPoolPrefix)) {
      if (!map::has_same_rule(map::find_decoded<fb::Pool>(records_, key), map::find_decoded<fb::Pool>(records, key)))
        changes.pool_ids.insert(map::parse_key_number(key));
    } else if (!map::may_move_data(key, records_.find_record(key), records.find_record(key))) {
      continue;
    } else if (key.starts_with(map::kDaemonPrefix)) {
      changes.daemon_ids.insert(map::parse_key_number(key));
    } else if (const auto pool = pools_.find(parse_override_key(key).first); pool != pools_.end()) {
      changes.pgs.insert(parse_override_key(key));
      // The children of a PG have its override.
      if (is_splitting(*pool->second.record)) changes.pool_ids.insert(pool->first);
    }
  }
  return changes;
}

void CapacityBound::drop_permits(int64_t min_deadline_ms, Changes& changes) {
  const auto drop_from = [&](auto& permits_by_id, auto& changed_ids) {
    absl::erase_if(permits_by_id, [&](auto& entry) {
      const size_t count =
          std::erase_if(entry.second, [=](const auto& permit) { return permit.deadline_ms < min_deadline_ms; });
      permit_count_ -= count;
      if (count > 0) changed_ids.insert(entry.first);
      return entry.second.empty();
    });
  };
  drop_from(weight_permits_, changes.daemon_ids);
  drop_from(override_permits_, changes.pgs);
}

void CapacityBound::remove_pool(PoolId id) {
  const auto node = pools_.extract(id);
  if (!node) return;
  const std::vector<DaemonIds>& ids = node.mapped().candidate_ids;
  for (uint32_t pg = 0; pg < ids.size(); ++pg) loads_.add_pg(model_->pools.at(id), pg, ids.size(), ids[pg], -1);
}

void CapacityBound::set_model(std::shared_ptr<const UsageModel> model, Changes& changes) {
  for (const auto& [id, pool] : pools_) {
    const UsageModel::Pool* sizes = model->find_pool(id);
    if (sizes == nullptr) changes.pool_ids.insert(id);
    if (sizes == nullptr) continue;
    loads_.replace_sizes(model_->pools.at(id), *sizes, pool.candidate_ids.size(),
                         [&pool](uint32_t pg) { return std::span<const DaemonId>(pool.candidate_ids[pg]); });
  }
  for (const PoolId id : changes.pool_ids) {
    if (model->find_pool(id) == nullptr) remove_pool(id);
  }
  model_ = std::move(model);
  for (const auto& [id, sizes] : model_->pools) {
    if (model_->find_pool(id) != nullptr && !pools_.contains(id)) changes.pool_ids.insert(id);
  }
}

// A daemon whose weight is changing keeps its anchor.
void CapacityBound::update_anchors(Changes& changes) {
  std::erase_if(unanchored_ids_, [&](DaemonId id) {
    if (weight_permits_.contains(id)) return false;
    const auto weight =
        static_cast<double>(get_active_weight(map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(id))));
    Anchor& anchor = anchors_[id];
    if (std::abs(weight - static_cast<double>(anchor.weight)) > kMaxSlack * static_cast<double>(anchor.weight)) {
      anchor = {static_cast<uint64_t>(weight)};
      changes.daemon_ids.insert(id);
    }
    if (anchor.weight == 0) anchors_.erase(id);
    return true;
  });
}

bool CapacityBound::can_vary_weights() const {
  return std::ranges::all_of(model_->pools, [this](const auto& entry) {
    const auto* pool = map::find_decoded<fb::Pool>(records_, map::make_pool_key(entry.first));
    return pool == nullptr || model_->find_pool(entry.first) == nullptr ||
           (pool->placement_version() == 2 && pool->pinned_pg_count() == 0 && pool->erasure_k() == 0 &&
            ranges_.can_fill_pool(*pool));
  });
}

void CapacityBound::update_pools(const Changes& changes) {
  std::set<PoolId> ids = changes.pool_ids;
  for (const auto& [id, pool] : pools_) {
    if (changes.resets_all) ids.insert(id);
  }
  for (const PoolId id : ids) {
    remove_pool(id);
    const auto value = records_.find_record(map::make_pool_key(id));
    if (!value || model_->find_pool(id) == nullptr || map::decode_record<fb::Pool>(*value) == nullptr) continue;
    Pool& pool = pools_[id] = {std::make_unique<const std::string>(*value)};
    pool.record = map::decode_record<fb::Pool>(*pool.value);
    const uint32_t pg_count = pool.record->pg_count();
    pool.candidate_ids.resize(pg_count);
    pool.cutoffs.resize(pg_count);
    for (uint32_t pg = 0; pg < pg_count; ++pg) {
      pool.seeds.push_back(compute_seed(*pool.record, pg));
      loads_.add_pg(model_->pools.at(id), pg, pg_count, {}, 1);
      update_pg({id, pg});
    }
  }
}

bool CapacityBound::update_state(Changes& changes) {
  thresholds_ = map::read_capacity_thresholds(records_);
  const map::CapacityState previous = std::exchange(state_, map::read_capacity_state(records_));
  if (!std::ranges::equal(previous.get_marked_in_ids(), state_.get_marked_in_ids())) {
    for (const auto ids : {previous.get_marked_in_ids(), state_.get_marked_in_ids()})
      changes.daemon_ids.insert(ids.begin(), ids.end());
  }
  if (state_.generation != previous.generation) {
    drop_permits(INT64_MAX, changes);
    return true;
  }
  // A shared permit has already charged the candidates of its override.
  std::erase_if(changes.pgs, [this](PgId pg) { return override_permits_.contains(pg); });
  return false;
}

void CapacityBound::update_slack(Changes& changes) {
  const double slack = choose_lower_slack(*model_, thresholds_.move_limit_percent, lower_slack_);
  if (std::exchange(lower_slack_, slack) == slack) return;
  changes.resets_all |= !has_fixed_weights_;
  for (auto& [id, anchor] : anchors_) {
    anchor.has_upper_slack = true;
    changes.daemon_ids.insert(id);
  }
}

void CapacityBound::update_fixed_placements(Changes& changes) {
  fixed_placements_.update_placements(records_, [this](PoolId id) { return model_->find_pool(id) != nullptr; });
  for (const auto& [id, placements] : fixed_placements_.get_pools()) {
    if (changes.resets_all || changes.pool_ids.contains(id)) continue;
    for (uint32_t pg = 0; pg < placements.is_updated.size(); ++pg) {
      if (placements.is_updated[pg]) changes.pgs.emplace(id, pg);
    }
  }
}

void CapacityBound::find_exceeding_daemons() {
  exceeding_ids_.clear();
  std::set<DaemonId> narrowed_ids;
  for (const auto& [id, daemon] : model_->daemons) {
    if (is_within_thresholds(id)) continue;
    exceeding_ids_.insert(id);
    const auto anchor = anchors_.find(id);
    if (model_->is_complete && anchor != anchors_.end() && std::exchange(anchor->second.has_upper_slack, false))
      narrowed_ids.insert(id);
  }
  const auto previous_ranges = update_ranges(narrowed_ids);
  if (!has_fixed_weights_) update_pgs(find_pgs(previous_ranges));
}

void CapacityBound::set_inputs(std::shared_ptr<const UsageModel> model, RecordSet records,
                               std::optional<std::vector<std::string>> changed_keys) {
  Changes changes = list_changes(records, std::move(changed_keys));
  const bool has_moved_daemon = !changes.daemon_ids.empty();
  unanchored_ids_.insert(changes.daemon_ids.begin(), changes.daemon_ids.end());
  records_ = std::move(records);
  const bool has_new_generation = update_state(changes);
  const bool has_new_model = model != model_;
  if (has_new_model) {
    set_model(std::move(model), changes);
    drop_permits(state_.move_time_ms, changes);
    update_slack(changes);
    update_anchors(changes);
  }
  const auto previous_ranges = update_ranges(changes.daemon_ids);
  if (has_new_model || has_new_generation || !changes.pool_ids.empty()) {
    const bool had_fixed_weights = std::exchange(has_fixed_weights_, !can_vary_weights());
    changes.resets_all |= had_fixed_weights != has_fixed_weights_;
  }
  if (!has_fixed_weights_) {
    fixed_placements_ = {};
    if (!changes.resets_all) changes.pgs.merge(find_pgs(previous_ranges));
  } else if (has_moved_daemon || changes.resets_all || !changes.pool_ids.empty()) {
    update_fixed_placements(changes);
  }
  update_pools(changes);
  if (!changes.resets_all) update_pgs(changes.pgs);
  if (has_new_model || has_new_generation || !changes.pool_ids.empty()) find_exceeding_daemons();
}

WeightRanges::Daemon CapacityBound::compute_range(DaemonId id) const {
  const auto* record = map::find_decoded<fb::Daemon>(records_, map::make_daemon_key(id));
  if (record == nullptr) return {};
  const uint64_t weight = get_active_weight(record);
  WeightRanges::Daemon range{map::hash_domains(*record), std::string(map::to_view(record->device_class())), weight,
                             weight};
  const auto add_weight = [&range](auto added_weight) {
    range.min_weight = std::min(range.min_weight, static_cast<uint64_t>(added_weight));
    range.max_weight = std::max(range.max_weight, static_cast<uint64_t>(added_weight));
  };
  if (const auto anchor = anchors_.find(id); anchor != anchors_.end()) {
    const auto anchor_weight = static_cast<double>(anchor->second.weight);
    add_weight(anchor_weight * (1 - lower_slack_));
    if (anchor->second.has_upper_slack) add_weight(anchor_weight * (1 + kMaxSlack));
  }
  if (const auto permits = weight_permits_.find(id); permits != weight_permits_.end()) {
    for (const Permit<uint64_t>& permit : permits->second) add_weight(permit.value);
  }
  if (std::ranges::count(state_.get_marked_in_ids(), id) > 0) add_weight(0);
  return range.max_weight == 0 ? WeightRanges::Daemon() : range;
}

std::map<DaemonId, WeightRanges::Daemon> CapacityBound::update_ranges(const std::set<DaemonId>& ids) {
  std::map<DaemonId, WeightRanges::Daemon> previous_ranges;
  for (const DaemonId id : ids) {
    WeightRanges::Daemon range = compute_range(id);
    if (range == ranges_.get_daemon(id)) continue;
    previous_ranges[id] = ranges_.get_daemon(id);
    ranges_.set_daemon(id, std::move(range));
  }
  return previous_ranges;
}

std::set<CapacityBound::PgId> CapacityBound::find_pgs(
    const std::map<DaemonId, WeightRanges::Daemon>& previous_ranges) const {
  std::set<PgId> pgs;
  if (previous_ranges.empty()) return pgs;
  std::vector<map::BlockSubset> subsets;
  double max_weight = 0;
  for (const auto& [id, range] : previous_ranges) {
    const auto weight = static_cast<double>(std::max(range.max_weight, ranges_.get_daemon(id).max_weight));
    map::add_subset_daemon(subsets, {.domains = {}, .weight = weight, .id = id});
    max_weight = std::max(max_weight, weight);
  }
  const auto is_changed = [&](DaemonId id) { return previous_ranges.contains(id); };
  for (const auto& [pool_id, pool] : pools_) {
    for (uint32_t pg = 0; pg < pool.cutoffs.size(); ++pg) {
      if (may_precede_cutoff(subsets, max_weight, pool.seeds[pg], 1, pool.cutoffs[pg])) pgs.emplace(pool_id, pg);
    }
    for (const auto& [pg, ids] : pool.named_ids) {
      if (std::ranges::any_of(ids, is_changed)) pgs.emplace(pool_id, pg);
    }
  }
  return pgs;
}

void CapacityBound::add_candidates(Pool& pool, uint32_t pg, const RecordReader& records) {
  const auto add_id = [](DaemonIds& ids, DaemonId id) {
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  };
  if (has_fixed_weights_) {
    const auto placement = map::locate_pg(records, fixed_placements_.get_topology(*pool.record), *pool.record, pg);
    if (!placement) return;
    for (const std::optional<DaemonId> id : placement->daemons) {
      if (id) add_id(pool.candidate_ids[pg], *id);
    }
    return;
  }
  const auto entry = map::find_pg_override(records, *pool.record, pg);
  if (!entry) return;
  for (const DaemonId id : entry->daemon_ids) add_id(pool.named_ids[pg], id);
  const WeightRanges::Candidates candidates = ranges_.list_candidates(*pool.record, pool.seeds[pg], *entry);
  for (const DaemonId id : candidates.ids) add_id(pool.candidate_ids[pg], id);
  pool.cutoffs[pg] = std::max(pool.cutoffs[pg], candidates.cutoff);
}

void CapacityBound::update_pg(PgId pg_id, bool adds_last_permit) {
  const auto [pool_id, pg] = pg_id;
  const auto entry = pools_.find(pool_id);
  if (entry == pools_.end() || pg >= entry->second.candidate_ids.size()) return;
  Pool& pool = entry->second;
  const UsageModel::Pool& sizes = model_->pools.at(pool_id);
  const DaemonIds previous_ids = pool.candidate_ids[pg];
  if (!adds_last_permit) {
    pool.candidate_ids[pg].clear();
    pool.cutoffs[pg] = 0;
    pool.named_ids.erase(pg);
    add_candidates(pool, pg, records_);
  }
  if (const auto permits = override_permits_.find(pg_id); permits != override_permits_.end()) {
    balancer::ChangedRecords records(records_);
    for (const auto& permit : std::span(permits->second).last(adds_last_permit ? 1 : permits->second.size())) {
      records.set_record(map::make_override_key(pool_id, pg), permit.value);
      add_candidates(pool, pg, records);
    }
  }
  if (pool.candidate_ids[pg] == previous_ids) return;
  loads_.add_pg(sizes, pg, pool.candidate_ids.size(), previous_ids, -1);
  loads_.add_pg(sizes, pg, pool.candidate_ids.size(), pool.candidate_ids[pg], 1);
}

// Also keeps `exceeding_ids_` complete.
void CapacityBound::update_pgs(const std::set<PgId>& pgs, bool adds_last_permit) {
  for (const PgId& pg : pgs) {
    update_pg(pg, adds_last_permit);
    for (const DaemonId id : get_candidate_ids(pg)) {
      if (!is_within_thresholds(id)) exceeding_ids_.insert(id);
    }
  }
}

std::span<const DaemonId> CapacityBound::get_candidate_ids(PgId pg_id) const {
  const auto pool = pools_.find(pg_id.first);
  if (pool == pools_.end() || pg_id.second >= pool->second.candidate_ids.size()) return {};
  return pool->second.candidate_ids[pg_id.second];
}

bool CapacityBound::is_within_thresholds(DaemonId id) const {
  const auto daemon = model_->daemons.find(id);
  if (daemon == model_->daemons.end()) return true;
  const DaemonLoads::Load load = loads_.get_load(id);
  const double margin_percent = get_margin_percent(*model_);
  return load.get_final_percent(daemon->second) <= thresholds_.move_limit_percent - margin_percent &&
         load.get_peak_percent(daemon->second) <= thresholds_.full_percent - margin_percent;
}

bool CapacityBound::can_share_write(const pb::Write& write) const {
  if (write.key().starts_with(map::kOverridePrefix)) {
    const auto pool = pools_.find(parse_override_key(write.key()).first);
    return pool == pools_.end() || !is_splitting(*pool->second.record);
  }
  if (!write.key().starts_with(map::kDaemonPrefix) || has_fixed_weights_) return false;
  const fb::Daemon* daemon = decode_daemon(write);
  const auto* current = map::find_decoded<fb::Daemon>(records_, write.key());
  return get_active_weight(daemon) == 0 ||
         (current != nullptr && map::hash_domains(*daemon) == map::hash_domains(*current) &&
          map::to_view(daemon->device_class()) == map::to_view(current->device_class()));
}

bool CapacityBound::try_add_permits(const Changes& changes) {
  const auto previous_ranges = update_ranges(changes.daemon_ids);
  const auto has_lost_domain = [this](const auto& entry) {
    return entry.second.min_weight > 0 && ranges_.get_daemon(entry.first).min_weight == 0;
  };
  if (std::ranges::any_of(previous_ranges, has_lost_domain) && !can_vary_weights()) {
    for (const auto& [id, range] : previous_ranges) ranges_.set_daemon(id, range);
    return false;
  }
  std::set<PgId> weighted_pgs = find_pgs(previous_ranges);
  update_pgs(weighted_pgs);
  update_pgs(changes.pgs, /*adds_last_permit=*/true);
  absl::erase_if(exceeding_ids_, [this](DaemonId id) { return is_within_thresholds(id); });
  if (exceeding_ids_.empty()) return true;

  const auto has_any = [this](PgId pg, const auto& ids) {
    return std::ranges::any_of(get_candidate_ids(pg), [&ids](DaemonId id) { return ids.contains(id); });
  };
  if (std::ranges::any_of(changes.pgs, [&](PgId pg) { return has_any(pg, exceeding_ids_); })) return false;
  std::map<DaemonId, WeightRanges::Daemon> unchanged_ranges;
  for (const DaemonId id : changes.daemon_ids) {
    if (!previous_ranges.contains(id) && ranges_.get_daemon(id).max_weight > 0) unchanged_ranges[id] = {};
  }
  weighted_pgs.merge(find_pgs(unchanged_ranges));
  return std::ranges::none_of(weighted_pgs,
                              [&](PgId pg) { return has_any(pg, changes.daemon_ids) && has_any(pg, exceeding_ids_); });
}

std::optional<std::string> CapacityBound::issue_permit(const Writes& writes, int64_t deadline_ms) {
  // A pool that has only just got data may have fixed the weights while some can still change.
  const bool has_open_weights = !weight_permits_.empty() || state_.marked_in_count > 0;
  if (model_->exceeds_pg_limit || writes.size() > kMaxWriteCount || permit_count_ >= kMaxPermitCount ||
      (has_fixed_weights_ && has_open_weights) || has_pool_cleanup() ||
      !std::ranges::all_of(writes, [this](const pb::Write& write) { return can_share_write(write); })) {
    return std::nullopt;
  }
  Changes changes;
  for (const pb::Write& write : writes) {
    if (write.key().starts_with(map::kDaemonPrefix)) {
      const DaemonId id = *changes.daemon_ids.insert(map::parse_key_number(write.key())).first;
      weight_permits_[id].push_back({get_active_weight(decode_daemon(write)), deadline_ms});
    } else {
      const PgId pg = *changes.pgs.insert(parse_override_key(write.key())).first;
      override_permits_[pg].push_back({std::optional<std::string>(get_written_value(write)), deadline_ms});
    }
  }
  if (try_add_permits(changes)) {
    permit_count_ += writes.size();
    abi::Claims claims;
    claims.add_claim(abi::ClaimKind::kDeadline, deadline_ms);
    has_fixed_weights_ ? claims.add_claim(abi::ClaimKind::kStrictCapacityGeneration, state_.strict_generation)
                       : claims.add_claim(abi::ClaimKind::kCapacityGeneration, state_.generation);
    return claims.encode();
  }
  const auto drop_last_permits = [](auto& permits_by_id, const auto& ids) {
    for (const auto& id : ids) {
      permits_by_id.at(id).pop_back();
      if (permits_by_id.at(id).empty()) permits_by_id.erase(id);
    }
  };
  drop_last_permits(weight_permits_, changes.daemon_ids);
  drop_last_permits(override_permits_, changes.pgs);
  changes.pgs.merge(find_pgs(update_ranges(changes.daemon_ids)));
  update_pgs(changes.pgs);
  return std::nullopt;
}

// The controller deletes overrides without a permit during one.
bool CapacityBound::has_pool_cleanup() const {
  return std::ranges::any_of(pools_, [this](const auto& entry) {
    return records_.find_record(map::make_pool_cleanup_key(entry.first)).has_value();
  });
}

}  // namespace clustermap::controller
