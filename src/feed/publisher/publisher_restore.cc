// The methods of Publisher that collect the subscribers' positions while a generation is restoring.
#include "base/generation.h"
#include "feed/publisher/publisher.h"

namespace clustermap::feed {
namespace {

// A relay reconnects several times a second to a member that is restoring.
constexpr std::chrono::seconds kPositionRequestInterval{1};

}  // namespace

Error Publisher::make_restoring_error() {
  return {ErrorCode::kUnavailable, "the cluster is restoring, and feeds nobody until `clustermapctl restore finish`"};
}

void Publisher::update_restoring_state() {
  is_restoring_ = is_restoring(context_.get_records());
  if (!is_restoring_) return;
  positions_.select_generation(encode_generation(read_generation(context_.get_records())));
  for (Downstream* downstream : index_.find_by_key_prefix(""))
    disconnect_downstream(*downstream, make_restoring_error());
}

bool Publisher::is_known(const Downstream& downstream) const {
  if (downstream.phase == Downstream::Phase::kAdmitted) return true;
  const Status status = authorize_downstream(downstream);
  return status ||
         (downstream.identity.kind != Identity::Kind::kRelay && status.error().code != ErrorCode::kUnauthenticated);
}

Status Publisher::record_hello_position(Downstream& downstream, const pb::SubscriberHello& hello) {
  downstream.phase = Downstream::Phase::kAnswering;
  if (hello.has_position()) return {};
  positions_.add_hello(downstream.identity, is_known(downstream), hello);
  return make_restoring_error();
}

// The restore may have begun or ended since the greeting, so a report is valid in every phase after the hello.
Status Publisher::handle_positions(const Downstream& downstream, const pb::PositionReport& report) {
  if (ends_report(report)) return downstream.phase == Downstream::Phase::kAnswering ? make_restoring_error() : Status();
  positions_.add_report(downstream.identity, is_known(downstream), report);
  return {};
}

void Publisher::collect_positions(pb::PositionReport& report) {
  if (!context_.settings.relay_name.empty()) positions_.select_generation(report.restoring_generation());
  positions_.append_to_report(report);
  const TimePoint now = context_.host.get_time();
  if (now < position_request_time_ + kPositionRequestInterval) return;
  position_request_time_ = now;
  pb::RelayEvent event;
  event.set_report_positions(report.restoring_generation());
  const Frame frame = encode_event(event);
  for (Downstream* downstream : index_.find_by_key_prefix("")) {
    if (!downstream->is_standby() && !downstream->is_blocked) distributor_.send_frame(*downstream, frame);
  }
}

}  // namespace clustermap::feed
