#include "gateway/http/router.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/commands/command_declarations.h"
#include "gateway/http/authentication.h"
#include "gateway/http/scoped_routes.h"
#include "gateway/http/target.h"
#include "gateway/responses.h"
#include "protocol/quarantine.h"

namespace clustermap::gateway {
namespace {

constexpr size_t kMaxRequestIdBytes = 128;

// Returns nullptr after it has responded with an error.
const Route* find_route(std::span<const Route> routes, Exchange& exchange) {
  const std::string_view path = get_path(exchange.target);
  // OPTIONS is the default method of HAProxy's health check.
  if (exchange.method == "OPTIONS" && path == "/readyz") exchange.method = "GET";
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : routes) {
    const std::string_view method = route.name.substr(0, route.name.find(' '));
    auto argument = match_path(get_path(route.name.substr(method.size() + 1)), path);
    if (!argument) continue;
    if (method == exchange.method) {
      exchange.route_name = route.name;
      exchange.path_argument = std::move(*argument);
      return &route;
    }
    allowed_methods.push_back(method);
  }
  if (allowed_methods.empty()) {
    send_error(exchange, {ErrorCode::kUnknownRoute, fmt::format("no route matches '{}'; see /v1/openapi.json", path)});
    return nullptr;
  }
  const std::string allowed = fmt::to_string(fmt::join(allowed_methods, ", "));
  Response response = make_error_response(
      exchange, {ErrorCode::kMethodNotAllowed, fmt::format("'{}' takes {}, not {}", path, allowed, exchange.method)});
  if (exchange.method == "OPTIONS") response = make_json_response({{"methods", allowed_methods}});
  response.extra_headers = fmt::format("Allow: {}\r\n", allowed);
  exchange.send_response(std::move(response));
  return nullptr;
}

// Ignoring a parameter would be unsafe: a misspelled dry_run would commit.
void check_parameter_names(const Route& route, const Exchange& exchange) {
  if (route.access == Access::kPublic || route.access == Access::kQuery) return;
  for (const auto& [name, value] : exchange.parameters) {
    if (std::ranges::count(route.parameter_names, name) != 0) continue;
    if (!exchange.is_write() && is_consistency_parameter(name)) continue;
    throw_invalid_parameter(
        name, fmt::format("is unknown; {} takes [{}]", route.name, fmt::join(route.parameter_names, ", ")));
  }
}

void check_lost_epoch(const ReplicaClient& replica) {
  if (const EpochNumber lost_epoch = replica.get_status().lost_epoch(); replica.get_state().epoch < lost_epoch) {
    throw Error{ErrorCode::kRecovering,
                fmt::format("this member has lost epoch {}, and serves no older one", lost_epoch)};
  }
}

Error make_uncertain_expiry_error() {
  return {ErrorCode::kUnavailable,
          "the members' clocks are unknown or disagree on whether the bearer token has expired; retry, and correct any "
          "clock that health reports as clock_skew"};
}

// A rotation with an overlap changes only the expiry of the previous secret.
bool has_same_rights(std::optional<Caller> current, const Caller& original) {
  if (current) current->expires_at_ms = original.expires_at_ms;
  return current == original;
}

// Returns nullptr if `caller` is permitted.
const char* find_missing_role(Access access, const Caller& caller) {
  if (access == Access::kAdmin || access == Access::kAdminWithoutQuorum) return caller.is_admin ? nullptr : "admin";
  if (access == Access::kBackup) return caller.may_back_up ? nullptr : "backup";
  return access == Access::kWriter && caller.is_reader ? "orchestrator" : nullptr;
}

}  // namespace

void check_request_id(std::string_view request_id) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (request_id.empty() || request_id.size() > kMaxRequestIdBytes || !std::ranges::all_of(request_id, is_printable)) {
    throw Error{ErrorCode::kInvalidRequestId,
                fmt::format("a request id must have 1 to {} printable ASCII characters", kMaxRequestIdBytes),
                "Idempotency-Key"};
  }
}

void Router::check_cluster_id(const Exchange& exchange) const {
  if (exchange.cluster_id.empty() || exchange.cluster_id == config_.cluster_id) return;
  throw Error{ErrorCode::kWrongCluster,
              fmt::format("this member does not belong to cluster_id '{}'", exchange.cluster_id),
              "Clustermap-Cluster-Id"};
}

