#pragma once

#include <map>

#include "base/token_bucket.h"
#include "paxos/types.h"
#include "protocol/delivery.pb.h"

namespace clustermap::replica {

// The leader's control loop: admits the published bytes of non-priority commands at the rate that keeps the daemons'
// delivery delay near kTargetDelayMs. Epochs form one chain, so whatever is admitted precedes the next fence on every
// host. The delay arrives later than a burst takes to commit, so the rate starts low, as in TCP's slow start.
// The normal load has a guaranteed rate beside it. Without daemons nothing is limited. Does no I/O.
// See journal/delivery-delay.md.
class PublicationLimiter {
 public:
  using SourceId = std::pair<uint32_t, uint64_t>;  // The member of a relay process, and its connection there.

  static constexpr uint32_t kTargetDelayMs = 100;
  static constexpr double kBytesPerChange = 128;  // The mean of the reference workload's updates.
  static constexpr double kGuaranteedRate = 300 * kBytesPerChange;

  // Each flow has one.
  static TokenBucket make_flow_bucket() { return {kGuaranteedRate, kGuaranteedRate / 2}; }

  void record_delays(SourceId source_id, pb::DaemonDelays delays, paxos::Duration now);
  // Call it before can_admit().
  void advance_time(paxos::Duration now);
  bool can_admit(const TokenBucket& flow_bucket, uint64_t published_bytes) const;
  void charge_command(TokenBucket& flow_bucket, uint64_t published_bytes);

  uint32_t get_delay_ms() const { return delay_ms_; }
  // Bytes per second beyond the guaranteed rate.
  double get_rate() const { return rate_; }

 private:
  static constexpr double kInitialRate = 1000 * kBytesPerChange;

  struct Report {
    pb::DaemonDelays delays;
    paxos::Duration time;
  };

  bool is_guaranteed(const TokenBucket& flow_bucket, uint64_t published_bytes) const;
  void update_rate();

  std::map<SourceId, Report> reports_;
  paxos::Duration now_{};
  paxos::Duration update_time_{};
  paxos::Duration exhaustion_time_{};  // When `balance_` was last negative.
  bool has_daemons_ = false;
  bool is_slow_start_ = true;
  uint32_t delay_ms_ = 0;
  double previous_error_ = 0;
  double rate_ = kInitialRate;
  double balance_ = 0;  // Bytes. A command is admitted whole, and the next waits until the debt is paid.
  // Bounds the sum of the flows' guaranteed rates.
  TokenBucket guaranteed_bucket_{2 * kGuaranteedRate, kGuaranteedRate};
};

}  // namespace clustermap::replica
