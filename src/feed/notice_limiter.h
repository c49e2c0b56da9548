#pragma once

#include <unordered_map>

#include "base/token_bucket.h"
#include "feed/freshness.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::feed {

// Limits the rate of each daemon's notices. A daemon repeats a notice that is dropped.
class NoticeLimiter {
 public:
  bool try_admit_notice(DaemonId daemon_id, const pb::DaemonNotice& notice, TimePoint now) {
    Buckets& buckets = buckets_[daemon_id];
    if (notice.has_status_report()) return buckets.status_reports.try_take_tokens(1, now);
    if (notice.has_peering()) return buckets.peering_requests.try_take_tokens(1, now);
    return (notice.has_failure_report() ? buckets.failure_reports : buckets.other_notices).try_take_tokens(1, now);
  }

 private:
  // Separate, so that failure reports and peering requests cannot displace a beacon or a boot.
  struct Buckets {
    BasicTokenBucket<os::BootClock> failure_reports{500, 1000};
    BasicTokenBucket<os::BootClock> peering_requests{200, 400};
    BasicTokenBucket<os::BootClock> status_reports{200, 600};
    BasicTokenBucket<os::BootClock> other_notices{20, 40};
  };

  std::unordered_map<DaemonId, Buckets> buckets_;
};

}  // namespace clustermap::feed
