#pragma once

#include "controller/pg_survey.h"

namespace clustermap::controller {

// Answers whether the daemons of `query` may be stopped, erased or put into maintenance, on the map that results from
// its writes. `epoch` is that of the surveyor's inputs.
//
// Every PG that one of them serves or holds must be active, and keep `min_size` complete copies on other up daemons
// that are not in maintenance. An erasure also needs every other PG to be active, because an inactive one may be
// waiting for any daemon. If no daemon has ever reported, a command may stop any daemon, and erase one unless the map
// shows that it may hold the last copy of a PG.
//
// Returns nullopt if a command must ask again: the first reports are not yet recorded in the map, or a report is
// missing while `are_reports_pending`.
std::optional<pb::ControllerAnswer> check_withdrawal(PgSurveyor& surveyor, EpochNumber epoch,
                                                     const pb::ControllerQuery& query, bool are_reports_pending);

}  // namespace clustermap::controller
