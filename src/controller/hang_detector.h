#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "controller/types.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::controller {

// Detects that a daemon's application hangs: its library still sends beacons, but its own status reports have stopped.
class HangDetector {
 public:
  void add_status_report(const pb::DaemonNotice::StatusReport& report, ServiceTime now) {
    if (change_time_) longest_interval_ = std::max(longest_interval_, now - last_report_time_);
    // A daemon also reports each change of a PG's state, so only reports without one show its regular interval.
    if (detect_state_change(report) || !change_time_) change_time_ = now;
    is_interval_known_ |= now - *change_time_ >= 2 * kMaxInterval;
    last_report_time_ = now;
    beacon_count_ = 0;
  }
  void add_beacon() { beacon_count_ = std::min(beacon_count_ + 1, kMinBeaconCount); }

  // For a daemon that sends status reports, which this leader could receive from `listening_start` on.
  bool is_hung(ServiceTime boot_time, ServiceTime listening_start, ServiceTime now) const {
    const ServiceTime start_time = std::max(listening_start, change_time_ ? last_report_time_ : boot_time);
    const ServiceTime interval =
        is_interval_known_ ? std::clamp(longest_interval_, kMargin, kMaxInterval) : kMaxInterval;
    // One report may be lost.
    return beacon_count_ == kMinBeaconCount && now - start_time >= 2 * interval + kMargin;
  }

 private:
  // The documented limit between two calls of report_status().
  static constexpr ServiceTime kMaxInterval{5000};
  static constexpr ServiceTime kMargin{1000};
  // They show that the route works, whereas the first beacon after a failover may precede the next report.
  static constexpr int kMinBeaconCount = 4;
  // A report has up to 16,384 PGs, in parts of 32.
  static constexpr size_t kMaxPartCount = 512;

  // Compares `part` with the previous part that began with the same PG.
  bool detect_state_change(const pb::DaemonNotice::StatusReport& part) {
    if (part.pgs().empty()) return false;
    size_t hash = 0;
    for (const auto& status : part.pgs())
      hash = absl::HashOf(hash, status.pool_id(), status.pg(), status.state(), status.complete_daemon_ids_size());
    if (part_hashes_.size() > kMaxPartCount) part_hashes_.clear();
    return std::exchange(part_hashes_[{part.pgs(0).pool_id(), part.pgs(0).pg()}], hash) != hash;
  }

  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, size_t> part_hashes_;
  std::optional<ServiceTime> change_time_;  // Of the latest report with a state change, or else of the first report.
  bool is_interval_known_ = false;
  ServiceTime last_report_time_{};
  ServiceTime longest_interval_{};
  int beacon_count_ = 0;  // Since the last report.
};

}  // namespace clustermap::controller
