#pragma once

#include "feed/publisher/context.h"

namespace clustermap::feed {

// Decodes the hello in `request` into `downstream` and returns it. Checks its fields, and that its
// sender holds the private key of `public_key`, but not that the map lists that key.
Result<pb::SubscriberHello> authenticate_hello(const PublisherContext& context, const pb::SubscriberRequest& request,
                                               Downstream& downstream);

}  // namespace clustermap::feed
