#include "gateway/routes/routes.h"
#include "map/keys.h"

namespace clustermap::gateway {
namespace {

std::string get_name_parameter(Exchange& exchange, const std::string& name) {
  if (!map::is_valid_name(exchange.parameters[name])) throw_invalid_parameter(name, "is required and must be a name");
  return exchange.parameters[name];
}

}  // namespace

void handle_get_instance(const InstanceServices& services, const ExchangePtr& exchange) {
  std::string client_name = get_name_parameter(*exchange, "client");
  std::string instance_id = get_name_parameter(*exchange, "instance_id");
  services.instances.find_instance(std::move(client_name), std::move(instance_id),
                                   [&services, exchange](const Result<bool>& is_seen) {
                                     if (!is_seen) return send_error(*exchange, is_seen.error());
                                     Json body = describe_state(services.replica.get_state(), exchange->is_stale);
                                     body["seen"] = *is_seen;
                                     exchange->send_response(make_json_response(body));
                                   });
}

}  // namespace clustermap::gateway
