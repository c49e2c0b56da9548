#pragma once

#include <functional>
#include <unordered_map>

#include "net/event_loop.h"
#include "protocol/local.pb.h"
#include "protocol/relay_control.pb.h"
#include "relay/counters.h"
#include "relay/subscriber.h"

namespace clustermap::relay {

// Batches the notices of daemons for the leader's controller.
class NoticeForwarder {
 public:
  using Sender = std::function<void(pb::RoutedMessage)>;

  NoticeForwarder(net::EventLoop& loop, Counters& counters, Sender send_message)
      : counters_(counters), send_message_(std::move(send_message)), flush_timer_(loop) {}

  // Drops a notice that exceeds the daemon's rate limit; the daemon repeats it.
  void forward_notice(const Identity& daemon, const pb::DaemonNotice& notice);

 private:
  // Separate, so that failure reports cannot displace a beacon or a boot.
  struct RateLimits {
    TokenBucket failure_reports{500, 1000};
    TokenBucket other_notices{20, 40};
  };

  void flush_batch();

  Counters& counters_;
  Sender send_message_;
  std::unordered_map<DaemonId, RateLimits> rate_limits_;
  pb::DaemonNoticeBatch batch_;
  net::Timer flush_timer_;
};

}  // namespace clustermap::relay
