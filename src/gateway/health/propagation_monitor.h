#pragma once

#include <deque>
#include <map>
#include <set>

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
  // Call with each poll, for the members that run although one of their relay processes does not answer.
  void set_silent_members(const std::set<MemberId>& member_ids, net::Clock::time_point now);

  // Of the whole cluster, with the delays of the last 10 s. The subscribers of a silent process count as not current
  // until the other processes have as many more.
  pb::DeliveryStatus collect_status(net::Clock::time_point now) const;
  // Of the subscribers below `member_id`, since the start of this process.
  feed::DelayHistogram get_member_histogram(MemberId member_id) const;

 private:
  struct Process {
    MemberId member_id = 0;
    pb::DeliveryStatus status;
    net::Clock::time_point answer_time;
    uint64_t cluster_subscriber_count = 0;  // At `answer_time`.
  };

  // Whether `process` has not answered since its member's silence began.
  bool is_hung(const Process& process) const;

  std::map<MemberId, net::Clock::time_point> silence_start_times_;
  std::map<uint64_t, Process> processes_;  // By their nonces.
  std::deque<std::pair<net::Clock::time_point, feed::DelayHistogram>> recent_delays_;
  std::map<MemberId, feed::DelayHistogram> member_histograms_;
};

}  // namespace clustermap::gateway
