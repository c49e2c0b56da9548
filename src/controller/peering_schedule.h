#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "controller/types.h"

namespace clustermap::controller {

// Decides when the daemons' peering requests form a batch. PGs are blocked until then, so a few requests go out at
// once. The delay grows with the pending and the recent requests, so that a wave of thousands makes few epochs.
class PeeringSchedule {
 public:
  static constexpr double kMinDelayMs = 5;
  static constexpr double kDelayMsPerRequest = 0.25;
  static constexpr double kMaxDelayMs = 250;
  static constexpr double kHalfLifeMs = 500;  // Of the count of recent requests.

  // Call it on every tick.
  bool is_batch_due(size_t pending_count, ServiceTime now) {
    if (pending_count == 0) {
      first_pending_time_.reset();
      return false;
    }
    if (!first_pending_time_) first_pending_time_ = now;
    const double request_count = static_cast<double>(pending_count) + get_recent_count(now);
    const double delay_ms = std::min(kMaxDelayMs, kMinDelayMs + kDelayMsPerRequest * request_count);
    return static_cast<double>((now - *first_pending_time_).count()) >= delay_ms;
  }

  void record_batch(size_t request_count, ServiceTime now) {
    // A higher count would only prolong the longest delay after the wave has ended.
    constexpr double kMaxRecentCount = 2 * kMaxDelayMs / kDelayMsPerRequest;
    recent_count_ = std::min(kMaxRecentCount, get_recent_count(now) + static_cast<double>(request_count));
    batch_time_ = now;
    first_pending_time_ = now;
  }

 private:
  double get_recent_count(ServiceTime now) const {
    return recent_count_ * std::exp2(-static_cast<double>((now - batch_time_).count()) / kHalfLifeMs);
  }

  std::optional<ServiceTime> first_pending_time_;
  double recent_count_ = 0;  // As of batch_time_.
  ServiceTime batch_time_{};
};

}  // namespace clustermap::controller
