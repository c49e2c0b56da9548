#include "feed/publisher/host_representatives.h"

#include <algorithm>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::feed {
namespace {

constexpr std::chrono::milliseconds kMinScanInterval{1000};
constexpr std::chrono::milliseconds kScanIntervalPerDaemon{2};

}  // namespace

bool HostRepresentatives::is_duplicate(const RecordReader& records, DaemonId id, TimePoint now) {
  if (now >= scan_time_ + std::max(kMinScanInterval, kScanIntervalPerDaemon * std::ssize(is_duplicate_by_id_))) {
    scan_time_ = now;
    scan_daemons(records);
  }
  const auto entry = is_duplicate_by_id_.find(id);
  return entry != is_duplicate_by_id_.end() && entry->second;
}

void HostRepresentatives::scan_daemons(const RecordReader& records) {
  is_duplicate_by_id_.clear();
  std::unordered_map<std::string, std::pair<bool, DaemonId>> min_ranks;  // By host: whether it is down, and its id.
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view /*key*/, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr) return true;
    is_duplicate_by_id_[daemon->id()] = true;
    const std::pair<bool, DaemonId> rank(!daemon->up(), daemon->id());
    auto& min_rank = min_ranks.try_emplace(std::string(map::to_view(daemon->host())), rank).first->second;
    min_rank = std::min(min_rank, rank);
    return true;
  });
  for (const auto& [host, rank] : min_ranks) is_duplicate_by_id_[rank.second] = false;
}

}  // namespace clustermap::feed
