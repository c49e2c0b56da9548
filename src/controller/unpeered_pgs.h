#pragma once

#include "controller/status_table.h"

namespace clustermap::controller {

// Finds the PGs in which a cut-off acting set may still serve. A primary that names complete copies has peered, which
// stops every earlier interval, so a report of `query.epoch` or later excludes those that ended by that epoch.
pb::ControllerAnswer::UnpeeredPgs find_unpeered_pgs(const RecordReader& records, const StatusTable& table,
                                                    const pb::ControllerQuery::Peering& query);

}  // namespace clustermap::controller
