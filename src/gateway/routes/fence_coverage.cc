// The route /v1/fence-coverage.
#include "gateway/routes/routes.h"
#include "map/keys.h"

namespace clustermap::gateway {
namespace {

Json describe_coverage(Json body, const FenceCoverage& coverage) {
  body.update({{"covered", coverage.is_covered()},
               {"scope_known", coverage.is_scope_known},
               {"fenced_count", coverage.fenced_count},
               {"unfenced_count", coverage.unfenced_count},
               {"unfenced_instances", Json::array()},
               {"unlocated_count", coverage.unlocated_count},
               {"unlocated_clients", coverage.unlocated_clients}});
  for (const auto& [client, instance_id, host] : coverage.unfenced_instances)
    body["unfenced_instances"].push_back({{"client", client}, {"instance_id", instance_id}, {"host", host}});
  return body;
}

}  // namespace

void handle_get_fence_coverage(const InstanceServices& services, const ExchangePtr& exchange) {
  const std::string scope = exchange->parameters["scope"];
  if ((!scope.starts_with("host:") && !scope.starts_with("site:")) ||
      !map::is_valid_name(scope.substr(scope.find(':') + 1)))
    throw_invalid_parameter("scope", "is required and must be host:NAME or site:NAME");
  services.coverage.request_coverage(scope, [exchange, scope](const EpochState& state, const FenceCoverage* coverage) {
    if (coverage == nullptr) return send_error(*exchange, {ErrorCode::kNotFound, scope + " has no fence"});
    exchange->send_response(
        make_json_response(describe_coverage(describe_state(state, exchange->is_stale), *coverage)));
  });
}

}  // namespace clustermap::gateway
