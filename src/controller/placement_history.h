#pragma once

#include <deque>
#include <set>

#include "controller/guarded_records.h"
#include "controller/pg_locator.h"
#include "controller/types.h"
#include "map/placement_filter.h"
#include "records/record_set.h"

namespace clustermap::controller {

// The recent versions of everything that decides a PG's mapping. They show a change that has been undone since, which
// no comparison with the current map can. Does no I/O.
class PlacementHistory {
 public:
  static constexpr ServiceTime kRetention{10'000};
  static constexpr size_t kMaxVersionCount = 2048;

  // `changed_keys` are those that the epoch wrote, or nullopt if epochs were skipped.
  void add_epoch(const RecordSet& records, EpochNumber epoch,
                 const std::optional<std::vector<std::string_view>>& changed_keys, ServiceTime now);

  bool has_epoch(EpochNumber epoch) const { return !versions_.empty() && versions_.front().first_epoch <= epoch; }
  // `pool` and `placement` are those of the latest epoch. Returns whether the PG has had another `up` since
  // `decision_epoch`, another `acting` under its current sequence, or another sequence since `notice_epoch`. Between
  // the two epochs, the library decides whether a request survives a change of the sequence.
  bool has_other_mapping(const fb::Pool& pool, const map::Placement& placement, EpochNumber decision_epoch,
                         EpochNumber notice_epoch);

 private:
  struct Version {
    Version(EpochNumber epoch, ServiceTime time) : first_epoch(epoch), start_time(time) {}
    Version(const Version&) = delete;

    bool may_move_pg(Version& previous, const fb::Pool& pool, uint32_t pg);

    EpochNumber first_epoch;
    ServiceTime start_time;
    RecordSet sections;  // Topology and pools.
    GuardedRecords records{sections};
    PgLocator locator{records};
    // The differences from the previous version.
    bool changes_daemon = false;
    std::set<std::string, std::less<>> changed_keys;                   // Of pools, overrides and acting sets.
    std::map<std::string, map::PlacementFilter, std::less<>> filters;  // By device class.
  };

  std::deque<Version> versions_;
};

}  // namespace clustermap::controller
