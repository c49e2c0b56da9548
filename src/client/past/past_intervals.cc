#include "client/past/past_intervals.h"

#include <fmt/format.h>

#include <set>

#include "map/alive_epochs.h"
#include "map/copies.h"
#include "map/placement.h"
#include "map/tombstones.h"

namespace clustermap::client {
namespace {

// About 50 ms.
constexpr size_t kMaxPlacementsPerPage = 16'000;

// Returns the daemons of the PG's pin if each still has a first disk that has not booted, and otherwise nothing.
// A module of release 0.6 did not set `is_imported`. A declaration of loss must follow the interval, so it ends it.
map::DaemonList list_imported_daemons(const RecordSet& records, PoolId pool_id, uint32_t pg) {
  const auto entry =
      map::find_pg_override(records, *map::find_decoded<fb::Pool>(records, map::make_pool_key(pool_id)), pg);
  if (!entry || !entry->is_pinned) return {};
  map::DaemonList daemons;
  for (const uint32_t id : entry->daemon_ids) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
    if (daemon != nullptr && !map::is_awaited_import(*daemon) &&
        (daemon->up_from_epoch() != 0 || daemon->lost_epoch() != 0 ||
         records.find_record(map::make_tombstone_key(id)))) {
      return {};
    }
    daemons.push_back(daemon == nullptr ? std::nullopt : std::optional<DaemonId>(id));
  }
  return daemons;
}

}  // namespace

PastIntervals::PastIntervals(const std::vector<PgId>& pgs, Epoch first_epoch, Epoch last_epoch)
    : first_epoch_(first_epoch), last_epoch_(last_epoch) {
  if (first_epoch == 0 || first_epoch > last_epoch) {
    throw ClientError(get_name(ErrorCode::kInvalidArgument),
                      fmt::format("first_epoch is {}, expected 1 to last_epoch, which is {}", first_epoch, last_epoch));
  }
  timelines_.reserve(pgs.size());
  for (const PgId id : pgs) timelines_.push_back({id});
}

PastMaps::Request PastIntervals::make_request(const std::shared_ptr<PastIntervals>& intervals) {
  std::set<std::string, std::less<>> pool_keys;
  std::vector<PgId> pgs;
  for (const Timeline& timeline : intervals->timelines_) {
    pool_keys.insert(map::make_pool_key(timeline.id.pool_id));
    pgs.push_back(timeline.id);
  }
  return {.epoch = intervals->last_epoch_,
          .visit_map = std::bind_front(&PastIntervals::add_map, intervals),
          // Other pools are not indexed, so one that this library fails on does not matter.
          .is_skipped = [pool_keys = std::move(pool_keys)](
                            std::string_view key,
                            std::string_view) { return key.starts_with(map::kPoolPrefix) && !pool_keys.contains(key); },
          .placed_pgs = std::move(pgs),
          .first_visited_epoch = intervals->first_epoch_,
          .max_visits_per_page = static_cast<uint32_t>(1 + kMaxPlacementsPerPage / (1 + intervals->timelines_.size())),
          .sections = kPlacementSections};
}

void PastIntervals::add_map(const ClusterMap& map, const std::vector<std::string>& quarantined_keys) try {
  if (quarantined_keys.empty()) last_unquarantined_epoch_ = map.get_epoch();
  if (has_same_placement_sections(std::exchange(map_, map), map) && quarantined_keys.empty()) return;
  for (Timeline& timeline : timelines_) {
    const auto key = std::ranges::find_if(quarantined_keys, [&](std::string_view other) {
      return !other.starts_with(map::kPoolPrefix) || other == map::make_pool_key(timeline.id.pool_id);
    });
    key == quarantined_keys.end() ? extend_timeline(timeline, map) : require_withheld_epoch(map, *key);
  }
} catch (const ClientError&) {
  error_ = std::current_exception();
}

// The members of a release without the bug may have sent the map. An interval serves writes only after its primary has
// confirmed one of its epochs.
void PastIntervals::require_withheld_epoch(const ClusterMap& map, std::string_view quarantined_key) const {
  bool may_have_been_sent = last_unquarantined_epoch_ == 0 || map.get_epoch() == last_epoch_;
  for (const auto& [key, value] : map.get_state().delta->get_writes()) {
    if (!key.starts_with(map::kAliveGroupPrefix)) continue;
    const auto* group = map::find_decoded<fb::AliveGroup>(map.get_state().contents.records, key);
    may_have_been_sent |= group != nullptr && std::ranges::any_of(*group->epochs(), [this](Epoch epoch) {
                            return epoch > last_unquarantined_epoch_;
                          });
  }
  if (!may_have_been_sent) return;
  throw ClientError(get_name(ErrorCode::kIndexFailed),
                    fmt::format("the placement in epoch {} depends on the quarantined record {:?}", map.get_epoch(),
                                quarantined_key));
}

void PastIntervals::extend_timeline(Timeline& timeline, const ClusterMap& map) const {
  const std::optional<PoolInfo> pool = map.find_pool(timeline.id.pool_id);
  if (!pool) return;
  const uint32_t ancestor_pg = map::compute_ancestor_pg(timeline.id.pg, pool->pg_count);
  IntervalState state = make_interval_state(map, map.get_pg_mapping(pool->id, ancestor_pg));
  const RecordSet& records = map.get_state().contents.records;
  map::DaemonList imported_ids;
  if (!state.mapping.primary) imported_ids = list_imported_daemons(records, pool->id, ancestor_pg);
  const bool is_import = !imported_ids.empty();
  if (is_import) state.mapping.acting = std::move(imported_ids);
  if (timeline.intervals.empty() || !state.is_same_interval(timeline.state)) {
    if (!timeline.intervals.empty()) timeline.intervals.back().last_epoch = map.get_epoch() - 1;
    timeline.intervals.push_back({map.get_epoch(), last_epoch_, state.mapping, state.min_size});
    // The first interval may have started before `first_epoch_`, but not before the boots of its daemons.
    const bool is_start_known = map.get_epoch() > first_epoch_ || state.up_from_epochs.empty();
    timeline.earliest_start = is_start_known ? map.get_epoch() : std::ranges::max(state.up_from_epochs);
    timeline.state = std::move(state);
  }
  PgInterval& interval = timeline.intervals.back();
  interval.may_have_served_writes |= is_import;
  if (!interval.mapping.primary || timeline.state.up_from_epochs.size() < interval.min_size) return;
  interval.may_have_served_writes |=
      map::find_alive_through_epoch(records, *interval.mapping.primary) >= timeline.earliest_start;
}

std::vector<std::vector<PgInterval>> PastIntervals::list_intervals() const {
  if (error_) std::rethrow_exception(error_);
  std::vector<std::vector<PgInterval>> lists;
  lists.reserve(timelines_.size());
  for (const Timeline& timeline : timelines_) {
    map_.locate_pg(timeline.id.pool_id, timeline.id.pg);  // Throws unless the PG exists.
    lists.push_back(timeline.intervals);
  }
  return lists;
}

}  // namespace clustermap::client
