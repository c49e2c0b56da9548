#include "gateway/queries/instance_registry.h"

#include <spdlog/spdlog.h>

namespace clustermap::gateway {
namespace {

// Further reports are dropped while the disk is slow.
constexpr size_t kMaxQueuedInstanceCount = 200'000;

}  // namespace

void InstanceRegistry::add_instances(pb::InstanceBatch batch) {
  if (queued_instance_count_ > kMaxQueuedInstanceCount) return;
  queued_instance_count_ += batch.instances_size();
  thread_.run_task(
      [&table = table_, batch = std::move(batch)] {
        try {
          for (const auto& instance : batch.instances())
            table.add_instance(instance.client_name(), instance.instance_id());
        } catch (const std::system_error& error) {
          spdlog::warn("instances_not_recorded reason={}", error.what());
        }
        return batch.instances_size();
      },
      [this](int count) { queued_instance_count_ -= count; });
}

void InstanceRegistry::find_instance(std::string client_name, std::string instance_id,
                                     std::function<void(const Result<bool>&)> on_done) {
  thread_.run_task(
      [&table = table_, client_name = std::move(client_name), instance_id = std::move(instance_id)]() -> Result<bool> {
        try {
          return table.contains_instance(client_name, instance_id);
        } catch (const std::system_error& error) {
          return Error{ErrorCode::kIoError, error.what()};
        }
      },
      std::move(on_done));
}

}  // namespace clustermap::gateway
