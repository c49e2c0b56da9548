#include "balancer/pg_count_advice.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "balancer/movement.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "module/map_limits.h"

namespace clustermap::balancer {
namespace {

// Even a pool without data gets this many, if its daemons have the room, so that its requests spread.
constexpr double kMinPgCount = 32;
// A split is recommended only while the pool's daemons stay below this multiple of `copies_per_daemon`.
constexpr double kMaxCopyFactor = 3;

// The active daemons of one device class in one site, which the same pools may use.
struct DaemonGroup {
  uint32_t daemon_count = 0;
  double weight = 0;
  uint32_t pool_count = 0;
  double bytes = 0;       // Of all its pools.
  double copy_count = 0;  // Likewise, with the recommendations so far.
};
using DaemonGroups = std::map<std::pair<std::string_view, uint64_t>, DaemonGroup>;

struct PoolDemand {
  const fb::Pool* record;
  std::vector<DaemonGroup*> groups{};
  double weight = 0;
  double bytes = 0;
};

DaemonGroups group_daemons(const RecordReader& records) {
  DaemonGroups groups;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr || !daemon->is_in() || daemon->weight() == 0) return true;
    DaemonGroup& group = groups[{map::to_view(daemon->device_class()), map::hash_site(map::to_view(daemon->site()))}];
    ++group.daemon_count;
    group.weight += static_cast<double>(daemon->weight());
    return true;
  });
  return groups;
}

void add_pgs(const PoolDemand& pool, double pg_count) {
  for (DaemonGroup* group : pool.groups)
    group->copy_count += pg_count * pool.record->size() * group->weight / pool.weight;
}

PoolDemand add_pool(DaemonGroups& groups, const fb::Pool& record, const Usage& usage) {
  PoolDemand pool{&record};
  const std::string_view device_class = map::to_view(record.device_class());
  const map::PlacementRule rule(record);
  for (auto& [key, group] : groups) {
    if ((device_class.empty() || key.first == device_class) && rule.permits_site(key.second))
      pool.weight += pool.groups.emplace_back(&group)->weight;
  }
  if (const auto sizes = usage.copy_bytes.find(record.id()); sizes != usage.copy_bytes.end())
    pool.bytes = std::accumulate(sizes->second.begin(), sizes->second.end(), 0.0) * record.size();
  for (DaemonGroup* group : pool.groups) {
    ++group->pool_count;
    group->bytes += pool.bytes * group->weight / pool.weight;
  }
  add_pgs(pool, record.pg_count());
  return pool;
}

PgCountAdvice advise_pool(const PoolDemand& pool, const AdviceOptions& options) {
  const fb::Pool& record = *pool.record;
  PgCountAdvice advice{record.name()->str(), record.pg_count()};
  advice.ideal_pg_count = advice.recommended_pg_count = record.pg_count();
  double daemon_share = 0;
  double free_copy_count = 0;
  for (const DaemonGroup* group : pool.groups) {
    const double reported_ratio =
        group->bytes > 0 ? pool.bytes * group->weight / pool.weight / group->bytes : 1.0 / group->pool_count;
    advice.daemon_count += group->daemon_count;
    daemon_share += options.data_ratio.value_or(reported_ratio) * group->daemon_count;
    free_copy_count += kMaxCopyFactor * options.copies_per_daemon * group->daemon_count - group->copy_count;
  }
  if (advice.daemon_count == 0) {
    advice.reason = "no daemon that the pool may use is in";
    return advice;
  }
  advice.data_ratio = daemon_share / advice.daemon_count;
  const double pgs_per_daemon = static_cast<double>(options.copies_per_daemon) / record.size();
  const double min_count = std::clamp(pgs_per_daemon * advice.daemon_count, 1.0, kMinPgCount);
  const double count = std::clamp<double>(pgs_per_daemon * daemon_share, min_count, module::kMaxPgCount);
  advice.ideal_pg_count = uint32_t{1} << std::lround(std::log2(count));
  uint32_t pg_count = std::max(advice.ideal_pg_count, std::bit_ceil(record.pg_count()));
  while (pg_count > record.pg_count() &&
         static_cast<double>(pg_count - record.pg_count()) * record.size() > free_copy_count)
    pg_count /= 2;
  advice.recommended_pg_count = std::max(pg_count, record.pg_count());
  if (advice.recommended_pg_count < advice.ideal_pg_count) {
    advice.reason = "its daemons have too many PG copies for more";
  } else if (advice.ideal_pg_count > record.pg_count()) {
    advice.reason = "it has too few PGs for its share of the data";
  } else if (advice.recommended_pg_count > record.pg_count()) {
    advice.reason = "its PGs differ in size, because pg_count is not a power of two";
  } else {
    advice.reason = advice.ideal_pg_count == record.pg_count() ? "its pg_count fits"
                                                               : "fewer would suffice, but pg_count cannot be lowered";
  }
  add_pgs(pool, advice.recommended_pg_count - record.pg_count());
  return advice;
}

}  // namespace

Result<std::vector<PgCountAdvice>> advise_pg_counts(const RecordReader& records, const Usage& usage,
                                                    const AdviceOptions& options) {
  const auto selected_pools = select_pools(records, options.pool_name);
  if (!selected_pools) return selected_pools.error();
  DaemonGroups groups = group_daemons(records);
  std::map<PoolId, PoolDemand> pools;
  for (const fb::Pool* pool : list_pools(records)) pools.emplace(pool->id(), add_pool(groups, *pool, usage));
  std::vector<PgCountAdvice> advice;
  for (const fb::Pool* pool : *selected_pools) advice.push_back(advise_pool(pools.at(pool->id()), options));
  return advice;
}

}  // namespace clustermap::balancer
