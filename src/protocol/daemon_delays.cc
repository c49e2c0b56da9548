#include "protocol/daemon_delays.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace clustermap {
namespace {

using Rack = pb::DaemonDelays::Rack;

constexpr int kMaxReportedRackCount = 1024;
constexpr int kMaxReportedDelayCount = 8192;
constexpr int kMaxDelaysPerRack = 1024;
// One in this many connections may be slow for reasons of its own.
constexpr uint64_t kConnectionsPerIgnoredDelay = 20;

uint32_t count_hosts(const Rack& rack) { return rack.connection_count() - rack.duplicate_count(); }

bool is_majority(int64_t late_count, int64_t host_count) { return late_count > std::max<int64_t>(1, host_count / 2); }

void add_delay(Rack& rack, uint32_t delay_ms) {
  if (delay_ms >= kMinListedDelayMs && rack.delays_ms_size() < kMaxDelaysPerRack) rack.add_delays_ms(delay_ms);
}

void add_answered_delay(Rack& rack, uint32_t delay_ms) {
  if (delay_ms >= kMinAnsweredDelayMs && std::cmp_less(rack.answered_delays_ms_size(), count_hosts(rack)) &&
      rack.answered_delays_ms_size() < kMaxDelaysPerRack) {
    rack.add_answered_delays_ms(delay_ms);
  }
}

}  // namespace

bool has_listed_delays(const pb::DaemonDelays& report) {
  return std::ranges::any_of(report.racks(), [](const Rack& rack) { return !rack.delays_ms().empty(); });
}

bool has_expired(const pb::DaemonDelays& report, std::chrono::nanoseconds age) {
  return age >= (has_listed_delays(report) ? 6 * kListedDelayInterval : 3 * kDaemonDelayInterval);
}

void DaemonDelaySum::add_connection(uint64_t rack_hash, uint32_t delay_ms, uint32_t answered_delay_ms,
                                    bool is_duplicate) {
  Rack& rack = racks_[rack_hash];
  rack.set_connection_count(rack.connection_count() + 1);
  add_delay(rack, delay_ms);
  if (is_duplicate) {
    rack.set_duplicate_count(rack.duplicate_count() + 1);
  } else {
    add_answered_delay(rack, answered_delay_ms);
  }
}

void DaemonDelaySum::add_report(const pb::DaemonDelays& report, uint32_t offset_ms, uint32_t answered_offset_ms) {
  for (const Rack& reported : report.racks()) {
    Rack& rack = racks_[reported.name_hash()];
    // The limit covers all reports, so that no rack can raise the number of ignored delays at will.
    const int64_t max_count = std::max<int64_t>(int64_t{kMaxDelaysPerRack} - rack.connection_count(), 0);
    const int count = static_cast<int>(std::min<int64_t>(reported.connection_count(), max_count));
    rack.set_connection_count(rack.connection_count() + count);
    const int delay_count = offset_ms >= kMinListedDelayMs ? count : std::min(count, reported.delays_ms_size());
    for (int index = 0; index < delay_count; ++index) {
      add_delay(rack, offset_ms + (index < reported.delays_ms_size() ? reported.delays_ms(index) : 0));
    }
    const int duplicate_count = static_cast<int>(std::min<int64_t>(reported.duplicate_count(), count));
    rack.set_duplicate_count(rack.duplicate_count() + duplicate_count);
    const int host_count = count - duplicate_count;
    for (int index = 0; index < host_count && (index < reported.answered_delays_ms_size() || answered_offset_ms > 0);
         ++index) {
      add_answered_delay(
          rack,
          answered_offset_ms + (index < reported.answered_delays_ms_size() ? reported.answered_delays_ms(index) : 0));
    }
  }
}

pb::DaemonDelays DaemonDelaySum::encode_report() const {
  pb::DaemonDelays report;
  int delay_count = 0;
  for (const auto& [hash, rack] : racks_) {
    delay_count += rack.delays_ms_size() + rack.answered_delays_ms_size();
    if (report.racks_size() == kMaxReportedRackCount || delay_count > kMaxReportedDelayCount) break;
    (*report.add_racks() = rack).set_name_hash(hash);
  }
  return report;
}

uint32_t DaemonDelaySum::find_limiting_delay_ms(bool ignores_worst_rack) const {
  const auto worst_rack = std::ranges::max_element(racks_, {}, [](const auto& entry) {
    return std::reduce(entry.second.delays_ms().begin(), entry.second.delays_ms().end(), uint64_t{0});
  });
  std::vector<uint32_t> delays_ms;
  uint64_t connection_count = 0;
  for (auto entry = racks_.begin(); entry != racks_.end(); ++entry) {
    if (ignores_worst_rack && entry == worst_rack && racks_.size() > 1) continue;
    connection_count += entry->second.connection_count();
    delays_ms.insert(delays_ms.end(), entry->second.delays_ms().begin(), entry->second.delays_ms().end());
  }
  const size_t ignored_count = std::max<uint64_t>(1, connection_count / kConnectionsPerIgnoredDelay);
  if (delays_ms.size() <= ignored_count) return 0;
  std::ranges::nth_element(delays_ms, delays_ms.begin() + static_cast<ptrdiff_t>(ignored_count), std::greater());
  return delays_ms[ignored_count];
}

std::vector<uint64_t> DaemonDelaySum::list_slow_racks() const {
  std::vector<uint64_t> hashes;
  for (const auto& [hash, rack] : racks_) {
    if (is_majority(rack.answered_delays_ms_size(), count_hosts(rack))) hashes.push_back(hash);
  }
  return hashes;
}

bool DaemonDelaySum::are_most_hosts_slow() const {
  int64_t late_count = 0;
  int64_t host_count = 0;
  for (const auto& [hash, rack] : racks_) {
    late_count += rack.answered_delays_ms_size();
    host_count += count_hosts(rack);
  }
  return is_majority(late_count, host_count);
}

uint64_t DaemonDelaySum::count_connections() const {
  uint64_t connection_count = 0;
  for (const auto& [hash, rack] : racks_) connection_count += rack.connection_count();
  return connection_count;
}

}  // namespace clustermap
