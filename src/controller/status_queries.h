#pragma once

#include "controller/status_table.h"

namespace clustermap::controller {

// Answers a gateway's question about usage, or about the risks of stopping or erasing daemons. Examines every PG.
pb::ControllerAnswer answer_status_query(const RecordReader& records, const StatusTable& table,
                                         const pb::ControllerQuery& query);

}  // namespace clustermap::controller
