#include "controller/placement_history.h"

namespace clustermap::controller {

bool is_placement_key(std::string_view key) {
  return key.starts_with(map::kDaemonPrefix) || contains_key(to_mask(Section::kPools), key);
}

void PlacementHistory::add_epoch(const RecordSet& records, EpochNumber epoch,
                                 const std::optional<std::vector<std::string_view>>& changed_keys, ServiceTime now) {
  if (!changed_keys) versions_.clear();
  bool changes_daemon = false;
  PlacementVersion::KeySet keys;
  for (const std::string_view key : changed_keys.value_or(std::vector<std::string_view>())) {
    changes_daemon |= key.starts_with(map::kDaemonPrefix);
    if (is_placement_key(key)) keys.emplace(key);
  }
  if (versions_.empty() || !keys.empty()) {
    Version& version = versions_.emplace_back(epoch, now);
    version.changes_daemon = changes_daemon;
    for (const std::string& key : keys) version.key_hashes.insert(std::hash<std::string>()(key));
    version.changed_keys = std::make_shared<PlacementVersion::KeySet>(std::move(keys));
  }
  // Also without a change, so that the latest version does not keep a replaced segment in memory.
  for (const Section section : {Section::kTopology, Section::kPools})
    versions_.back().sections.copy_section(section, records);
  while (versions_.size() > kMaxVersionCount || (versions_.size() > 1 && now - versions_[1].start_time > retention_)) {
    versions_.pop_front();
  }
}

std::optional<EpochNumber> PlacementHistory::find_epoch_after(ServiceTime time) const {
  const auto version = std::ranges::upper_bound(versions_, time, {}, &Version::start_time);
  return version == versions_.end() ? std::nullopt : std::optional(version->first_epoch);
}

bool PlacementHistory::Version::may_move_pg(Version& previous, const fb::Pool& pool, uint32_t pg) {
  const std::string device_class(map::to_view(pool.device_class()));
  const auto filter =
      filters.try_emplace(device_class, previous.locator.get_topology(pool), locator.get_topology(pool));
  return filter.first->second.may_move_pg(pool, pg);
}

bool PlacementHistory::has_other_mapping(const fb::Pool& pool, const map::Placement& placement,
                                         EpochNumber decision_epoch, EpochNumber notice_epoch) {
  if (versions_.empty() || versions_.back().first_epoch <= decision_epoch) return false;
  const uint32_t pg = placement.pg;
  const map::ActingSet stored = map::find_acting_set(versions_.back().sections, pool.id(), pg);
  const std::array keys{map::make_pool_key(pool.id()), map::make_override_key(pool.id(), pg),
                        map::make_acting_group_key(pool.id(), pg)};
  std::array<size_t, std::tuple_size_v<decltype(keys)>> hashes{};
  std::ranges::transform(keys, hashes.begin(), std::hash<std::string>());
  // During a split, an override of any ancestor can apply.
  bool may_have_parent = pool.placement_pg_count() != 0;
  // The filter knows only the selected daemons under the current rule of the pool.
  bool defeats_filter = may_have_parent || versions_.back().sections.find_record(keys[1]) || !stored.daemons.empty();
  for (size_t index = versions_.size() - 1; index > 0 && versions_[index].first_epoch > decision_epoch; --index) {
    Version& version = versions_[index];
    Version& previous = versions_[index - 1];
    const auto is_changed = [&](size_t hash) { return version.key_hashes.contains(hash); };
    may_have_parent |= is_changed(hashes[0]);
    defeats_filter |= is_changed(hashes[0]) || is_changed(hashes[1]);
    if (!may_have_parent && std::ranges::none_of(hashes, is_changed) &&
        !(version.changes_daemon && (defeats_filter || version.may_move_pg(previous, pool, pg)))) {
      continue;
    }
    const auto* previous_pool = map::find_decoded<fb::Pool>(previous.sections, keys[0]);
    if (previous_pool == nullptr) return true;
    const Result<map::Placement> other = previous.locator.locate_pg(*previous_pool, pg);
    if (!other || other->up != placement.up) return true;
    const bool has_same_sequence = map::find_acting_set(previous.sections, pool.id(), pg).sequence == stored.sequence;
    if (has_same_sequence ? other->get_acting() != placement.get_acting() : version.first_epoch > notice_epoch)
      return true;
  }
  return false;
}

}  // namespace clustermap::controller
