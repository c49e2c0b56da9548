#include "client/past_intervals.h"

#include <fmt/core.h>

#include "map/alive_epochs.h"
#include "map/placement.h"

namespace clustermap::client {
namespace {

// About 50 ms.
constexpr size_t kMaxPlacementsPerPage = 16'000;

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
  return {.epoch = intervals->last_epoch_,
          .visit_map = std::bind_front(&PastIntervals::add_map, intervals),
          .first_visited_epoch = intervals->first_epoch_,
          .max_visits_per_page = static_cast<uint32_t>(1 + kMaxPlacementsPerPage / (1 + intervals->timelines_.size())),
          .sections = kPlacementSections};
}

void PastIntervals::add_map(const ClusterMap& map) try {
  if (has_same_placement_sections(std::exchange(map_, map), map)) return;
  for (Timeline& timeline : timelines_) extend_timeline(timeline, map);
} catch (const ClientError&) {
  error_ = std::current_exception();
}

void PastIntervals::extend_timeline(Timeline& timeline, const ClusterMap& map) const {
  const std::optional<PoolInfo> pool = map.find_pool(timeline.id.pool_id);
  if (!pool) return;
  const uint32_t ancestor_pg = map::compute_ancestor_pg(timeline.id.pg, pool->pg_count);
  IntervalState state = make_interval_state(map, map.get_pg_mapping(pool->id, ancestor_pg));
  if (timeline.intervals.empty() || !state.is_same_interval(timeline.state)) {
    if (!timeline.intervals.empty()) timeline.intervals.back().last_epoch = map.get_epoch() - 1;
    timeline.intervals.push_back({map.get_epoch(), last_epoch_, state.mapping, state.min_size});
    // The first interval may have started before `first_epoch_`, but not before the boots of its daemons.
    const bool is_start_known = map.get_epoch() > first_epoch_ || state.up_from_epochs.empty();
    timeline.earliest_start = is_start_known ? map.get_epoch() : std::ranges::max(state.up_from_epochs);
    timeline.state = std::move(state);
  }
  PgInterval& interval = timeline.intervals.back();
  if (!interval.mapping.primary || timeline.state.up_from_epochs.size() < interval.min_size) return;
  const RecordSet& records = map.get_state().contents.records;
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
