#include "feed/subtree_report.h"

#include <algorithm>
#include <utility>

#include "map/keys.h"
#include "protocol/release.h"

namespace clustermap::feed {
namespace {

// Bounds the memory that one relay can occupy. The rest of a longer list is dropped.
constexpr size_t kMaxListedAgents = 1 << 18;
constexpr int kMaxSlowestCount = 10;
constexpr size_t kMaxExampleBytes = 1024;

}  // namespace

void SubtreeReport::extend_agent_list(const pb::DownstreamReport& report) {
  if (partial_agent_hashes.size() < kMaxListedAgents) {
    partial_agent_hashes.insert(partial_agent_hashes.end(), report.agent_hashes().begin(), report.agent_hashes().end());
  }
  if (!report.ends_agent_list()) return;
  agent_hashes = std::exchange(partial_agent_hashes, {});
  std::ranges::sort(agent_hashes);
  agent_hashes.erase(std::ranges::unique(agent_hashes).begin(), agent_hashes.end());
}

void merge_unattached_subscribers(pb::FleetStatus& sum, const pb::FleetStatus& term) {
  sum.set_unattached_count(sum.unattached_count() + term.unattached_count());
  if (sum.unattached_example().empty())
    sum.set_unattached_example(term.unattached_example().substr(0, kMaxExampleBytes));
}

void merge_relay_status(std::map<uint64_t, pb::FleetStatus::Relay>& relays, const pb::FleetStatus::Relay& process) {
  pb::FleetStatus::Relay& relay = relays.try_emplace(process.name_hash(), process).first->second;
  relay.set_stale(relay.stale() || process.stale());
  relay.set_has_reload_error(relay.has_reload_error() || process.has_reload_error());
  if (is_earlier_release(process.release(), relay.release())) relay.set_release(process.release());
  relay.set_certificate_day_count(std::min(relay.certificate_day_count(), process.certificate_day_count()));
}

void add_if_slowest(pb::DeliveryStatus& status, std::string_view kind, std::string_view name, uint32_t lag_ms) {
  using Entry = pb::DeliveryStatus::Downstream;
  auto& slowest = *status.mutable_slowest();
  const bool is_full = slowest.size() == kMaxSlowestCount;
  if (lag_ms <= (is_full ? slowest.rbegin()->lag_ms() : 0) || std::max(kind.size(), name.size()) > map::kMaxNameBytes)
    return;
  const auto position =
      std::ranges::find_if(slowest, [&](const Entry& entry) { return entry.kind() == kind && entry.name() == name; });
  if (position != slowest.end() && position->lag_ms() >= lag_ms) return;
  Entry& entry = position != slowest.end() ? *position : is_full ? *slowest.rbegin() : *slowest.Add();
  entry.set_kind(std::string(kind));
  entry.set_name(std::string(name));
  entry.set_lag_ms(lag_ms);
  std::sort(slowest.pointer_begin(), slowest.pointer_end(),
            [](const Entry* left, const Entry* right) { return left->lag_ms() > right->lag_ms(); });
}

}  // namespace clustermap::feed
