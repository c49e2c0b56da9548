#include "replica_client/instance_reporter.h"

namespace clustermap {
namespace {

constexpr std::chrono::milliseconds kBatchDelay(20);
constexpr int kMaxBatchSize = 200;

}  // namespace

void InstanceReporter::record_instance(std::string_view client_name, std::string_view instance_id,
                                       std::string_view misplaced_host) {
  pb::InstanceBatch& batch = *message_.mutable_admitted_instances();
  pb::InstanceBatch::Instance& instance = *batch.add_instances();
  instance.set_client_name(std::string(client_name));
  instance.set_instance_id(std::string(instance_id));
  instance.set_misplaced_host(std::string(misplaced_host));
  if (batch.instances_size() == 1) flush_timer_.start_once(kBatchDelay, [this] { flush_batch(); });
  if (batch.instances_size() == kMaxBatchSize) flush_batch();
}

void InstanceReporter::flush_batch() {
  flush_timer_.cancel();
  replica_.send_routed_message(pb::RoutedMessage::ALL_MEMBERS, pb::ROLE_GATEWAY, message_);
  message_.Clear();
}

}  // namespace clustermap
