#include "gateway/commands/fault_tracker.h"

#include <spdlog/spdlog.h>

#include "gateway/responses.h"
#include "protocol/framing.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::gateway {
namespace {

// 64 small reports.
constexpr size_t kMaxSharedBytesPerSecond = FaultList::kMaxBytes / 4;
constexpr uint32_t kReadPageSize = 20;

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
  rate_timer_.start_periodic(std::chrono::seconds(1), [this] {
    shared_bytes_ = 0;
    read_committed_faults();
  });
}

void FaultTracker::read_committed_faults() {
  const auto& metrics = replica_.get_status().metrics();
  const auto fault_count = metrics.find("replica_faulted_commands_total");
  if (is_reading_ || fault_count == metrics.end() || fault_count->second == read_fault_count_) return;
  is_reading_ = true;
  pb::ReplicaRequest request = make_faults_request(next_committed_index_, kReadPageSize);
  request.mutable_list_results()->set_descending(false);
  replica_.send_request(std::move(request), [this, count = fault_count->second](const pb::ReplicaEvent& reply) {
    is_reading_ = false;
    if (!reply.has_results()) return;
    for (const pb::CommandResult& result : reply.results().results()) add_committed_fault(result);
    if (reply.results().next_command_index() == 0) {
      read_fault_count_ = count;
    } else {
      next_committed_index_ = reply.results().next_command_index();
      read_committed_faults();
    }
  });
}

void FaultTracker::add_committed_fault(const pb::CommandResult& result) {
  next_committed_index_ = result.command_index() + 1;
  auto report = std::make_shared<pb::FaultReport>();
  report->set_id(std::to_string(result.command_index()));
  pb::CommandResult& summary = *report->mutable_result();
  summary.set_command_index(result.command_index());
  summary.set_timestamp_ms(result.timestamp_ms());
  summary.set_principal(result.principal());
  const pb::Fault& fault = result.error().fault();
  pb::Fault& cause = *summary.mutable_error()->mutable_fault();
  cause.set_stage(fault.stage());
  cause.set_kind(fault.kind());
  cause.set_module_hash(fault.module_hash());
  cause.set_function(fault.function());
  cause.set_detail(fault.detail());
  committed_by_cause_[make_cause_key(result)] = std::move(report);
  if (committed_by_cause_.size() <= FaultList::kMaxReportCount) return;
  committed_by_cause_.erase(std::ranges::min_element(
      committed_by_cause_, {}, [](const auto& entry) { return entry.second->result().command_index(); }));
}

FaultList::Reports FaultTracker::list_latest_by_cause() const {
  auto reports_by_cause = committed_by_cause_;
  for (const auto& report : list_.get_reports()) {
    auto& latest = reports_by_cause[make_cause_key(report->result())];
    if (!latest || latest->result().timestamp_ms() <= report->result().timestamp_ms()) latest = report;
  }
  FaultList::Reports reports;
  for (auto& [cause, report] : reports_by_cause) reports.push_back(std::move(report));
  std::ranges::sort(reports, std::greater(), [](const auto& report) { return report->result().timestamp_ms(); });
  return reports;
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
