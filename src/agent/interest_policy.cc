#include "agent/interest_policy.h"

#include <algorithm>

#include "map/racks.h"

namespace clustermap::agent {
namespace {

// Each check scans the daemons.
constexpr feed::Duration kStorageCheckInterval = std::chrono::minutes(1);

}  // namespace

void InterestPolicy::record_cached_map(const EpochState& state, feed::TimePoint now) {
  if (!state.interest) {
    whole_map_expiry_time_ = now + kRetention;
    return;
  }
  for (const std::string& name : state.interest->get_client_names()) client_expiry_times_[name] = now + kRetention;
}

InterestPtr InterestPolicy::choose_interest(const Needs& needs, const EpochState& held, feed::TimePoint now) {
  std::erase_if(client_expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  for (const std::string_view name : needs.attached_client_names)
    client_expiry_times_[std::string(name)] = now + kRetention;
  if (needs.needs_whole_map) whole_map_expiry_time_ = now + kRetention;
  // The whole map is given up only for subscribers that are known to take less.
  if (now < whole_map_expiry_time_ || (!held.interest && needs.attached_client_names.empty())) return nullptr;
  if (is_storage_host(held.records, now)) return nullptr;

  std::vector<std::string> names(needs.applicant_names.begin(), needs.applicant_names.end());
  size_t byte_count = 0;
  for (const std::string& name : names) byte_count += name.size() + Interest::kNameOverheadBytes;
  std::vector<std::pair<feed::TimePoint, std::string_view>> clients;
  clients.reserve(client_expiry_times_.size());
  for (const auto& [name, expiry_time] : client_expiry_times_) clients.emplace_back(expiry_time, name);
  std::ranges::sort(clients, std::greater());
  // The clients that have left longest ago are omitted first.
  for (const auto& [expiry_time, name] : clients) {
    const size_t name_bytes = name.size() + Interest::kNameOverheadBytes;
    if (expiry_time < now + kRetention && byte_count + name_bytes > Interest::kMaxBytes) break;
    byte_count += name_bytes;
    names.emplace_back(name);
  }
  if (byte_count <= Interest::kMaxBytes) return std::make_shared<const Interest>(std::move(names));
  whole_map_expiry_time_ = now + kRetention;
  return nullptr;
}

// Its daemons must find the whole map even if they start during an outage, and a restore may need its cache.
bool InterestPolicy::is_storage_host(const RecordReader& records, feed::TimePoint now) {
  if (now >= storage_check_time_) {
    storage_check_time_ = now + kStorageCheckInterval;
    is_storage_host_ = map::scan_for_host_daemon(records, host_) != nullptr;
  }
  return is_storage_host_;
}

}  // namespace clustermap::agent
