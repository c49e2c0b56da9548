#pragma once

#include <span>
#include <vector>

#include "gateway/http/exchange.h"

namespace clustermap::gateway {

struct Services;

// Responds to `exchange`, now or later, or throws Error.
using RouteHandler = void(Services& services, const ExchangePtr& exchange);

enum class Access {
  kPublic,
  kCommand,    // Any token, checked without a read barrier: the module checks it again at apply.
  kQuery,      // Any token, checked after a read barrier. The module checks the parameters.
  kToken,      // Any token, checked after a read barrier.
  kPlacement,  // As kToken, for an answer that is derived from all daemons and pools. See check_placement_inputs().
  kStatus,     // As kToken, but public while this member has no records and so cannot check a token.
  kWriter,     // As kToken, without the reader role.
  kBackup,     // As kToken, with the role backup or admin.
  kAdmin,      // A token with the admin role, checked after a read barrier.
  kAdminWithoutQuorum,  // As kAdmin. Without quorum, the stale records decide, also for a write.
};

struct Route {
  std::string_view name;  // "METHOD PATH", as in assets/openapi.json.
  Access access;
  RouteHandler* handler;
  std::vector<std::string_view> parameter_names{};
};

std::span<const Route> get_routes();

// Finds the route, authenticates the caller, enforces `consistency` and `min_epoch`, and calls the route's handler.
void route_request(Services& services, const ExchangePtr& exchange);

// Throws Error unless `request_id` is valid.
void check_request_id(std::string_view request_id);

// Passes a read barrier and checks the caller's token on the resulting state, then calls `on_done`. A read proceeds
// without quorum, with `is_stale` set.
void authenticate_after_barrier(Services& services, const ExchangePtr& exchange, std::function<void(Status)> on_done);

}  // namespace clustermap::gateway
