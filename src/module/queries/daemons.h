#pragma once

#include "module/queries/query.h"

namespace clustermap::module {

// Answers /v1/daemons from the index or the host summaries that select the fewest records.
Status list_daemons(const Query& query);

}  // namespace clustermap::module
