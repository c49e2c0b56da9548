#pragma once

#include <algorithm>
#include <limits>
#include <map>

#include "base/token_bucket.h"
#include "paxos/types.h"
#include "protocol/daemon_delays.h"

namespace clustermap::replica {

// The leader's control loop: admits the published bytes of non-priority commands at the rate that keeps the daemons'
// delivery delay within twice its normal value. Epochs form one chain, so whatever is admitted precedes the next fence
// on every host. The delay arrives later than a burst takes to commit, so the rate starts low, as in TCP's slow start.
//
// The normal load has a guaranteed rate, and passes at once. Commands beyond it enter the log in batches, because each
// epoch costs every host a fixed amount, and because the time that a batch takes to apply shows in the delay before a
// queue forms. Without daemons nothing is limited. Does no I/O. See journal/bulk-admission.md.
class PublicationLimiter {
 public:
  using SourceId = std::pair<uint32_t, uint64_t>;  // The member of a relay process, and its connection there.

  static constexpr double kBytesPerChange = 128;  // The mean of the reference workload's updates.
  static constexpr double kGuaranteedRate = kGuaranteedBytesPerSecond;

  // Each flow has one.
  static TokenBucket make_flow_bucket() { return {kGuaranteedRate, kGuaranteedRate / 2}; }

  void record_delays(SourceId source_id, pb::DaemonDelays delays, paxos::Duration now);
  // Call it before can_admit().
  void advance_time(paxos::Duration now);
  bool can_admit(const TokenBucket& flow_bucket, uint64_t published_bytes, paxos::Duration arrival_time) const;
  void charge_command(TokenBucket& flow_bucket, uint64_t published_bytes);
  // Bytes per second beyond the guaranteed rate.
  double get_rate() const { return std::min(rate_, rack_rate_); }

 private:
  static constexpr double kInitialRate = 1000 * kBytesPerChange;

  struct Report {
    pb::DaemonDelays delays;
    paxos::Duration time;
  };

  bool is_guaranteed(const TokenBucket& flow_bucket, uint64_t published_bytes) const;
  void start_batch();
  void update_delay();
  void update_normal_delay();
  void update_rate();
  void update_rack_rate();

  std::map<SourceId, Report> reports_;
  paxos::Duration now_{};
  paxos::Duration update_time_{};
  paxos::Duration exhaustion_time_{};    // When `balance_` was last negative.
  paxos::Duration bulk_time_{};          // When it was last negative or charged.
  paxos::Duration low_rate_end_time_{};  // The delay counts as normal until then.
  // When daemons last were reported. It starts with the leadership, whose first reports take a while.
  std::optional<paxos::Duration> daemon_report_time_;
  bool has_daemons_ = false;
  paxos::Duration batch_time_{};  // The commands that have arrived by then form the current batch.
  double batch_bytes_ = 0;
  bool is_slow_start_ = true;
  uint32_t delay_ms_ = 0;
  double normal_delay_ms_ = 0;  // The mean of `delay_ms_` without bulk writes.
  double previous_error_ = 0;
  double rate_ = kInitialRate;
  std::map<uint64_t, paxos::Duration> slow_rack_times_;  // When each rack last was slow, by the hash of its name.
  bool has_slow_rack_ = false;
  double rack_rate_ = std::numeric_limits<double>::infinity();  // The limit for the rack that `delay_ms_` ignores.
  double balance_ = 0;  // Bytes. A command is admitted whole, and the next waits until the debt is paid.
  // Bounds the sum of the flows' guaranteed rates.
  TokenBucket guaranteed_bucket_{2 * kGuaranteedRate, kGuaranteedRate};
};

}  // namespace clustermap::replica
