#pragma once

#include "module/request.h"

namespace clustermap::module {

// Responds to the HTTP request target in the request's body.
Status run_query(const Request& request);

}  // namespace clustermap::module
