#include "replica_client/instance_reporter.h"

namespace clustermap {
namespace {

constexpr std::chrono::milliseconds kBatchDelay(20);
constexpr int kMaxBatchSize = 200;

}  // namespace

void InstanceReporter::record_instance(std::string_view client_name, std::string_view instance_id) {
  pb::InstanceBatch& batch = *message_.mutable_admitted_instances();
  pb::InstanceBatch::Instance& instance = *batch.add_instances();
  instance.set_client_name(std::string(client_name));
  instance.set_instance_id(std::string(instance_id));
  if (batch.instances_size() == 1) flush_timer_.start_once(kBatchDelay, [this] { flush_batch(); });
  if (batch.instances_size() == kMaxBatchSize) flush_batch();
}

void InstanceReporter::flush_batch() {
  flush_timer_.cancel();
  pb::RoutedMessage routed;
  routed.set_scope(pb::RoutedMessage::ALL_MEMBERS);
  routed.set_role(pb::ROLE_GATEWAY);
  routed.set_payload(message_.SerializeAsString());
  message_.Clear();
  replica_.send_routed_message(std::move(routed));
}

}  // namespace clustermap
