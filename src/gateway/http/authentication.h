#pragma once

#include "gateway/http/exchange.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Returns the token in the value of an Authorization header, or an empty view if it has no bearer token.
std::string_view get_bearer_token(std::string_view authorization);
// Returns nullopt unless `authorization` has an unexpired token with a well-formed record in the map of `replica`.
std::optional<Caller> find_caller(const ReplicaClient& replica, std::string_view authorization);
// Whether the members' clocks are unknown, or disagree on the expiry of the token. A retry may then be accepted.
bool is_expiry_uncertain(const ReplicaClient& replica, std::string_view authorization);
// Whether this gateway has quarantined the token's record, and so cannot tell whether it is valid.
bool is_token_quarantined(const ReplicaClient& replica, std::string_view authorization);

}  // namespace clustermap::gateway
