#pragma once

#include "clustermap/client.h"

namespace clustermap::client {

struct SubscriptionStatus : ClientStatus {
  bool uses_agent = false;
  DaemonStatus daemon{};

  bool operator==(const SubscriptionStatus&) const = default;
};

}  // namespace clustermap::client
