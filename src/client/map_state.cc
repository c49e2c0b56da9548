#include "client/map_state.h"

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::client {
namespace {

// Keeps the topologies that a pool still uses, and builds the missing ones.
void index_pools(ClusterMap::State& state) {
  const RecordSet& records = state.epoch->state.records;
  auto previous_topologies = std::exchange(state.topologies, {});
  records.scan_records(map::kPoolPrefix, map::kPoolPrefix, [&](std::string_view key, std::string_view value) {
    if (const auto* pool = map::decode_record<fb::Pool>(value)) {
      state.pool_keys.put_record(map::to_view(pool->name()), key);
      const std::string device_class(map::to_view(pool->device_class()));
      state.topologies.insert(previous_topologies.extract(device_class));
      state.topologies.try_emplace(device_class, records, device_class);
    }
    return true;
  });
}

void update_daemon(ClusterMap::State& state, const RecordSet& previous_records, std::string_view key) {
  const auto* previous = map::find_decoded<fb::Daemon>(previous_records, key);
  const auto* current = map::find_decoded<fb::Daemon>(state.epoch->state.records, key);
  for (auto& [device_class, topology] : state.topologies) topology.update_daemon(previous, current);
}

// Returns false if the pool's device class has no topology.
bool update_pool(ClusterMap::State& state, const RecordSet& previous_records, std::string_view key) {
  if (const auto* previous = map::find_decoded<fb::Pool>(previous_records, key)) {
    // Another pool may have taken the name in the same delta.
    const std::string_view name = map::to_view(previous->name());
    if (state.pool_keys.find_record(name) == key) state.pool_keys.delete_record(name);
  }
  const auto* current = map::find_decoded<fb::Pool>(state.epoch->state.records, key);
  if (current == nullptr) return true;
  state.pool_keys.put_record(map::to_view(current->name()), key);
  return state.topologies.contains(map::to_view(current->device_class()));
}

void update_indexes(ClusterMap::State& state, const RecordSet& previous_records) {
  bool has_all_topologies = true;
  for (const pb::Write& write : state.epoch->delta->writes()) {
    const std::string_view key = write.key();
    if (key.starts_with(map::kBlocklistPrefix) && write.has_value() != previous_records.find_record(key).has_value()) {
      state.prefix_lengths.count_record(key, write.has_value() ? 1 : -1);
    }
    if (key.starts_with(map::kDaemonPrefix)) update_daemon(state, previous_records, key);
    if (key.starts_with(map::kPoolPrefix)) has_all_topologies &= update_pool(state, previous_records, key);
  }
  if (!has_all_topologies) index_pools(state);
}

}  // namespace

bool is_successor(const ClusterMap& previous, const VerifiedEpoch& epoch) {
  return epoch.delta && previous.get_epoch() + 1 == epoch.state.epoch;
}

ClusterMap advance_map(const ClusterMap& previous, VerifiedEpochPtr epoch) {
  const auto state = std::make_shared<ClusterMap::State>();
  if (is_successor(previous, *epoch)) {
    *state = previous.get_state();
    state->epoch = std::move(epoch);
    update_indexes(*state, previous.get_state().epoch->state.records);
  } else {
    state->epoch = std::move(epoch);
    state->prefix_lengths = map::PrefixLengthIndex(state->epoch->state.records);
    index_pools(*state);
  }
  return ClusterMap(state);
}

}  // namespace clustermap::client
