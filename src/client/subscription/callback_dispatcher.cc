#include "client/subscription/callback_dispatcher.h"

#include <charconv>
#include <set>

#include "client/index/map_state.h"
#include "map/keys.h"

namespace clustermap::client {
namespace {

// Inserts the number that follows `prefix` in `key`, if there is one.
void collect_id(std::set<uint32_t>& ids, std::string_view key, std::string_view prefix) {
  if (!key.starts_with(prefix)) return;
  uint32_t id = 0;
  if (std::from_chars(key.data() + prefix.size(), key.data() + key.size(), id).ec == std::errc()) ids.insert(id);
}

EpochUpdate make_update(const ClusterMap& previous_map, const ClusterMap& current_map) {
  EpochUpdate update{
      .map = current_map, .previous_map = previous_map, .has_gap = !is_successor(previous_map, current_map)};
  if (update.has_gap) return update;
  std::set<DaemonId> daemon_ids;
  std::set<PoolId> pool_ids;
  for (const Delta::Write& write : current_map.get_state().delta->get_writes()) {
    collect_id(daemon_ids, write.key, map::kDaemonPrefix);
    collect_id(pool_ids, write.key, map::kPoolPrefix);
    collect_id(pool_ids, write.key, map::kOverridePrefix);
    collect_id(pool_ids, write.key, map::kActingGroupPrefix);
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
