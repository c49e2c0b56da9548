#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replica/host.h"

namespace clustermap::replica {

// Bounds the Unix time by the clocks of a majority, so that no minority of wrong clocks can shorten a time to live: it
// starts at the latest possible time and ends by the earliest. Does no I/O.
class ClusterClock {
 public:
  // The own clock is used as it is while it is this close to the majority's.
  static constexpr int64_t kToleranceMs = 500;

  struct Skew {
    MemberId member_id;
    int64_t offset_ms;  // Positive if that member's clock is ahead.
  };

  ClusterClock(MemberId member_id, Host& host) : member_id_(member_id), host_(host) {}

  // `elapsed_time` includes the pauses of this process.
  void advance_time(Duration elapsed_time);
  // True from a pause of this process, or a step of its clock, until advance_time(). The bounds then omit the pause.
  bool is_outdated() const;
  pb::ClockReading make_reading() const;
  void record_status(MemberId sender_id, const pb::MemberStatus& status);

  // These return nullopt until the clocks of a majority are known.

  // The timestamp of a command: never more than kToleranceMs before the true time.
  std::optional<int64_t> get_timestamp_ms(const pb::PaxosConfiguration& configuration) const;
  // Whatever expires by this time is at least its time to live older than its timestamp.
  std::optional<int64_t> get_expiry_time_ms(const pb::PaxosConfiguration& configuration) const;
  // The voters whose clocks certainly differ from the median by several seconds.
  std::vector<Skew> list_skews(const pb::PaxosConfiguration& configuration) const;
  // Whether a skew separates the two bounds, because no majority of the known clocks agrees.
  bool is_disputed(const pb::PaxosConfiguration& configuration) const;

 private:
  struct Sample {
    Duration receive_time{};
    pb::ClockReading reading;
  };
  // What one member's clock can show now.
  struct Interval {
    MemberId member_id;
    int64_t earliest_ms;
    int64_t latest_ms;
  };

  // Empty unless they are those of a majority.
  std::vector<Interval> list_intervals(const pb::PaxosConfiguration& configuration) const;

  MemberId member_id_;
  Host& host_;
  Duration now_{};
  std::optional<int64_t> advance_time_ms_;  // The own Unix time of the last advance_time().
  std::map<MemberId, Sample> samples_;
};

}  // namespace clustermap::replica
