#pragma once

#include <set>

#include "client/index/map_state.h"

namespace clustermap::client {

// Collects the records of one past epoch from the `previous_records` of the epochs after it.
class MapRewinder {
 public:
  // `delta` is that of the past epoch, for a receiver of `sections`. `later_map` has at least these sections.
  MapRewinder(pb::EpochDelta delta, SectionMask sections, ClusterMap later_map)
      : delta_(std::move(delta)), sections_(sections), later_map_(std::move(later_map)) {}

  pb::HistoryQuery make_query() const;
  // `page` answers make_query() with at least one epoch. Returns the verified epoch as soon as the pages have had every
  // record or have reached `later_map`, and nullptr before. Errors: `malformed`, `hash_mismatch`.
  Result<VerifiedEpochPtr> add_page(const pb::HistoryPage& page);

 private:
  RecordSet complete_records() const;

  pb::EpochDelta delta_;
  SectionMask sections_;
  ClusterMap later_map_;
  EpochNumber last_read_epoch_ = delta_.epoch();
  RecordSet records_;
  std::set<std::string, std::less<>> absent_keys_;
};

}  // namespace clustermap::client
