#include "replica/cluster_clock.h"

#include <algorithm>

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxSampleAge = 10min;
constexpr int64_t kSkewWarningMs = 5000;

size_t get_majority_size(const pb::PaxosConfiguration& configuration) {
  return std::ranges::count(configuration.members(), false, &pb::PaxosMember::learner) / 2 + 1;
}

// Returns the value that a majority of the intervals do not exceed in the order `compare`. One of them is correct.
int64_t select_bound(auto intervals, const pb::PaxosConfiguration& configuration, auto compare, auto bound) {
  std::ranges::sort(intervals, compare, bound);
  return intervals[get_majority_size(configuration) - 1].*bound;
}

}  // namespace

void ClusterClock::advance_time(Duration elapsed_time) {
  now_ += elapsed_time;
  advance_time_ms_ = host_.get_unix_time_ms();
}

bool ClusterClock::is_outdated() const {
  return advance_time_ms_ && host_.get_unix_time_ms() - *advance_time_ms_ > kToleranceMs;
}

pb::ClockReading ClusterClock::make_reading() const {
  pb::ClockReading reading;
  reading.set_unix_time_ms(host_.get_unix_time_ms());
  reading.set_uptime_ms(now_ / 1ms);
  for (const auto& [id, sample] : samples_) {
    if (now_ - sample.receive_time > kMaxSampleAge) continue;
    pb::ClockReading::Echo& echo = *reading.add_echoes();
    echo.set_member_id(id);
    echo.set_uptime_ms(sample.reading.uptime_ms() + (now_ - sample.receive_time) / 1ms);
  }
  return reading;
}

void ClusterClock::record_status(MemberId sender_id, const pb::MemberStatus& status) {
  // The pause would be added to a reading that was taken after it, so the lower bound would exceed the true time.
  if (is_outdated()) return;
  samples_[sender_id] = {now_, status.clock()};
}

std::vector<ClusterClock::Interval> ClusterClock::list_intervals(const pb::PaxosConfiguration& configuration) const {
  const int64_t own_time_ms = host_.get_unix_time_ms();
  std::vector<Interval> intervals;
  for (const pb::PaxosMember& member : configuration.members()) {
    if (member.learner()) continue;
    const auto sample = samples_.find(member.id());
    if (member.id() == member_id_) {
      intervals.push_back({member.id(), own_time_ms, own_time_ms});
      continue;
    }
    if (sample == samples_.end() || now_ - sample->second.receive_time > kMaxSampleAge) continue;
    // The peer read its clock after the echoed uptime and before the reading arrived.
    const auto& [receive_time, reading] = sample->second;
    const auto echo = std::ranges::find(reading.echoes(), member_id_, &pb::ClockReading::Echo::member_id);
    if (echo == reading.echoes().end()) continue;
    // The peer's timer advances in steps, so an echo may slightly exceed the time of its arrival. A large excess
    // answers an earlier process of this member.
    if (echo->uptime_ms() > receive_time / 1ms + kToleranceMs) continue;
    intervals.push_back({member.id(), reading.unix_time_ms() + (now_ - receive_time) / 1ms,
                         reading.unix_time_ms() + now_ / 1ms - echo->uptime_ms()});
  }
  if (intervals.size() < get_majority_size(configuration)) intervals.clear();
  return intervals;
}

std::optional<int64_t> ClusterClock::get_timestamp_ms(const pb::PaxosConfiguration& configuration) const {
  const std::vector<Interval> intervals = list_intervals(configuration);
  if (intervals.empty()) return std::nullopt;
  const int64_t latest_ms = select_bound(intervals, configuration, std::less(), &Interval::latest_ms);
  const int64_t own_time_ms = host_.get_unix_time_ms();
  return std::abs(own_time_ms - latest_ms) <= kToleranceMs ? own_time_ms : latest_ms;
}

std::optional<int64_t> ClusterClock::get_expiry_time_ms(const pb::PaxosConfiguration& configuration) const {
  const std::vector<Interval> intervals = list_intervals(configuration);
  if (intervals.empty()) return std::nullopt;
  return select_bound(intervals, configuration, std::greater(), &Interval::earliest_ms) - kToleranceMs;
}

std::vector<ClusterClock::Skew> ClusterClock::list_skews(const pb::PaxosConfiguration& configuration) const {
  std::vector<Interval> intervals = list_intervals(configuration);
  std::ranges::sort(intervals, {}, &Interval::earliest_ms);
  std::vector<Skew> skews;
  for (const Interval& interval : intervals) {
    const Interval& median = intervals[intervals.size() / 2];
    if (std::max(interval.earliest_ms - median.latest_ms, median.earliest_ms - interval.latest_ms) > kSkewWarningMs) {
      skews.push_back({interval.member_id, interval.earliest_ms - median.earliest_ms});
    }
  }
  return skews;
}

bool ClusterClock::is_disputed(const pb::PaxosConfiguration& configuration) const {
  return !list_skews(configuration).empty() &&
         get_timestamp_ms(configuration).value_or(0) - get_expiry_time_ms(configuration).value_or(0) > kSkewWarningMs;
}

}  // namespace clustermap::replica
