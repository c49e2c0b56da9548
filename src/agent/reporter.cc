#include "agent/reporter.h"

namespace clustermap::agent {
namespace {

constexpr feed::Duration kMinReportInterval = std::chrono::milliseconds(1);

}  // namespace

void Reporter::report_attached(SubscriberId id, const Reader& reader, int64_t connected_at_ms) {
  const feed::Identity& identity = reader.identity;
  pb::DownstreamReport::Subscriber entry;
  entry.set_id(id);
  if (identity.is_daemon()) {
    entry.set_daemon_id(identity.daemon_id);
    *entry.mutable_proof() = reader.proof;
    entry.set_answers_beacon_requests(identity.answers_beacon_requests);
  } else {
    entry.set_client_name(identity.name);
  }
  entry.set_public_key(identity.public_key);
  entry.set_instance_id(identity.instance_id);
  entry.set_features(identity.features);
  if (reader.has_own_address) entry.set_address(map::format_ip_address(identity.address.ip));
  entry.set_connected_at_ms(connected_at_ms);
  batch_.add_attachment(std::move(entry));
  environment_.schedule_timer(next_send_time_);
}

void Reporter::report_detached(SubscriberId id) {
  batch_.add_detachment(id);
  environment_.schedule_timer(next_send_time_);
}

void Reporter::report_held_epoch(SubscriberId id, EpochNumber epoch) {
  batch_.add_held_epoch(id, epoch);
  environment_.schedule_timer(next_send_time_);
}

void Reporter::report_notice(SubscriberId id, const pb::DaemonNotice& notice) {
  batch_.add_notice(id, notice);
  environment_.schedule_timer(next_send_time_);
}

void Reporter::handle_timer() {
  if (batch_.is_empty()) return;
  const feed::TimePoint now = environment_.get_time();
  if (now < next_send_time_) return environment_.schedule_timer(next_send_time_);
  next_send_time_ = now + kMinReportInterval;
  for (pb::SubscriberRequest& request : batch_.take_requests()) environment_.send_request(std::move(request));
}

}  // namespace clustermap::agent
