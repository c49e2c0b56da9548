#include "controller/slow_paths.h"

#include <fmt/ranges.h>

#include "feed/name_hash.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/daemon_delays.h"

namespace clustermap::controller {
namespace {

constexpr ServiceTime kReportLifetime = 3 * kDaemonDelayInterval;
constexpr size_t kMaxNamedCount = 10;

}  // namespace

void SlowPaths::add_delays(const pb::RoutedMessage::Address& source, const pb::DaemonDelays& delays, ServiceTime now) {
  reports_[source.member_id()][source.connection_id()] = {delays, now};
}

std::set<std::string> SlowPaths::find_slow_paths(const RecordReader& records) const {
  std::set<std::string> paths;
  DaemonDelaySum fleet_sum;
  for (const auto& [member_id, reports] : reports_) {
    DaemonDelaySum member_sum;
    for (const auto& [connection_id, report] : reports) {
      member_sum.add_report(report.delays);
      fleet_sum.add_report(report.delays);
    }
    if (member_sum.are_most_hosts_slow()) paths.insert(fmt::format("member {}", member_id));
  }
  if (2 * paths.size() > reports_.size()) paths.clear();
  const std::vector<uint64_t> hashes = fleet_sum.list_slow_racks();
  if (hashes.empty() || 2 * hashes.size() > fleet_sum.get_rack_count()) return paths;
  std::string_view previous_rack;
  records.scan_records(map::kDaemonPrefix, "", [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr || map::to_view(daemon->rack()) == previous_rack) return true;
    previous_rack = map::to_view(daemon->rack());
    if (std::ranges::binary_search(hashes, feed::hash_name(previous_rack)))
      paths.insert(fmt::format("rack {}", previous_rack));
    return true;
  });
  return paths;
}

std::vector<pb::ReplicaStatus::Warning> SlowPaths::list_warnings(const RecordReader& records, ServiceTime now) {
  for (auto& [member_id, reports] : reports_)
    std::erase_if(reports, [now](const auto& item) { return now >= item.second.time + kReportLifetime; });
  std::erase_if(reports_, [](const auto& item) { return item.second.empty(); });
  const std::set<std::string> paths = find_slow_paths(records);
  std::erase_if(start_times_, [&](const auto& item) { return !paths.contains(item.first); });
  std::vector<std::string> names;
  for (const std::string& path : paths) {
    if (now >= start_times_.try_emplace(path, now).first->second + kWarningDelay) names.push_back(path);
  }
  if (names.empty()) return {};
  if (names.size() > kMaxNamedCount) {
    names.resize(kMaxNamedCount);
    names.emplace_back("...");
  }
  pb::ReplicaStatus::Warning warning;
  warning.set_code("slow_delivery");
  warning.set_message(
      fmt::format("most daemon hosts behind {} get epochs at least {} ms late, and may turn stale during "
                  "bulk writes",
                  fmt::join(names, ", "), kMinAnsweredDelayMs));
  warning.set_remedy("check their network links and CPUs; GET /v1/propagation lists the slowest hosts");
  return {warning};
}

}  // namespace clustermap::controller
