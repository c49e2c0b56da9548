#include "placement_check.h"

#include <ctime>
#include <tuple>

#include "client/index/map_indexes.h"
#include "map/placement.h"
#include "map/placement_inputs.h"

namespace clustermap::server {
namespace {

constexpr size_t kMaxSampledPgCount = 256;
constexpr size_t kMaxSampledPoolCount = 8;
// The fixed cost of a placement, as a number of daemons.
constexpr size_t kBaseCost = 1000;
// A prime above every pg_count, so its multiples visit each PG of a pool once.
constexpr uint64_t kPgStride = 2'654'435'761;
// Each erasure shard may select again for each other shard, so one PG takes up to 50 ns for each daemon and pair of
// shards. Above this product, a valid pool could exceed the executor's CPU limit.
constexpr size_t kMaxErasureCost = 2'000'000;
// After a burst, placements take at most this fraction of the time.
constexpr int kPlacementTimeDivisor = 10;
constexpr std::chrono::nanoseconds kPlacementBurst = std::chrono::milliseconds(50);

std::chrono::nanoseconds get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Takes the PGs of `pools` in turn.
void sample_pools(const std::vector<const fb::Pool*>& pools, std::vector<SampledPg>& pgs) {
  for (uint32_t index = 0; index < kMaxSampledPgCount && pgs.size() < kMaxSampledPgCount; ++index) {
    for (const fb::Pool* pool : pools) {
      const uint32_t count = pool->pg_count();
      if (index < count) pgs.push_back({pool->id(), count - 1 - static_cast<uint32_t>(index * kPgStride % count)});
    }
  }
}

bool changes_daemon_placement(std::string_view key, const RecordReader& previous, const RecordReader& records) {
  const auto* previous_daemon = map::find_decoded<fb::Daemon>(previous, key);
  const auto* daemon = map::find_decoded<fb::Daemon>(records, key);
  // Both are null if a group of commands has created and removed the daemon.
  if (previous_daemon == daemon) return false;
  return !map::has_same_position(previous_daemon, daemon) || previous_daemon->up() != daemon->up();
}

// For the key of an override or of an acting group.
PoolId parse_pool_id(std::string_view key) { return map::parse_key_number(key.substr(0, key.rfind('/'))); }

}  // namespace

bool PlacementTimeLimiter::refill_balance() {
  const auto now = std::chrono::steady_clock::now();
  balance_ = std::min(kPlacementBurst, balance_ + (now - std::exchange(refill_time_, now)) / kPlacementTimeDivisor);
  return balance_.count() > 0;
}

std::chrono::nanoseconds PlacementTimeLimiter::start_interval() {
  return cpu_deadline_ = get_thread_cpu_time() + balance_;
}

void PlacementTimeLimiter::finish_interval() { balance_ = cpu_deadline_ - get_thread_cpu_time(); }

std::vector<SampledPg> sample_pgs(const Writes& writes, const RecordReader& previous, const RecordReader& records) {
  std::vector<SampledPg> pgs;
  std::vector<const fb::Pool*> pools;
  const auto add_pool = [&](std::string_view /*key*/, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    if (pool != nullptr && std::ranges::count(pools, pool) == 0) pools.push_back(pool);
    return pools.size() < kMaxSampledPoolCount;
  };
  bool has_daemon_change = false;
  for (const pb::Write& write : writes) {
    if (pgs.size() >= kMaxSampledPgCount) break;
    const std::string_view key = write.key();
    if (key.starts_with(map::kDaemonPrefix)) {
      has_daemon_change = has_daemon_change || changes_daemon_placement(key, previous, records);
    } else if (key.starts_with(map::kPoolPrefix) && pools.size() < kMaxSampledPoolCount) {
      add_pool(key, records.find_record(key).value_or(""));
    } else if (key.starts_with(map::kOverridePrefix)) {
      pgs.push_back({parse_pool_id(key), map::parse_key_number(key)});
    } else if (key.starts_with(map::kActingGroupPrefix)) {
      for (const uint32_t pg : map::list_changed_acting_pgs(map::find_decoded<fb::ActingGroup>(previous, key),
                                                            map::find_decoded<fb::ActingGroup>(records, key))) {
        pgs.push_back({parse_pool_id(key), pg});
      }
    }
  }
  if (has_daemon_change && pools.size() < kMaxSampledPoolCount) records.scan_records(map::kPoolPrefix, {}, add_pool);
  sample_pools(pools, pgs);
  return pgs;
}

void place_pgs(const std::vector<SampledPg>& pgs, const RecordReader& records, const RecordSet& indexes, size_t budget,
               std::chrono::nanoseconds cpu_deadline) {
  for (const auto [pool_id, pg] : pgs) {
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(pool_id));
    if (pool == nullptr) continue;
    const map::TopologyViews topology = client::get_topology(indexes, map::to_view(pool->device_class()));
    if (pool->erasure_k() > 0 && topology.hosts.get_daemon_count() * pool->size() * pool->size() > kMaxErasureCost)
      continue;
    const size_t cost = (kBaseCost + topology.hosts.get_daemon_count()) * pool->size();
    if (cost > budget || get_thread_cpu_time() >= cpu_deadline) return;
    budget -= cost;
    std::ignore = map::locate_pg(records, topology, *pool, pg);
  }
}

}  // namespace clustermap::server
