#pragma once

#include "base/record_reader.h"
#include "gateway/http/exchange.h"

namespace clustermap::gateway {

// For a caller with `scoped_reads`, and a route that the gateway itself answers: throws Error unless the answer is
// limited to the caller's scope. A route that this function does not list is forbidden.
void check_scoped_route(const RecordReader& records, Exchange& exchange);

}  // namespace clustermap::gateway
