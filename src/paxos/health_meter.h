#pragma once

#include <array>
#include <deque>
#include <map>

#include "paxos/context.h"

namespace clustermap::paxos {

// The maximum of the samples of the last one to two seconds.
class RecentMaximum {
 public:
  void add_sample(Duration sample, Duration now);
  Duration get_value() const { return std::max(maximums_[0], maximums_[1]); }

 private:
  std::array<Duration, 2> maximums_{};  // The current period is last.
  Duration period_end_time_{};
};

// Measures this member's disk, links and scheduling, and exchanges pb::MemberHealth with the peers. It is the only
// writer of Context::healths.
class HealthMeter {
 public:
  // Stands for the delay of a member that is not connected.
  static constexpr Duration kUnboundedDelay = std::chrono::hours(1);

  explicit HealthMeter(Context& context) : context_(context) {}

  void record_write(WriteSequence sequence) { unsynced_writes_.emplace_back(sequence, context_.now); }
  void record_sync(WriteSequence sequence);
  // `elapsed_time` is that of Core::advance_time(), and so includes a pause of this process.
  void record_tick(Duration elapsed_time);
  void handle_health(MemberId sender_id, pb::MemberHealth health);
  void handle_accept(MemberId sender_id, const pb::PaxosMessage::Accept& accept);
  void handle_partial_message(MemberId peer_id);
  void handle_disconnection(MemberId peer_id);
  // Updates the own health, and sends it once in each heartbeat interval.
  void update_health(uint32_t leader_priority, bool can_lead, bool has_quorum);

  // The latest round trip to the replica of `member_id`, plus the time by which its next health is late.
  Duration get_link_delay(MemberId member_id) const;
  // When the peer's latest health arrived.
  Duration get_receive_time(MemberId peer_id) const;
  // Whether the peer's health has recently waited for a message that arrived in many parts.
  bool has_sent_large_message(MemberId peer_id) const;

 private:
  struct Link {
    std::optional<Duration> send_time;    // On the peer's clock, of its latest health.
    std::optional<Duration> echoed_time;  // On this member's clock.
    Duration receive_time{};
    Duration sync_time = kDistantPast;  // When a health last showed that the peer's disk was in use.
    int part_count = 0;                 // Since the last complete message.
    Duration large_message_time = kDistantPast;
  };

  // What the next sync of `member_id` may take.
  Duration get_sync_duration(MemberId member_id) const;
  Duration compute_commit_time() const;

  Context& context_;
  std::map<MemberId, Link> links_;
  std::deque<std::pair<WriteSequence, Duration>> unsynced_writes_;
  Duration sync_time_ = kDistantPast;
  RecentMaximum commit_time_;
  Duration send_time_ = kDistantPast;
};

// The shorter of the last two syncs, so that a single stall does not count.
inline Duration get_steady_sync_duration(const pb::MemberHealth& health) {
  return Duration(std::min(health.last_sync_duration(), health.previous_sync_duration()));
}

// The longest of the last two syncs and the one in progress.
inline Duration get_longest_sync_duration(const pb::MemberHealth& health) {
  return Duration(std::max({health.last_sync_duration(), health.previous_sync_duration(), health.sync_wait()}));
}

}  // namespace clustermap::paxos
