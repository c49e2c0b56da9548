// The methods of Publisher that tell which relays and agents of its subtree work. See docs/monitoring.md.
#include <fmt/format.h>

#include <unordered_set>

#include "feed/name_hash.h"
#include "feed/publisher/publisher.h"
#include "map/keys.h"
#include "map/racks.h"
#include "protocol/release.h"

namespace clustermap::feed {
namespace {

// A silent relay is listed as stale until then, so that a short pause does not hide its release from a finalization.
constexpr std::chrono::seconds kRelayStatusLifetime{5};
constexpr size_t kMaxAgentErrorBytes = 512;

}  // namespace

std::vector<Downstream*> Publisher::list_responsive_downstreams(std::string_view key_prefix) const {
  std::vector<Downstream*> downstreams = index_.find_by_key_prefix(key_prefix);
  std::erase_if(downstreams, [now = context_.host.get_time()](const Downstream* downstream) {
    return downstream->is_standby() || downstream->is_silent(now);
  });
  return downstreams;
}

std::vector<uint64_t> Publisher::list_direct_agents() const {
  static const std::string stale_metric = "agent_stale";
  std::vector<uint64_t> hashes;
  if (is_stale()) return hashes;
  for (const Downstream* agent : list_responsive_downstreams(map::kAgentPrefix)) {
    if (!agent->metrics.contains(stale_metric)) hashes.push_back(hash_name(agent->identity.name));
  }
  return hashes;
}

void Publisher::record_agent_error(const Downstream& subscriber, std::string_view message) {
  agent_errors_.erase(subscriber.id);
  if (message.empty()) return;
  agent_errors_[subscriber.id] =
      fmt::format("{} at {}: {:?}", describe_identity(subscriber.identity),
                  map::format_ip_address(subscriber.identity.address.ip), message.substr(0, kMaxAgentErrorBytes));
}

pb::FleetStatus Publisher::collect_fleet_status() const {
  pb::FleetStatus status;
  status.set_unattached_count(agent_errors_.size());
  if (!agent_errors_.empty()) status.set_unattached_example(agent_errors_.begin()->second);
  std::map<uint64_t, pb::FleetStatus::Relay> relays;
  if (!context_.settings.relay_name.empty()) {
    pb::FleetStatus::Relay relay;
    relay.set_name_hash(hash_name(context_.settings.relay_name));
    relay.set_stale(is_stale());
    relay.set_release(std::string(get_release()));
    relay.set_certificate_day_count(context_.host.count_certificate_days());
    relay.set_has_reload_error(context_.host.has_reload_error());
    merge_relay_status(relays, relay);
  }
  const TimePoint now = context_.host.get_time();
  for (const Downstream* child : index_.find_by_key_prefix(map::kRelayPrefix)) {
    if (!child->subtree || child->is_standby() || now - child->request_time >= kRelayStatusLifetime) continue;
    merge_unattached_subscribers(status, child->subtree->status);
    for (pb::FleetStatus::Relay relay : child->subtree->status.relays()) {
      relay.set_stale(relay.stale() || child->is_silent(now));
      merge_relay_status(relays, relay);
    }
  }
  *status.mutable_delivery() = delivery_reporter_.collect_status();
  for (auto& [hash, relay] : relays) *status.add_relays() = std::move(relay);
  return status;
}

std::vector<uint64_t> Publisher::list_fresh_agents() const {
  std::vector<uint64_t> hashes = list_direct_agents();
  for (const Downstream* child : list_responsive_downstreams(map::kRelayPrefix)) {
    if (!child->subtree) continue;
    const std::string_view rack = map::find_relay_rack(context_.get_records(), child->identity.name);
    std::ranges::copy_if(child->subtree->agent_hashes, std::back_inserter(hashes),
                         [&](uint64_t hash) { return rack.empty() || racks_.has_agent(rack, hash); });
  }
  return hashes;
}

std::vector<uint32_t> Publisher::list_connected_daemons(std::span<const uint64_t> fresh_agent_hashes) const {
  const std::unordered_set<uint64_t> agent_hashes(fresh_agent_hashes.begin(), fresh_agent_hashes.end());
  std::vector<uint32_t> ids;
  sessions_.visit_daemons([&, now = context_.host.get_time()](const SessionRecord& daemon) {
    if (daemon.downstream->is_silent(now)) return;
    if (daemon.agent_host.empty() || agent_hashes.contains(hash_name(daemon.agent_host)))
      ids.push_back(daemon.identity.daemon_id);
  });
  return ids;
}

void Publisher::request_agent_lists() {
  pb::RelayEvent event;
  event.set_report_agents(true);
  for (Downstream* child : list_responsive_downstreams(map::kRelayPrefix)) {
    if (!child->is_blocked) distributor_.send_frame(*child, encode_event(event));
  }
}

}  // namespace clustermap::feed
