#pragma once

#include "gateway/exchange.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Returns the token in the value of an Authorization header, or an empty view if it has no bearer token.
std::string_view get_bearer_token(std::string_view authorization);
// Returns nullopt unless `authorization` has an unexpired token with a well-formed record in the map of `replica`.
std::optional<Caller> find_caller(const ReplicaClient& replica, std::string_view authorization);

}  // namespace clustermap::gateway
