#pragma once

#include "clustermap/client.h"

namespace clustermap::client {

struct SubscriptionStatus : ClientStatus {
  bool uses_agent = false;
  DaemonStatus daemon{};

  // The only error of a connected subscription.
  bool has_version_1_relay() const { return is_connected && !error_code.empty(); }

  bool operator==(const SubscriptionStatus&) const = default;
};

}  // namespace clustermap::client
