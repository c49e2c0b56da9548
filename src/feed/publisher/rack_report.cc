#include "feed/publisher/rack_report.h"

#include <fmt/format.h>

#include <charconv>

#include "feed/name_hash.h"
#include "map/racks.h"
#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

// A sum of such counters is still exact.
constexpr double kMaxCounterValue = 1e15;

// The gateway exports these beside the member's own metrics.
void copy_metrics(const pb::DownstreamReport& report, pb::DownstreamReport& limited) {
  for (const auto& [name, value] : report.metrics()) {
    if (std::ranges::count(kSubtreeMetricNames, name) == 0) continue;
    (*limited.mutable_metrics())[name] =
        std::clamp<double>(value, 0, name.ends_with("_total") ? kMaxCounterValue : kMaxRackSessions);
  }
}

std::string limit_label(const std::string& text) { return text.size() <= kMaxReleaseBytes ? text : "invalid"; }

bool is_in_rack(const RecordReader& records, const RackIndex& racks, std::string_view rack,
                const pb::DeliveryStatus::Downstream& entry) {
  const std::string& name = entry.name();
  if (entry.kind() == "agent") return racks.has_agent(rack, name);
  uint32_t daemon_id = 0;
  std::from_chars(name.data(), name.data() + name.size(), daemon_id);
  return entry.kind() == "daemon" && name == std::to_string(daemon_id) &&
         map::find_daemon_rack(records, daemon_id) == rack;
}

void copy_fleet_status(const std::string& relay_name, const pb::FleetStatus& status, pb::FleetStatus& limited) {
  const auto own = std::ranges::find(status.relays(), hash_name(relay_name), &pb::FleetStatus::Relay::name_hash);
  if (own != status.relays().end()) {
    pb::FleetStatus::Relay& relay = *limited.add_relays();
    relay.set_has_reload_error(own->has_reload_error());
    relay.set_name_hash(own->name_hash());
    relay.set_stale(own->stale());
    relay.set_certificate_day_count(own->certificate_day_count());
    relay.set_release(limit_label(own->release()));
  }
  if (status.unattached_count() == 0) return;
  limited.set_unattached_count(std::min<uint64_t>(status.unattached_count(), kMaxRackSessions));
  limited.set_unattached_example(fmt::format("behind relay {}, {}", relay_name, status.unattached_example()));
}

void copy_agent_statuses(const RackIndex& racks, std::string_view rack, const pb::AgentStatuses& statuses,
                         pb::AgentStatuses& limited) {
  limited.set_query_id(statuses.query_id());
  for (const pb::AgentStatuses::Agent& reported : statuses.agents()) {
    if (limited.agents_size() == kMaxAgentsPerReport) return;
    if (!racks.has_agent(rack, reported.host())) continue;
    pb::AgentStatuses::Agent& agent = *limited.add_agents();
    agent.set_host(reported.host());
    agent.set_state(limit_label(reported.state()));
    agent.set_epoch(reported.epoch());
    agent.set_lag_ms(reported.lag_ms());
    agent.set_release(limit_label(reported.release()));
    if (const auto address = map::parse_ip_address(reported.address()))
      agent.set_address(map::format_ip_address(*address));
  }
}

// One rack can limit bulk writers only to a floor, and the leader ignores a share of all connections.
void copy_daemon_delays(const RackIndex& racks, std::string_view rack, const pb::DaemonDelays& delays,
                        pb::DaemonDelays& limited) {
  if (delays.racks().empty()) return;
  pb::DaemonDelays::Rack& sum = *limited.add_racks();
  sum.set_name_hash(hash_name(rack));
  for (const pb::DaemonDelays::Rack& reported : delays.racks()) {
    sum.set_connection_count(racks.limit_daemon_count(rack, sum.connection_count() + reported.connection_count()));
    sum.set_duplicate_count(sum.duplicate_count() + reported.duplicate_count());
    sum.mutable_delays_ms()->MergeFrom(reported.delays_ms());
    sum.mutable_answered_delays_ms()->MergeFrom(reported.answered_delays_ms());
  }
}

}  // namespace

pb::DownstreamReport limit_report_to_rack(const PublisherContext& context, const RackIndex& racks,
                                          const Downstream& relay, std::string_view rack,
                                          const pb::DownstreamReport& report) {
  pb::DownstreamReport limited;
  copy_metrics(report, limited);
  if (report.has_fleet_status())
    copy_fleet_status(relay.identity.name, report.fleet_status(), *limited.mutable_fleet_status());
  if (report.fleet_status().has_delivery()) {
    pb::DeliveryStatus& delivery = *limited.mutable_fleet_status()->mutable_delivery() =
        report.fleet_status().delivery();
    delivery.clear_slowest();
    for (const pb::DeliveryStatus::Downstream& entry : report.fleet_status().delivery().slowest()) {
      if (is_in_rack(context.get_records(), racks, rack, entry))
        add_if_slowest(delivery, entry.kind(), entry.name(), entry.lag_ms(), limit_label(entry.state()));
    }
  }
  if (report.has_agent_statuses()) {
    limited.mutable_agent_statuses()->set_relay_name(relay.identity.name);
    copy_agent_statuses(racks, rack, report.agent_statuses(), *limited.mutable_agent_statuses());
  }
  if (report.has_daemon_delays())
    copy_daemon_delays(racks, rack, report.daemon_delays(), *limited.mutable_daemon_delays());
  return limited;
}

}  // namespace clustermap::feed
