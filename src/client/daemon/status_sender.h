#pragma once

#include <deque>
#include <functional>
#include <span>

#include "base/token_bucket.h"
#include "clustermap/status_report.h"
#include "feed/freshness.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::client {

using StatusNotices = std::deque<pb::DaemonNotice>;

// Splits `report` into notices. Throws `invalid_argument`.
StatusNotices encode_status_report(const StatusReport& report, Epoch newest_epoch,
                                   std::span<const PgBlocker> blockers = {});

// Sends status reports no faster than relays admit them. Does no I/O.
class StatusSender {
 public:
  static constexpr std::chrono::milliseconds kPollInterval{100};

  // Replaces a report whose first notice is not sent yet.
  void add_report(StatusNotices notices);
  // Returns true if some remain, for a call after kPollInterval.
  bool send_due_notices(const std::function<void(const pb::DaemonNotice&)>& send, feed::TimePoint now);

 private:
  StatusNotices current_;
  StatusNotices next_;
  uint64_t report_count_ = 0;
  BasicTokenBucket<os::BootClock> report_bucket_{5, 5};
  BasicTokenBucket<os::BootClock> notice_bucket_{150, 64};
};

}  // namespace clustermap::client
