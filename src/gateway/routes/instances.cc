// The client instances that this member has heard of. Only `instance_thread` uses the table.
#include <spdlog/spdlog.h>

#include "gateway/routes/routes.h"
#include "map/keys.h"

namespace clustermap::gateway {
namespace {

// Further reports are dropped while the disk is slow.
constexpr size_t kMaxQueuedInstanceCount = 200'000;

std::string get_name_parameter(Exchange& exchange, const std::string& name) {
  if (!map::is_valid_name(exchange.parameters[name])) throw_invalid_parameter(name, "is required and must be a name");
  return exchange.parameters[name];
}

}  // namespace

void record_instances(Services& services, pb::InstanceBatch batch) {
  if (services.queued_instance_count > kMaxQueuedInstanceCount) return;
  services.queued_instance_count += batch.instances_size();
  services.instance_thread.run_task(
      [&table = services.instances, batch = std::move(batch)] {
        try {
          for (const auto& instance : batch.instances())
            table.add_instance(instance.client_name(), instance.instance_id());
        } catch (const std::system_error& error) {
          spdlog::warn("instances_not_recorded reason={}", error.what());
        }
        return batch.instances_size();
      },
      [&services](int count) { services.queued_instance_count -= count; });
}

void handle_get_instance(Services& services, const ExchangePtr& exchange) {
  auto find_instance = [&table = services.instances, client_name = get_name_parameter(*exchange, "client"),
                        instance_id = get_name_parameter(*exchange, "instance_id")]() -> Result<bool> {
    try {
      return table.contains_instance(client_name, instance_id);
    } catch (const std::system_error& error) {
      return Error{ErrorCode::kIoError, error.what()};
    }
  };
  services.instance_thread.run_task(std::move(find_instance), [&services, exchange](const Result<bool>& is_seen) {
    if (!is_seen) return send_error(*exchange, is_seen.error());
    Json body = describe_state(services.replica.get_state(), exchange->is_stale);
    body["seen"] = *is_seen;
    exchange->send_response(make_json_response(body));
  });
}

}  // namespace clustermap::gateway
