#include "feed/publisher/rack_index.h"

#include "feed/name_hash.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::feed {
namespace {

// A relay whose reports are false can make the process spend at most one part in this many on scans.
constexpr int kScanIntervalFactor = 100;

}  // namespace

bool RackIndex::has_agent(std::string_view rack, uint64_t host_hash) const {
  return find_rack(host_hash) == rack || (try_scan_records() && find_rack(host_hash) == rack);
}

bool RackIndex::has_agent(std::string_view rack, std::string_view host) const {
  const uint64_t host_hash = hash_name(host);
  return has_agent(rack, host_hash) && hosts_.at(host_hash).name == host;
}

uint32_t RackIndex::limit_daemon_count(std::string_view rack, uint32_t count) const {
  const auto find_limit = [&] {
    const auto entry = daemon_counts_.find(rack);
    return entry == daemon_counts_.end() ? 0 : entry->second;
  };
  if (count > find_limit()) try_scan_records();
  return std::min(count, find_limit());
}

std::string_view RackIndex::find_rack(uint64_t host_hash) const {
  const auto entry = hosts_.find(host_hash);
  if (entry == hosts_.end()) return {};
  const auto& [host, daemon_id] = entry->second;
  if (!daemon_id) {
    const auto* agent = map::find_decoded<fb::Agent>(context_.get_records(), map::make_agent_key(host));
    return agent == nullptr ? std::string_view() : map::to_view(agent->rack());
  }
  const auto* daemon = map::find_decoded<fb::Daemon>(context_.get_records(), map::make_daemon_key(*daemon_id));
  return daemon == nullptr || map::to_view(daemon->host()) != host ? std::string_view() : map::to_view(daemon->rack());
}

bool RackIndex::try_scan_records() const {
  const TimePoint start_time = context_.host.get_time();
  const EpochNumber epoch = context_.upstream.get_state().epoch;
  if (start_time < next_scan_time_ || std::exchange(scanned_epoch_, epoch) == epoch) return false;
  hosts_.clear();
  daemon_counts_.clear();
  context_.get_records().scan_records(map::kAgentPrefix, {}, [&](std::string_view key, std::string_view /*value*/) {
    const std::string_view host = key.substr(map::kAgentPrefix.size());
    hosts_[hash_name(host)].name = host;
    return true;
  });
  context_.get_records().scan_records(map::kDaemonPrefix, {}, [&](std::string_view /*key*/, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr) return true;
    ++daemon_counts_[std::string(map::to_view(daemon->rack()))];
    const auto entry = hosts_.find(hash_name(map::to_view(daemon->host())));
    if (entry != hosts_.end()) entry->second.daemon_id = daemon->id();
    return true;
  });
  // The bound is for a process that was paused during the scan.
  next_scan_time_ = start_time + std::min<Duration>(kScanIntervalFactor * (context_.host.get_time() - start_time),
                                                    std::chrono::seconds(3));
  return true;
}

}  // namespace clustermap::feed
