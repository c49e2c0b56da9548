#pragma once

#include <string_view>

namespace clustermap::gateway {

// Returns the HELP text of a sampled metric, or an empty string. `name` has no prefix.
std::string_view get_metric_description(std::string_view name);

}  // namespace clustermap::gateway
