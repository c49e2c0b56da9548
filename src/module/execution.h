#pragma once

#include <optional>

#include "module/request.h"

namespace clustermap::module {

// Parses, authorizes, validates and applies the command or batch in the request's body.
// Sets `command_index` if an element of a batch fails.
Status run_command(const Request& request, std::optional<size_t>& command_index);

}  // namespace clustermap::module
