#pragma once

#include "base/record_reader.h"
#include "gateway/exchange.h"

namespace clustermap::gateway {

// Returns the token in the value of an Authorization header, or an empty view if it has no bearer token.
std::string_view get_bearer_token(std::string_view authorization);
// Returns nullopt unless `authorization` has a token with a well-formed record in `records`.
std::optional<Caller> find_caller(const RecordReader& records, std::string_view authorization);

}  // namespace clustermap::gateway
