#pragma once

#include "client/subscription/subscription.h"
#include "clustermap/clustermap.h"

namespace clustermap::client {

const Subscription& get_subscription(const clustermap_client* client);

}  // namespace clustermap::client
