#pragma once

#include <string_view>

#include "base/result.h"
#include "map/json_value.h"

namespace clustermap::module {

using map::JsonValue;

// Parses `body` in bounded depth, memory and fuel. An exceeded limit is `invalid_argument` with the field at which
// parsing stopped; if that field is in a batch, calls set_batch_index().
Result<JsonValue> parse_json(std::string_view body);

}  // namespace clustermap::module
