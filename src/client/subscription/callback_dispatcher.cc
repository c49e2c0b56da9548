#include "client/subscription/callback_dispatcher.h"

#include <charconv>
#include <set>

#include "client/index/map_state.h"
#include "map/alive_epochs.h"
#include "map/attributes.h"
#include "map/keys.h"
#include "map/snapshots.h"

namespace clustermap::client {
namespace {

// Inserts the number that follows `prefix` in `key`, if there is one.
void collect_id(std::set<uint32_t>& ids, std::string_view key, std::string_view prefix) {
  if (!key.starts_with(prefix)) return;
  uint32_t id = 0;
  if (std::from_chars(key.data() + prefix.size(), key.data() + key.size(), id).ec == std::errc()) ids.insert(id);
}

// Inserts the daemons whose confirmations differ in the alive group `key`.
void collect_alive_ids(std::set<DaemonId>& ids, std::string_view key, const EpochUpdate& update) {
  const auto find_group = [key](const ClusterMap& cluster_map) {
    return map::find_decoded<fb::AliveGroup>(cluster_map.get_state().contents.records, key);
  };
  const fb::AliveGroup* previous_group = find_group(update.previous_map);
  const fb::AliveGroup* group = find_group(update.map);
  const DaemonId first_id = map::parse_key_number(key);
  for (uint32_t offset = 0; offset < map::kAliveGroupSize; ++offset) {
    const DaemonId id = first_id + offset;
    if (map::get_alive_through_epoch(previous_group, id) != map::get_alive_through_epoch(group, id)) ids.insert(id);
  }
}

// A range delta has only the final state of each record that its epochs wrote, so any of its writes may hide another.
bool may_hide_changes(const ClusterMap& previous_map, const ClusterMap& current_map) {
  if (!is_successor(previous_map, current_map)) return true;
  const auto writes = current_map.get_state().delta->get_writes();
  return current_map.get_epoch() != previous_map.get_epoch() + 1 && writes.begin() != writes.end();
}

EpochUpdate make_update(const ClusterMap& previous_map, const ClusterMap& current_map) {
  EpochUpdate update{
      .map = current_map, .previous_map = previous_map, .has_gap = may_hide_changes(previous_map, current_map)};
  if (update.has_gap) return update;
  std::set<DaemonId> daemon_ids;
  std::set<PoolId> pool_ids;
  for (const Delta::Write& write : current_map.get_state().delta->get_writes()) {
    for (const std::string_view prefix : {map::kDaemonPrefix, map::kTombstonePrefix})
      collect_id(daemon_ids, write.key, prefix);
    for (const std::string_view prefix : {map::kPoolPrefix, map::kOverridePrefix, map::kActingGroupPrefix,
                                          map::kSnapshotCounterPrefix, map::kRemovedSnapshotPrefix})
      collect_id(pool_ids, write.key, prefix);
    if (write.key.starts_with(map::kAliveGroupPrefix)) collect_alive_ids(daemon_ids, write.key, update);
    if (write.key.starts_with(map::kAttributePrefix)) {
      const std::string_view scope = write.key.substr(map::kAttributePrefix.size());
      collect_id(daemon_ids, scope, "daemon:");
      collect_id(pool_ids, scope, "pool:");
    }
    update.has_access_changes |= get_section(write.key) == Section::kAccess;
  }
  update.changed_daemon_ids.assign(daemon_ids.begin(), daemon_ids.end());
  update.changed_pool_ids.assign(pool_ids.begin(), pool_ids.end());
  return update;
}

template <typename T>
std::optional<T> take_front(std::deque<T>& queue) {
  if (queue.empty()) return std::nullopt;
  T element = std::move(queue.front());
  queue.pop_front();
  return element;
}

}  // namespace

void CallbackDispatcher::queue_map(const ClusterMap& map) {
  const std::lock_guard lock(mutex_);
  append_update(maps_, map);
  condition_.notify_one();
}

void CallbackDispatcher::queue_status(const SubscriptionStatus& status) {
  const std::lock_guard lock(mutex_);
  if (statuses_.size() == kMaxUpdateQueueSize) statuses_.clear();
  statuses_.push_back(status);
  condition_.notify_one();
}

void CallbackDispatcher::run() {
  ClusterMap previous_map;
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !maps_.empty() || !statuses_.empty(); });
    if (is_stopping_) return;
    const auto current_map = take_front(maps_);
    const auto status = take_front(statuses_);
    lock.unlock();
    if (current_map) {
      std::optional<EpochUpdate> update;
      try {
        update = make_update(previous_map, *current_map);
      } catch (const std::bad_alloc&) {
        update = {.map = *current_map, .previous_map = previous_map, .has_gap = true};
      }
      on_epoch_(*update);
      previous_map = *current_map;
    }
    if (status) on_status_change_(*status);
  }
}

void CallbackDispatcher::stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_one();
}

}  // namespace clustermap::client
