#pragma once

#include "clustermap/client.h"

namespace clustermap::client {

struct SubscriptionStatus : ClientStatus {
  bool uses_agent = false;
  DaemonStatus daemon{};
  std::string agent_error{};  // Why a direct subscriber is not attached; empty if its host has no agent.

  // For a status that was published earlier. Drops the cause of a staleness that has ended, for `agent_error`.
  void update_staleness(bool is_stale_now) {
    is_stale = is_stale_now;
    if (!is_stale && error_code.empty()) error_message = agent_error;
  }

  bool operator==(const SubscriptionStatus&) const = default;
};

}  // namespace clustermap::client
