#pragma once

#include <algorithm>
#include <optional>

#include "controller/types.h"

namespace clustermap::controller {

// Detects that a daemon's application hangs: its library still sends beacons, but its own status reports have stopped.
class HangDetector {
 public:
  void add_status_report(ServiceTime now) {
    if (first_report_time_) longest_interval_ = std::max(longest_interval_, now - last_report_time_);
    first_report_time_ = first_report_time_.value_or(now);
    last_report_time_ = now;
    beacon_count_ = 0;
  }
  void add_beacon() { beacon_count_ = std::min(beacon_count_ + 1, kMinBeaconCount); }

  // For a daemon that sends status reports, which this leader could receive from `listening_start` on.
  bool is_hung(ServiceTime boot_time, ServiceTime listening_start, ServiceTime now) const {
    const ServiceTime start_time = std::max(listening_start, first_report_time_ ? last_report_time_ : boot_time);
    const bool is_interval_known = first_report_time_ && last_report_time_ - *first_report_time_ >= 2 * kMaxInterval;
    const ServiceTime interval =
        is_interval_known ? std::clamp(longest_interval_, kMargin, kMaxInterval) : kMaxInterval;
    // One report may be lost.
    return beacon_count_ == kMinBeaconCount && now - start_time >= 2 * interval + kMargin;
  }

 private:
  // The documented limit between two calls of report_status().
  static constexpr ServiceTime kMaxInterval{5000};
  static constexpr ServiceTime kMargin{1000};
  // They show that the route works, whereas the first beacon after a failover may precede the next report.
  static constexpr int kMinBeaconCount = 4;

  std::optional<ServiceTime> first_report_time_;
  ServiceTime last_report_time_{};
  ServiceTime longest_interval_{};
  int beacon_count_ = 0;  // Since the last report.
};

}  // namespace clustermap::controller