void Router::check_consistency(const Exchange& exchange) const {
  if (const auto entry = exchange.parameters.find("consistency"); entry != exchange.parameters.end()) {
    if (entry->second != "linearizable") throw_invalid_parameter(entry->first, "must be 'linearizable' or absent");
    if (exchange.is_stale) throw make_no_quorum_error();
  }
  const EpochNumber epoch = replica_.get_state().epoch;
  const EpochNumber min_epoch = find_integer(exchange.parameters, "min_epoch").value_or(0);
  if (epoch < min_epoch) {
    throw Error{ErrorCode::kEpochNotReached,
                fmt::format("this member has epoch {}, below min_epoch {}", epoch, min_epoch), "min_epoch"};
  }
}

// A connection with an open request is never replaced, so one principal's requests must not occupy all of them.
// Neither must those without a token, which count by their route, so that scrapes exclude no readiness probe.
void Router::count_open_request(Exchange& exchange, const Route& route) {
  const bool has_token = !exchange.caller.principal.empty();
  const std::string principal = has_token ? exchange.caller.principal : std::string(route.name);
  const size_t max_count =
      has_token ? settings_.max_connections / 4 * 3 : std::max<size_t>(settings_.max_connections / 32, 2);
  exchange.is_priority = route.access == Access::kCommand && is_priority_request(exchange.body);
  size_t& count = open_request_counts_[principal];
  if (count >= (exchange.is_priority ? settings_.max_connections / 8 * 7 : max_count)) {
    throw Error{ErrorCode::kOverloaded, fmt::format("{} '{}' already has {} open requests on this member",
                                                    has_token ? "principal" : "the public route", principal, count)};
  }
  ++count;
  exchange.send_response = [this, principal, send_response = std::move(exchange.send_response)](Response response) {
    if (--open_request_counts_[principal] == 0) open_request_counts_.erase(principal);
    send_response(std::move(response));
  };
}

// A request may wait for a minute, and then read what was committed after the revocation of its token. The outcome of a
// command is always sent: its token was checked at apply, and it may have revoked that token itself.
void Router::authenticate_again_on_response(Exchange& exchange) const {
  if (exchange.caller.principal.empty()) return;
  exchange.send_response = [this, &exchange, send_response = std::move(exchange.send_response)](Response response) {
    const bool has_data = response.status == 200 || response.status == 409 || response.status == 504;
    if (has_data && !response.is_outcome &&
        !has_same_rights(find_caller(replica_, exchange.authorization), exchange.caller)) {
      Error error{ErrorCode::kUnauthorized, "the bearer token was revoked or rotated, or expired, during the request"};
      if (is_expiry_uncertain(replica_, exchange.authorization)) error = make_uncertain_expiry_error();
      response = make_error_response(exchange, error);
    }
    send_response(std::move(response));
  };
}

void Router::call_handler(const ExchangePtr& exchange, const Route& route) {
  try {
    count_open_request(*exchange, route);
    authenticate_again_on_response(*exchange);
    if (!exchange->is_write()) check_consistency(*exchange);
    if (route.access == Access::kQuery || route.access == Access::kPlacement) check_lost_epoch(replica_);
    if (route.access == Access::kPlacement) {
      if (const Status status = check_placement_inputs(replica_.get_state().records); !status) throw status.error();
    }
    // The module applies the scope to commands and queries.
    if (exchange->caller.read_scope && route.access != Access::kCommand && route.access != Access::kQuery)
      check_scoped_route(replica_.get_state().records, *exchange);
    finish_decoding();  // A failure of the handler is not caused by the caller's token.
    route.handler(exchange);
  } catch (const Error& error) {
    send_error(*exchange, error);
  }
}

bool Router::authenticate_caller(Exchange& exchange) const {
  if (!replica_.has_records()) return false;
  auto caller = find_caller(replica_, exchange.authorization);
  if (caller) exchange.caller = std::move(*caller);
  return caller.has_value();
}

