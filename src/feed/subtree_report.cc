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

using Entry = pb::DeliveryStatus::Downstream;
// Whether it is a relay that has failed, whether it is not current, and its lag.
using Severity = std::tuple<bool, bool, uint32_t>;

Severity compute_severity(std::string_view kind, std::string_view state, uint32_t lag_ms) {
  const bool is_current = state == kCurrentState;
  return {!is_current && state != "lagging" && (kind == "relay" || kind == "member"), !is_current, lag_ms};
}

Severity compute_severity(const Entry& entry) { return compute_severity(entry.kind(), entry.state(), entry.lag_ms()); }

// `slowest` is sorted. Returns its last entry if that is current, and otherwise the last of the most frequent kind and
// state, so that the subscribers of one failed rack hide no failure of another type.
auto find_entry_to_remove(const google::protobuf::RepeatedPtrField<Entry>& slowest) {
  auto selected = slowest.end() - 1;
  if (selected->state() == kCurrentState) return selected;
  ptrdiff_t max_count = 0;
  for (auto entry = slowest.begin(); entry != slowest.end(); ++entry) {
    const ptrdiff_t count = std::ranges::count_if(
        slowest, [&](const Entry& other) { return other.kind() == entry->kind() && other.state() == entry->state(); });
    if (count >= max_count) selected = entry;
    max_count = std::max(max_count, count);
  }
  return selected;
}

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

void add_if_slowest(pb::DeliveryStatus& status, std::string_view kind, std::string_view name, uint32_t lag_ms,
                    std::string_view state) {
  if (state.empty()) state = std::chrono::milliseconds(lag_ms) > kMaxCurrentLag ? "lagging" : kCurrentState;
  auto& slowest = *status.mutable_slowest();
  const bool is_full = slowest.size() == kMaxSlowestCount;
  const Severity severity = compute_severity(kind, state, lag_ms);
  if (severity <= (is_full ? compute_severity(*slowest.rbegin()) : Severity())) {
    const auto is_same_type = [&](const Entry& entry) { return entry.kind() == kind && entry.state() == state; };
    if (state == kCurrentState || 2 * std::ranges::count_if(slowest, is_same_type) >= kMaxSlowestCount) return;
  }
  if (std::max({kind.size(), name.size(), state.size()}) > map::kMaxNameBytes) return;
  const auto position =
      std::ranges::find_if(slowest, [&](const Entry& entry) { return entry.kind() == kind && entry.name() == name; });
  if (position != slowest.end() && compute_severity(*position) >= severity) return;
  Entry& entry = position != slowest.end() ? *position : *slowest.Add();
  entry.set_kind(std::string(kind));
  entry.set_name(std::string(name));
  entry.set_lag_ms(lag_ms);
  entry.set_state(std::string(state));
  std::sort(slowest.pointer_begin(), slowest.pointer_end(),
            [](const Entry* left, const Entry* right) { return compute_severity(*left) > compute_severity(*right); });
  if (slowest.size() > kMaxSlowestCount) slowest.erase(find_entry_to_remove(slowest));
}

void merge_slowest(pb::DeliveryStatus& sum, const pb::DeliveryStatus& term) {
  for (const Entry& entry : term.slowest())
    add_if_slowest(sum, entry.kind(), entry.name(), entry.lag_ms(), entry.state());
}

}  // namespace clustermap::feed
