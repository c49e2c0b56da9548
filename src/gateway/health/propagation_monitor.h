#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>

#include "base/record_reader.h"
#include "feed/delay_histogram.h"
#include "net/event_loop.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::gateway {

// The name of a member's relay, for operators.
std::string make_member_relay_name(MemberId member_id);

struct Propagation {
  // With the delays of the last 10 s. Its `current_count` is below its `subscriber_count` while anything is
  // unavailable.
  pb::DeliveryStatus status;
  // By kind: the up daemons, the agents and the relays of the map that no relay process reports as working.
  std::map<std::string, uint64_t> unavailable_counts;

  bool is_all_current() const;
};

// Compares what the members' relay processes report for their subtrees with what the map expects, so that a subscriber
// cannot improve the result by disappearing. A member's relay receives an epoch as it is sealed, so its delivery delays
// are the propagation times. An epoch costs this class nothing, and another thread may use a copy of it.
class PropagationMonitor {
 public:
  using TimePoint = net::Clock::time_point;

  // `answer` is that of a metrics poll, which is sent every second.
  void record_answer(MemberId member_id, const pb::RelayAnswer& answer, TimePoint now);
  // Call one of these with each poll. `member_ids` run, although one of their relay processes does not answer.
  void set_silent_members(const std::set<MemberId>& member_ids, TimePoint now);
  // This member is stale. Every answer passes through its replica, so a missing one says nothing about its sender.
  void record_own_failure(TimePoint now);

  // Reads every daemon, agent and relay of `records`. `is_stale` describes the member `own_id`. The subscribers of a
  // silent process count as not current until the other processes have as many more.
  Propagation collect_propagation(const RecordReader& records, MemberId own_id, bool is_stale, TimePoint now) const;
  // Of the subscribers below `member_id`, since the start of this process.
  feed::DelayHistogram get_member_histogram(MemberId member_id) const;

 private:
  struct Process {
    MemberId member_id = 0;
    std::shared_ptr<const pb::RelayAnswer> answer = std::make_shared<pb::RelayAnswer>();
    TimePoint answer_time;
    TimePoint fresh_time;                   // Of its last answer that was not stale.
    uint64_t cluster_subscriber_count = 0;  // At `answer_time`.

    const pb::DeliveryStatus& get_status() const { return answer->fleet_status().delivery(); }
  };

  // Whether `process` has not answered since its member's silence began.
  bool is_hung(const Process& process) const;
  // With `is_cut_off`, these two name nobody for a missing answer.
  void add_reported_subscribers(bool is_cut_off, TimePoint now, pb::DeliveryStatus& sum) const;
  void add_unavailable_subscribers(const RecordReader& records, bool is_cut_off, TimePoint now, Propagation& sum) const;

  std::optional<TimePoint> own_failure_start_time_;  // Of the latest failure.
  TimePoint own_failure_time_;
  std::map<MemberId, TimePoint> silence_start_times_;
  std::map<uint64_t, Process> processes_;                   // By their nonces.
  absl::flat_hash_map<uint64_t, TimePoint> working_times_;  // When each subscriber was last reported as working.
  std::deque<std::pair<TimePoint, feed::DelayHistogram>> recent_delays_;
  std::map<MemberId, feed::DelayHistogram> member_histograms_;
};

}  // namespace clustermap::gateway
