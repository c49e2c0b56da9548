#include "gateway/http/scoped_routes.h"

#include <fmt/format.h>

#include <algorithm>

#include "gateway/http/target.h"
#include "map/access.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

constexpr std::string_view kScopedRouteNames[] = {
    // These concern the caller's own requests.
    "GET /v1/commands", "GET /v1/commands/{request_id}", "POST /v1/commands/{request_id}/cancel",
    // These filter their changes or warnings.
    "GET /v1/epochs", "GET /v1/epochs/{epoch}", "GET /v1/status",
    // These name only daemons, PGs and the clients in their parameters.
    "GET /v1/barrier", "GET /v1/instances", "GET /v1/sessions"};

// A token without a prefix may change a client without grants, and revoke one of its pools, but then cannot read it.
// The barrier of that command must still be available.
bool may_wait_for_client(const RecordReader& records, const map::ReadScope& scope, std::string_view name) {
  if (!scope.get_client_prefix().empty()) return false;
  const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(name));
  return client == nullptr || map::list_client_pools(*client).empty();
}

}  // namespace

void check_scoped_route(const RecordReader& records, Exchange& exchange) {
  const std::string& principal = exchange.caller.principal;
  const auto throw_forbidden = [&principal](std::string_view reason, const char* field) {
    throw Error{ErrorCode::kForbidden, fmt::format("token '{}' has scoped_reads, and {}", principal, reason), field};
  };
  if (std::ranges::count(kScopedRouteNames, exchange.route_name) == 0)
    throw_forbidden(fmt::format("{} describes the whole cluster", exchange.route_name), "");
  const std::vector<std::string> client_names = list_parameter_values(exchange.target, "client");
  if (exchange.route_name == "GET /v1/sessions" && (client_names.empty() || client_names.front().empty()))
    throw_forbidden("lists the sessions of one client at a time", "client");
  const map::ReadScope& scope = *exchange.caller.read_scope;
  for (const std::string& name : client_names) {
    if (exchange.route_name == "GET /v1/barrier" && may_wait_for_client(records, scope, name)) continue;
    if (!scope.contains_client(records, name))
      throw_forbidden(fmt::format("client {:.128?} is outside its scope", name), "client");
  }
  if (exchange.route_name != "GET /v1/commands") return;
  std::string& listed_principal = exchange.parameters["principal"];
  if (!listed_principal.empty() && listed_principal != principal)
    throw_forbidden("reads only its own commands", "principal");
  listed_principal = principal;
}

}  // namespace clustermap::gateway
