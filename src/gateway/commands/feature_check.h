#pragma once

#include "base/features.h"
#include "gateway/queries/relay_queries.h"

namespace clustermap::gateway {

// Asks every relay for a subscriber or a relay that lacks one of `features`. Calls `on_done`, possibly at once, with
// the description of one, with an empty string if there is none, or with a retryable error.
void find_feature_gap(RelayQueries& relays, const ReplicaClient& replica, const std::string& principal,
                      FeatureMask features, const std::function<void(Result<std::string>)>& on_done);

}  // namespace clustermap::gateway
