#pragma once

#include <cstdint>
#include <set>
#include <unordered_map>

namespace clustermap::gateway {

// Finds the processes that fail repeatedly, as in a crash loop, although each outage is too short for a warning.
class FlapDetector {
 public:
  // Call before the record_failure() calls of each poll, with the seconds since the previous poll.
  void start_poll(uint64_t interval_s = 1) {
    previous_time_s_ = time_s_;
    time_s_ += interval_s;
    std::erase_if(outages_by_id_,
                  [this](const auto& entry) { return time_s_ - entry.second.failure_time_s > kStableSeconds; });
  }

  // Failures in consecutive polls are one outage.
  void record_failure(uint64_t id) {
    Outages& outages = outages_by_id_[id];
    if (outages.outage_count == 0 || outages.failure_time_s < previous_time_s_) ++outages.outage_count;
    outages.failure_time_s = time_s_;
  }

  bool is_flapping(uint64_t id) const {
    const auto entry = outages_by_id_.find(id);
    return entry != outages_by_id_.end() && entry->second.outage_count >= kMinOutageCount;
  }

  std::set<uint64_t> list_flapping_ids() const {
    std::set<uint64_t> ids;
    for (const auto& [id, outages] : outages_by_id_) {
      if (is_flapping(id)) ids.insert(id);
    }
    return ids;
  }

 private:
  // A few restarts or failovers in succession are normal.
  static constexpr uint64_t kMinOutageCount = 4;
  // This time without a failure resets the count.
  static constexpr uint64_t kStableSeconds = 15;

  struct Outages {
    uint64_t outage_count = 0;
    uint64_t failure_time_s = 0;
  };

  uint64_t time_s_ = 0;
  uint64_t previous_time_s_ = 0;
  std::unordered_map<uint64_t, Outages> outages_by_id_;
};

}  // namespace clustermap::gateway