Error Router::record_failed_authentication(const Exchange& exchange, const char* reason) {
  if (authentication_log_bucket_.try_take_tokens(1, net::Clock::now())) {
    spdlog::warn("authentication_failed address={} route={:?} unlogged_count={} reason={}", exchange.get_peer_address(),
                 exchange.route_name, std::exchange(unlogged_authentication_count_, 0), reason);
  } else {
    ++unlogged_authentication_count_;
  }
  return {ErrorCode::kUnauthorized, reason};
}

std::optional<Error> Router::check_caller(Exchange& exchange) {
  if (exchange.is_write() && exchange.needs_quorum && exchange.is_stale) return make_no_quorum_error();
  if (!replica_.has_records()) {
    return Error{ErrorCode::kRecovering, "this member serves no records until it has caught up; use another member"};
  }
  if (authenticate_caller(exchange)) return std::nullopt;
  if (is_token_quarantined(replica_, exchange.authorization)) {
    return Error{ErrorCode::kUnavailable, "the record of the bearer token is quarantined on this member"};
  }
  if (!exchange.is_stale) {
    if (is_expiry_uncertain(replica_, exchange.authorization)) return make_uncertain_expiry_error();
    return record_failed_authentication(exchange, "the bearer token is unknown, revoked or expired");
  }
  if (!replica_.has_cluster_time() && is_expiry_uncertain(replica_, exchange.authorization)) {
    return Error{ErrorCode::kNoQuorum,
                 "this member has started without quorum, so it cannot tell whether the bearer token has expired; use "
                 "another member, or a token without an expiry"};
  }
  // A later epoch may have the token, so the client must try another member.
  Error error = record_failed_authentication(
      exchange, "this member has no quorum, and the bearer token is not in its stale records");
  error.code = ErrorCode::kNoQuorum;
  return error;
}

void Router::authorize_request(const ExchangePtr& exchange, const Route& route) {
  if (route.access == Access::kPublic || (route.access == Access::kStatus && !replica_.has_records())) {
    return call_handler(exchange, route);
  }
  if (get_bearer_token(exchange->authorization).empty()) {
    throw record_failed_authentication(*exchange, "the request needs the header 'Authorization: Bearer TOKEN'");
  }
  if (route.access == Access::kCommand && authenticate_caller(*exchange)) {
    return call_handler(exchange, route);
  }
  exchange->needs_quorum = route.access != Access::kAdminWithoutQuorum;
  authenticate_after_barrier(exchange, [this, exchange, &route](const Status& status) {
    if (!status) return send_error(*exchange, status.error());
    const char* role = find_missing_role(route.access, exchange->caller);
    if (role == nullptr) return call_handler(exchange, route);
    send_error(*exchange,
               {ErrorCode::kForbidden, fmt::format("{} requires the {} role, which principal '{}' does not have",
                                                   route.name, role, exchange->caller.principal)});
  });
}

void Router::route_request(const ExchangePtr& exchange) {
  try {
    exchange->is_request_id_generated = !exchange->has_idempotency_key;
    const Route* route = find_route(routes_, *exchange);
    if (route == nullptr) return;
    if (route->name.find("{request_id}") != std::string_view::npos) {
      // HTTP strips the outer whitespace of Idempotency-Key, so the command that was sent with this text has no such
      // id.
      absl::StripAsciiWhitespace(&exchange->path_argument);
      if (exchange->is_write()) exchange->request_id = exchange->path_argument;
      exchange->is_request_id_generated = false;
    }
    check_cluster_id(*exchange);
    exchange->parameters = parse_parameters(exchange->target, route->repeatable_names);
    check_parameter_names(*route, *exchange);
    if (exchange->has_idempotency_key) check_request_id(exchange->request_id);
    authorize_request(exchange, *route);
  } catch (const Error& error) {
    send_error(*exchange, error);
  }
}

void Router::authenticate_after_barrier(const ExchangePtr& exchange, std::function<void(Status)> on_done) {
  auto on_barrier = [this, exchange, on_done = std::move(on_done)](bool is_current) {
    exchange->is_stale = !is_current;
    const auto error = check_caller(*exchange);
    on_done(error ? Status(*error) : Status());
  };
  quorum_gate_.wait_for_read_barrier(std::move(on_barrier));
}

}  // namespace clustermap::gateway
