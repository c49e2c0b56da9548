#pragma once

#include <optional>
#include <span>

#include "controller/types.h"
#include "map/witnesses.h"

namespace clustermap::controller {

// Selects the witnesses, and moves the map's set toward that selection by one witness per command. Does no I/O.
//
// The witnesses are up to nine racks, or hosts if fewer than three racks qualify. They are spread evenly over the
// sites, and hosts also over the racks. A rack or host qualifies if it has at least a quarter of the mean number of up
// daemons. So with R racks, a witness's daemon answers about R heartbeats in each round, and at most about 4 R.
class WitnessSelector {
 public:
  // A witness whose daemons have failed is kept for this long, so that a short outage causes no change.
  static constexpr ServiceTime kReplacementDelay{60'000};
  // A change voids the masks that are in transit, so changes are this far apart while any daemon is reported.
  static constexpr ServiceTime kBusyChangeInterval{30'000};

  // Call it about once per second. Returns at most one command, and none until release 0.6 is finalized.
  // `is_busy` is true while the controller judges reports.
  CommandBodies list_changes(const RecordReader& records, std::span<const fb::Daemon* const> up_daemons, bool is_busy,
                             ServiceTime now);

 private:
  std::vector<std::string> previous_selection_;
  uint64_t version_ = 0;  // Of the record, which was first seen at `version_time_`.
  ServiceTime version_time_{};
  std::optional<ServiceTime> failure_time_;  // Since when some witness has failed.
};

}  // namespace clustermap::controller
