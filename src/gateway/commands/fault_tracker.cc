#include "gateway/commands/fault_tracker.h"

#include <spdlog/spdlog.h>

#include "gateway/responses.h"
#include "protocol/framing.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::gateway {
namespace {

// 64 small reports.
constexpr size_t kMaxSharedBytesPerSecond = FaultList::kMaxBytes / 4;

}  // namespace

pb::ReplicaRequest make_faults_request(CommandIndex newest_index, uint32_t limit) {
  pb::ReplicaRequest request;
  pb::ReplicaRequest::ListResults& list = *request.mutable_list_results();
  list.set_first_command_index(newest_index);
  list.set_faults_only(true);
  list.set_descending(true);
  list.set_limit(limit);
  return request;
}

FaultTracker::FaultTracker(net::EventLoop& loop, ReplicaClient& replica) : replica_(replica), rate_timer_(loop) {
  rate_timer_.start_periodic(std::chrono::seconds(1), [this] { shared_bytes_ = 0; });
}

void FaultTracker::record_fault(const pb::Invocation& invocation, const pb::CommandError& error) {
  pb::FaultReport report;
  report.set_id("pre-" + generate_id().substr(0, 12));
  pb::CommandResult& result = *report.mutable_result();
  result.set_principal(invocation.command().principal());
  result.set_request_id(invocation.command().request_id());
  result.set_body(invocation.command().body());
  result.set_timestamp_ms(invocation.timestamp_ms());
  result.set_input_epoch(invocation.epoch());
  *result.mutable_error() = error;

  if (shared_bytes_ < kMaxSharedBytesPerSecond) {
    shared_bytes_ += FaultList::get_charged_bytes(report);
    spdlog::warn("request_faulted fault_id={} principal={} stage={} fault={} function={}", report.id(),
                 result.principal(), error.fault().stage(), error.fault().kind(), error.fault().function());
    pb::GatewayMessage payload;
    payload.set_from_gateway(report.SerializeAsString());
    pb::RoutedMessage message;
    message.set_scope(pb::RoutedMessage::ALL_MEMBERS);
    message.set_role(pb::ROLE_GATEWAY);
    message.set_payload(payload.SerializeAsString());
    replica_.send_routed_message(std::move(message));
  }
  list_.add_report(std::move(report));
}

void FaultTracker::handle_shared_report(std::string_view payload) {
  // A report has the request's body, and stale records may still accept a revoked token.
  if (replica_.is_stale()) return;
  pb::FaultReport report;
  if (parse_message(payload, report)) list_.add_report(std::move(report));
}

}  // namespace clustermap::gateway
