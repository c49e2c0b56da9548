#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <string_view>

namespace clustermap::feed {

// Prometheus names without the prefix.
using Metrics = std::map<std::string, double>;

// Those that relays and agents report. No other is accepted from the relay of a rack.
inline constexpr std::string_view kSubtreeMetricNames[] = {"agent_attached_subscribers",
                                                           "agent_cache_write_errors",
                                                           "agent_stale",
                                                           "relay_admissions_total",
                                                           "relay_agents",
                                                           "relay_attached_subscribers",
                                                           "relay_daemon_subscribers",
                                                           "relay_disconnects_total",
                                                           "relay_diverged_subscribers",
                                                           "relay_handshakes_total",
                                                           "relay_notices_dropped_total",
                                                           "relay_notices_forwarded_total",
                                                           "relay_notices_refused_total",
                                                           "relay_process_subscribers_max",
                                                           "relay_processes",
                                                           "relay_sent_bytes_total",
                                                           "relay_snapshots_encoded_total",
                                                           "relay_snapshots_sent_total",
                                                           "relay_standby_connections",
                                                           "relay_subscribers",
                                                           "relay_timeouts_total",
                                                           "relay_write_interval_seconds_max",
                                                           "relay_writes_total"};

// Aggregates `values` into `total`: the maximum for a name that ends in _max, and otherwise the sum.
void add_metrics(Metrics& total, const auto& values) {
  for (const auto& [name, value] : values) {
    double& aggregate = total[name];
    aggregate = name.ends_with("_max") ? std::max(aggregate, value) : aggregate + value;
  }
}

}  // namespace clustermap::feed
