#pragma once

#include <deque>
#include <map>

#include "feed/delay_histogram.h"
#include "net/event_loop.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::gateway {

// The name of a member's relay, for operators.
std::string make_member_relay_name(MemberId member_id);

// Sums the delivery delays that the members' relay processes report for their subtrees. A member's relay receives an
// epoch as it is sealed, so these are the propagation times.
class PropagationMonitor {
 public:
  // `answer` is that of a metrics poll, which is sent every second.
  void record_answer(MemberId member_id, const pb::RelayAnswer& answer, net::Clock::time_point now);

  // Of the whole cluster, with the delays of the last 10 s.
  pb::DeliveryStatus collect_status(net::Clock::time_point now) const;
  // Of the subscribers below `member_id`, since the start of this process.
  feed::DelayHistogram get_member_histogram(MemberId member_id) const;

 private:
  struct Process {
    MemberId member_id = 0;
    pb::DeliveryStatus status;
    net::Clock::time_point answer_time;
  };

  std::map<uint64_t, Process> processes_;  // By their nonces.
  std::deque<std::pair<net::Clock::time_point, feed::DelayHistogram>> recent_delays_;
  std::map<MemberId, feed::DelayHistogram> member_histograms_;
};

}  // namespace clustermap::gateway
