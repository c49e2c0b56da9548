#include "controller/pinned_pg_checker.h"

#include <fmt/format.h>

#include "controller/pg_locator.h"

namespace clustermap::controller {
namespace {

// A warning is sent to every member each second.
constexpr size_t kMaxNamedRangeCount = 256;

bool breaks_rule(const RecordReader& records, const map::PlacementRule& rule, const map::DaemonList& daemons) {
  map::UsedDomains used_domains(rule);
  return std::ranges::any_of(daemons, [&](const std::optional<DaemonId>& id) {
    const auto* daemon = id ? map::find_decoded<fb::Daemon>(records, map::make_daemon_key(*id)) : nullptr;
    return daemon != nullptr && !used_domains.try_add(map::hash_domains(*daemon));
  });
}

// Returns a text such as "1, 4-6, 9".
std::string format_pg_ranges(const std::vector<bool>& is_listed) {
  std::string text;
  size_t range_count = 0;
  for (size_t pg = 0; pg < is_listed.size(); ++pg) {
    if (!is_listed[pg]) continue;
    if (++range_count > kMaxNamedRangeCount) return text + " and more";
    const size_t first_pg = pg;
    while (pg + 1 < is_listed.size() && is_listed[pg + 1]) ++pg;
    text += fmt::format("{}{}", text.empty() ? "" : ", ", first_pg);
    if (pg > first_pg) text += fmt::format("-{}", pg);
  }
  return text;
}

}  // namespace

void PinnedPgChecker::check_pgs(const RecordReader& records) {
  std::vector<const fb::Pool*> pinned_pools;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    // Otherwise version 1 obeys the pool's rule.
    if (pool != nullptr && pool->pinned_pg_count() != 0 &&
        (map::has_site_rule(*pool) || pool->failure_domain() > pool->pinned_failure_domain()))
      pinned_pools.push_back(pool);
    return true;
  });
  auto previous_pools = std::exchange(pools_, {});
  PgLocator locator(records);
  for (const fb::Pool* pool : pinned_pools) {
    PinnedPool& state = pools_[pool->id()] = std::move(previous_pools[pool->id()]);
    state.name = pool->name()->str();
    state.is_violating.resize(pool->pinned_pg_count());
    const map::PlacementRule rule(*pool);
    for (size_t count = std::min(state.is_violating.size(), kMaxPlacementsPerCall / pinned_pools.size()); count > 0;
         --count) {
      if (state.next_pg >= state.is_violating.size()) state.next_pg = 0;
      const Result<map::Placement> placement = locator.locate_pg(*pool, state.next_pg);
      state.is_violating[state.next_pg++] = placement && breaks_rule(records, rule, placement->daemons);
    }
  }
}

std::vector<pb::ReplicaStatus::Warning> PinnedPgChecker::list_warnings() const {
  std::vector<pb::ReplicaStatus::Warning> warnings;
  for (const auto& [id, pool] : pools_) {
    const auto count = std::count(pool.is_violating.begin(), pool.is_violating.end(), true);
    if (count == 0) continue;
    pb::ReplicaStatus::Warning& warning = warnings.emplace_back();
    warning.set_code("pinned_pgs_break_rule");
    warning.set_message(fmt::format("{} of the {} pinned PGs of pool {} break its rule until they are released: {}",
                                    count, pool.is_violating.size(), pool.name, format_pg_ranges(pool.is_violating)));
    warning.set_remedy("wait for the conversion, or run `clustermapctl pool update --pinned-pg-count`");
  }
  return warnings;
}

}  // namespace clustermap::controller
