#pragma once

#include <map>
#include <vector>

#include "base/token_bucket.h"
#include "feed/freshness.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::feed {

// A downstream whose lag exceeds this does not count as current.
inline constexpr Duration kMaxCurrentLag = std::chrono::milliseconds(250);
inline constexpr std::string_view kCurrentState = "current";

// What a relay has reported about the relays and the agents below it.
struct SubtreeReport {
  // For each session. A DeliveryMonitor gives each a weight of 20 per second.
  static constexpr double kMaxDelayWeightPerSecond = 40;
  static constexpr double kMaxDelayWeightBurst = 200;

  pb::FleetStatus status;
  std::vector<uint64_t> agent_hashes;  // Of the last complete list; distinct.
  std::vector<uint64_t> partial_agent_hashes;
  pb::DaemonDelays daemon_delays;
  TimePoint daemon_delay_time;
  BasicTokenBucket<os::BootClock> delay_weight_bucket{kMaxDelayWeightPerSecond, kMaxDelayWeightBurst};

  void extend_agent_list(const pb::DownstreamReport& report);
};

// Combines the processes of one relay, by `name_hash`: it is as bad as the worst of them.
void merge_relay_status(std::map<uint64_t, pb::FleetStatus::Relay>& relays, const pb::FleetStatus::Relay& process);
// Keeps `status.slowest` bounded, with the worst entry of each downstream. A relay that has failed comes first, because
// it may be the cause of the others, and a current downstream last. Ignores a current one without a lag. An empty
// `state` follows from `lag_ms`.
void add_if_slowest(pb::DeliveryStatus& status, std::string_view kind, std::string_view name, uint32_t lag_ms,
                    std::string_view state = "");
void merge_slowest(pb::DeliveryStatus& sum, const pb::DeliveryStatus& term);
void merge_unattached_subscribers(pb::FleetStatus& sum, const pb::FleetStatus& term);

}  // namespace clustermap::feed
