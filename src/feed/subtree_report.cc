#include "feed/subtree_report.h"

#include <algorithm>
#include <utility>

namespace clustermap::feed {
namespace {

// Bounds the memory that one relay can occupy. The rest of a longer list is dropped.
constexpr size_t kMaxListedAgents = 1 << 18;

}  // namespace

void SubtreeReport::apply_report(const pb::DownstreamReport& report) {
  if (report.has_fleet_status()) status = report.fleet_status();
  if (partial_agent_hashes.size() < kMaxListedAgents) {
    partial_agent_hashes.insert(partial_agent_hashes.end(), report.agent_hashes().begin(), report.agent_hashes().end());
  }
  if (report.ends_agent_list()) agent_hashes = std::exchange(partial_agent_hashes, {});
}

void merge_relay_status(std::map<uint64_t, pb::FleetStatus::Relay>& relays, const pb::FleetStatus::Relay& process) {
  pb::FleetStatus::Relay& relay = relays.try_emplace(process.name_hash(), process).first->second;
  relay.set_stale(relay.stale() || process.stale());
  relay.set_certificate_day_count(std::min(relay.certificate_day_count(), process.certificate_day_count()));
}

}  // namespace clustermap::feed
