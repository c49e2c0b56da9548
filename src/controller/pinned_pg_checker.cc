#include "controller/pinned_pg_checker.h"

#include <fmt/format.h>

namespace clustermap::controller {
namespace {

// A warning is sent to every member each second.
constexpr size_t kMaxNamedRangeCount = 256;

bool breaks_rule(const RecordReader& records, const fb::Pool& pool, const Result<map::Placement>& placement) {
  const map::PlacementRule rule(pool);
  map::UsedDomains used_domains(rule);
  return placement && std::ranges::any_of(placement->daemons, [&](const std::optional<DaemonId>& id) {
           const auto* daemon = id ? map::find_decoded<fb::Daemon>(records, map::make_daemon_key(*id)) : nullptr;
           if (daemon == nullptr) return false;
           return (pool.device_class() != nullptr &&
                   map::to_view(pool.device_class()) != map::to_view(daemon->device_class())) ||
                  !used_domains.try_add(map::hash_domains(*daemon));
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

void PinnedPgChecker::find_pinned_overrides(const RecordReader& records) {
  size_t count = 0;
  records.scan_records(map::kOverridePrefix, std::exchange(next_override_key_, {}),
                       [&](std::string_view key, std::string_view value) {
                         if (++count > kMaxPlacementsPerCall) {
                           next_override_key_ = key;
                           return false;
                         }
                         const auto* entry = map::decode_record<fb::Override>(value);
                         if (entry != nullptr && entry->is_pinned()) pools_.try_emplace(entry->pool_id());
                         return true;
                       });
}

bool PinnedPgChecker::check_pool(const RecordReader& records, PgLocator& locator, const fb::Pool& pool,
                                 PinnedPool& state, size_t max_count) {
  state.name = pool.name()->str();
  state.is_pinned.resize(pool.pg_count());
  state.is_violating.resize(pool.pg_count());
  for (size_t count = std::min<size_t>(pool.pg_count(), max_count); count > 0; --count) {
    if (state.next_pg >= pool.pg_count()) {
      if (!std::exchange(state.has_pinned_pg, false)) return false;
      state.next_pg = 0;
    }
    const uint32_t pg = state.next_pg++;
    const auto entry = map::find_pg_override(records, pool, pg);
    const bool is_pinned = map::is_pg_pinned(pool, pg) || (entry && entry->is_pinned);
    state.has_pinned_pg |= is_pinned;
    state.is_pinned[pg] = is_pinned;
    state.is_violating[pg] = is_pinned && breaks_rule(records, pool, locator.locate_pg(pool, pg));
  }
  return true;
}

void PinnedPgChecker::check_pgs(const RecordReader& records) {
  find_pinned_overrides(records);
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    if (pool != nullptr && pool->pinned_pg_count() != 0) pools_.try_emplace(pool->id());
    return true;
  });
  if (pools_.empty()) return;
  PgLocator locator(records);
  const size_t max_count = kMaxPlacementsPerCall / pools_.size() + 1;
  for (auto entry = pools_.begin(); entry != pools_.end();) {
    const auto* pool = map::find_decoded<fb::Pool>(records, map::make_pool_key(entry->first));
    const bool is_kept = pool != nullptr && check_pool(records, locator, *pool, entry->second, max_count);
    entry = is_kept ? std::next(entry) : pools_.erase(entry);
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
                                    count, std::count(pool.is_pinned.begin(), pool.is_pinned.end(), true), pool.name,
                                    format_pg_ranges(pool.is_violating)));
    warning.set_remedy(
        "wait for the pool's conversion, or release its pinned overrides with `clustermapctl balance run`");
  }
  return warnings;
}

}  // namespace clustermap::controller
