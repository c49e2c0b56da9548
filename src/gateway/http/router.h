#pragma once

#include <unordered_map>
#include <vector>

#include "base/token_bucket.h"
#include "gateway/commands/quorum_gate.h"
#include "gateway/http/exchange.h"
#include "gateway/settings.h"

namespace clustermap::gateway {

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
  std::function<void(const ExchangePtr&)> handler;  // Responds now or later, or throws Error.
  std::vector<std::string_view> parameter_names{};
  std::vector<std::string_view> repeatable_names{};  // Among `parameter_names`.
};

// Throws Error unless `request_id` is valid.
void check_request_id(std::string_view request_id);

// Passes each request to the handler of its route, if its caller is permitted and has not too many open requests.
class Router {
 public:
  Router(const NodeConfig& config, const Settings& settings, const ReplicaClient& replica, QuorumGate& quorum_gate,
         std::vector<Route> routes)
      : config_(config),
        settings_(settings),
        replica_(replica),
        quorum_gate_(quorum_gate),
        routes_(std::move(routes)) {}

  // Finds the route, authenticates the caller, enforces `consistency` and `min_epoch`, and calls the route's handler.
  void route_request(const ExchangePtr& exchange);
  // Passes a read barrier and checks the caller's token on the resulting state, then calls `on_done`. A read proceeds
  // without quorum, with `is_stale` set.
  void authenticate_after_barrier(const ExchangePtr& exchange, std::function<void(Status)> on_done);

 private:
  void check_cluster_id(const Exchange& exchange) const;
  void check_consistency(const Exchange& exchange) const;
  void count_open_request(Exchange& exchange, const Route& route);
  void authenticate_again_on_response(Exchange& exchange) const;
  void call_handler(const ExchangePtr& exchange, const Route& route);
  bool authenticate_caller(Exchange& exchange) const;
  Error record_failed_authentication(const Exchange& exchange, const char* reason);
  std::optional<Error> check_caller(Exchange& exchange);
  void authorize_request(const ExchangePtr& exchange, const Route& route);

  const NodeConfig& config_;
  const Settings& settings_;
  const ReplicaClient& replica_;
  QuorumGate& quorum_gate_;
  const std::vector<Route> routes_;
  std::unordered_map<std::string, size_t> open_request_counts_;  // By principal or public route; never 0.
  TokenBucket authentication_log_bucket_{1, 10};
  uint64_t unlogged_authentication_count_ = 0;
};

}  // namespace clustermap::gateway
