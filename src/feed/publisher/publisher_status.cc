// The methods of Publisher that describe it to its upstream.
#include <fmt/format.h>

#include "feed/publisher/publisher.h"
#include "map/keys.h"

namespace clustermap::feed {

std::string Publisher::describe_divergence(const Downstream& downstream) {
  return fmt::format("{} at {} holds epoch {}", describe_identity(downstream.identity),
                     map::format_ip_address(downstream.identity.address.ip), downstream.sent_epoch);
}

std::vector<std::string> Publisher::list_diverged_downstreams() const {
  std::vector<std::string> descriptions;
  for (const DownstreamId id : unverified_ids_) {
    const Downstream& downstream = *context_.downstreams.at(id);
    if (frames_.is_ahead(downstream)) descriptions.push_back(describe_divergence(downstream));
  }
  for (const auto& [description, time] : mismatch_times_) descriptions.push_back(description);
  return descriptions;
}

Metrics Publisher::collect_metrics() const {
  const Counters& counters = context_.counters;
  const size_t standby_count =
      distributor_.get_tier_size(Downstream::Tier::kStandbys) + distributor_.get_tier_size(Downstream::Tier::kMirrors);
  const size_t active_count = distributor_.get_active_count();
  const auto is_active = [](const Downstream* downstream) { return !downstream->is_standby(); };
  const std::initializer_list<std::pair<const char*, uint64_t>> own_values = {
      {"relay_processes", 1},
      {"relay_subscribers", active_count},
      {"relay_process_subscribers_max", active_count},
      {"relay_daemon_subscribers", std::ranges::count_if(index_.find_by_key_prefix(map::kDaemonPrefix), is_active)},
      {"relay_standby_connections", standby_count},
      {"relay_diverged_subscribers", list_diverged_downstreams().size()},
      {"relay_agents", 0},
      {"relay_attached_subscribers", 0},
      {"relay_writes_total", counters.write_count},
      {"relay_sent_bytes_total", counters.sent_bytes},
      {"relay_handshakes_total", last_id_},
      {"relay_admissions_total", counters.admission_count},
      {"relay_disconnects_total", counters.disconnect_count},
      {"relay_timeouts_total", counters.timeout_count},
      {"relay_snapshots_sent_total", counters.sent_snapshot_count},
      {"relay_snapshots_encoded_total", counters.encoded_snapshot_count},
      {"relay_notices_forwarded_total", counters.forwarded_notice_count},
      {"relay_notices_dropped_total", counters.dropped_notice_count},
      {"relay_notices_refused_total", counters.refused_notice_count},
  };
  Metrics metrics(own_values.begin(), own_values.end());
  metrics["relay_write_interval_seconds_max"] = std::chrono::duration<double>(distributor_.get_round_time()).count();
  // The subscribers of a silent agent or relay may have moved, and would then count twice.
  for (const Downstream* agent : list_responsive_downstreams(map::kAgentPrefix)) {
    ++metrics["relay_agents"];
    metrics["relay_attached_subscribers"] += static_cast<double>(agent->sessions.size());
    add_metrics(metrics, agent->metrics);
  }
  for (const Downstream* relay : index_.find_by_key_prefix(map::kRelayPrefix)) {
    Metrics terms = relay->metrics;
    // A counter that left the sum and returned would appear to rise.
    if (relay->is_silent(context_.host.get_time()))
      std::erase_if(terms, [](const auto& term) { return !term.first.ends_with("_total"); });
    add_metrics(metrics, terms);
  }
  return metrics;
}

}  // namespace clustermap::feed
