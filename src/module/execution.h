#pragma once

#include "module/request.h"

namespace clustermap::module {

// Parses, authorizes, validates and applies the command or batch in the request's body.
Status run_command(const Request& request);

}  // namespace clustermap::module
