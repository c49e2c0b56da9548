#include "module/queries/pg_count.h"

#include <algorithm>
#include <map>
#include <set>

#include "map/copies.h"
#include "map/placement.h"
#include "map/placement_filter.h"
#include "module/indexes.h"
#include "module/map_limits.h"

namespace clustermap::module {
namespace {

constexpr uint64_t kMaxCountingFuel = abi::kMaxCommandFuel;

// Locates only the PGs that may differ without the daemon.
class PgCounter {
 public:
  PgCounter(const HostRecords& records, const fb::Daemon& daemon) : records_(records), daemon_(daemon) {}

  std::optional<uint64_t> count_pgs() {
    std::multimap<std::string, std::string> pools_by_class;
    records_.scan_records(map::kPoolPrefix, {}, [&](std::string_view key, std::string_view value) {
      const auto* pool = map::decode_record<fb::Pool>(value);
      // A pinned override may name a daemon of another class.
      if (pool != nullptr && map::may_use_classes(*pool, std::array{map::to_view(daemon_.device_class())})) {
        pools_by_class.emplace(map::to_view(pool->device_class()), key);
      }
      return true;
    });
    if (pools_by_class.empty()) return 0;
    find_overridden_pgs();
    for (auto entry = pools_by_class.begin(); entry != pools_by_class.end();) {
      const map::Topology topology(records_, entry->first);
      map::Topology without_daemon = topology;
      without_daemon.update_daemon(&daemon_, nullptr);
      const map::PlacementFilter filter(without_daemon, topology);
      for (const auto end = pools_by_class.upper_bound(entry->first); entry != end; ++entry) {
        if (!try_count_pool(*map::find_decoded<fb::Pool>(records_, entry->second), topology, filter))
          return std::nullopt;
      }
    }
    return count_;
  }

 private:
  // An override that names an inactive daemon gets a replacement, which the filter does not predict.
  void find_overridden_pgs() {
    const auto add_overrides = [this](DaemonId id) {
      const std::string prefix = make_override_index_prefix(id);
      records_.scan_records(prefix, {}, [this](std::string_view, std::string_view key) {
        overridden_pgs_.emplace(map::parse_key_number(key.substr(0, key.rfind('/'))), map::parse_key_number(key));
        return host_get_used_fuel() < kMaxCountingFuel;
      });
    };
    add_overrides(daemon_.id());
    if (const fb::TotalsT totals = read_totals(records_); totals.active_count == totals.daemon_count) return;
    std::ignore =
        visit_decoded<fb::Daemon>(records_, map::kDaemonPrefix, [&](std::string_view, const fb::Daemon& daemon) {
          if (!is_active(daemon)) add_overrides(daemon.id());
          return Status();
        });
  }

  // During a split, a PG inherits the override of an ancestor.
  bool may_be_overridden(const fb::Pool& pool, uint32_t pg) const {
    for (; pg >= map::get_placement_pg_count(pool); pg = map::compute_ancestor_pg(pg, pg)) {
      if (overridden_pgs_.contains({pool.id(), pg})) return true;
    }
    return overridden_pgs_.contains({pool.id(), pg});
  }

  bool try_count_pool(const fb::Pool& pool, const map::Topology& topology, const map::PlacementFilter& filter) {
    for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
      if (pg % 64 == 0 && host_get_used_fuel() >= kMaxCountingFuel) return false;
      if (!filter.may_move_pg(pool, pg) && !may_be_overridden(pool, pg)) continue;
      const HostRecords::ReadScope scope(records_);
      const auto placement = map::locate_pg(records_, topology, pool, pg);
      if (!placement) return false;
      count_ += std::ranges::count(placement->daemons, daemon_.id());
    }
    return true;
  }

  const HostRecords& records_;
  const fb::Daemon& daemon_;
  std::set<std::pair<PoolId, uint32_t>> overridden_pgs_;
  uint64_t count_ = 0;
};

}  // namespace

std::optional<uint64_t> count_daemon_pgs(const HostRecords& records, const fb::Daemon& daemon) {
  return is_active(daemon) ? PgCounter(records, daemon).count_pgs() : 0;
}

}  // namespace clustermap::module
