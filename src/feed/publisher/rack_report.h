#pragma once

#include "feed/publisher/rack_index.h"

namespace clustermap::feed {

// Returns what `relay`, which serves `rack`, may say of the metrics, statuses and delays in `report`. It can add a
// bounded term to a sum of the fleet, but cannot subtract from one, describe another rack, or make a report that is too
// large for the next relay. Omits the sessions, their notices and the list of agents, which are checked at each use.
pb::DownstreamReport limit_report_to_rack(const PublisherContext& context, const RackIndex& racks,
                                          const Downstream& relay, std::string_view rack,
                                          const pb::DownstreamReport& report);

}  // namespace clustermap::feed
