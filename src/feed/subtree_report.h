#pragma once

#include <map>
#include <vector>

#include "protocol/subscriber.pb.h"

namespace clustermap::feed {

// What a relay has reported about the relays and the agents below it.
struct SubtreeReport {
  pb::FleetStatus status;
  std::vector<uint64_t> agent_hashes;  // Of the last complete list.
  std::vector<uint64_t> partial_agent_hashes;

  void apply_report(const pb::DownstreamReport& report);
};

// Combines the processes of one relay, by `name_hash`: it is as bad as the worst of them.
void merge_relay_status(std::map<uint64_t, pb::FleetStatus::Relay>& relays, const pb::FleetStatus::Relay& process);

}  // namespace clustermap::feed
