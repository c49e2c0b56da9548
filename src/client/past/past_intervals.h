#pragma once

#include <exception>

#include "client/past/interval_state.h"
#include "client/past/past_maps.h"

namespace clustermap::client {

// Divides consecutive maps into the intervals of some PGs.
class PastIntervals {
 public:
  // Throws ClientError `invalid_argument` unless 1 <= `first_epoch` <= `last_epoch`.
  PastIntervals(const std::vector<PgId>& pgs, Epoch first_epoch, Epoch last_epoch);

  // Returns the request that passes the maps to `intervals`. The caller sets `deadline` and `on_result`.
  static PastMaps::Request make_request(const std::shared_ptr<PastIntervals>& intervals);
  // A PG has no placement in a map with `quarantined_keys` other than those of other pools. No subscriber has received
  // such a map, so the PG's interval continues through it.
  void add_map(const ClusterMap& map, const std::vector<std::string>& quarantined_keys = {});
  // One list for each PG, after the last map. Throws as ClusterMap::locate_pg() does for that map,
  // or ClientError `index_failed` if an interval may have served writes in a map without a placement.
  std::vector<std::vector<PgInterval>> list_intervals() const;

 private:
  struct Timeline {
    PgId id;
    IntervalState state{};     // In the newest map.
    Epoch earliest_start = 0;  // The newest interval has not started before it.
    std::vector<PgInterval> intervals{};
  };

  void extend_timeline(Timeline& timeline, const ClusterMap& map) const;
  void require_withheld_epoch(const ClusterMap& map, std::string_view quarantined_key) const;

  Epoch first_epoch_;
  Epoch last_epoch_;
  std::vector<Timeline> timelines_;
  ClusterMap map_;
  Epoch last_unquarantined_epoch_ = 0;
  std::exception_ptr error_;
};

}  // namespace clustermap::client
