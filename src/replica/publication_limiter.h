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
// Each flow has a guaranteed rate, which passes at once. Commands beyond it enter the log in batches, because each
// epoch costs every host a fixed amount, and because the time that a batch takes to apply shows in the delay before a
// queue forms. The loop spares a flow's *steady rate*, which the fleet has been applying without delay, so a burst
// slows only its own flow. No single member, rack or host affects the loop, and without daemons nothing is limited.
// Does no I/O. See journal/bulk-admission.md and journal/steady-rates.md.
class PublicationLimiter {
 public:
  using SourceId = std::pair<uint32_t, uint64_t>;  // The member of a relay process, and its connection there.

  static constexpr double kBytesPerChange = 128;  // The mean of the reference workload's updates.
  static constexpr double kGuaranteedRate = 300 * kBytesPerChange;

  // Each flow has one.
  class Flow {
    friend PublicationLimiter;

    TokenBucket guaranteed_bucket_{kGuaranteedRate, kGuaranteedRate / 2};
    double mean_rate_ = 0;  // Of its small commands beyond the guaranteed rate, in bytes per second, as of `decay_`.
    double decay_ = 0;
    paxos::Duration steady_time_{};  // From when its steady rate covers a further command.
  };

  void record_delays(SourceId source_id, pb::DaemonDelays delays, paxos::Duration now);
  // Call it before can_admit().
  void advance_time(paxos::Duration now);
  bool can_admit(const Flow& flow, uint64_t published_bytes, paxos::Duration arrival_time) const;
  void charge_command(Flow& flow, uint64_t published_bytes);
  // Bytes per second beyond the guaranteed and the steady rates, for the small commands and again for the large ones.
  double get_rate() const { return rate_; }

 private:
  static constexpr double kInitialRate = 1000 * kBytesPerChange;

  struct Report {
    pb::DaemonDelays delays;
    paxos::Duration time;
  };

  bool is_guaranteed(const Flow& flow, uint64_t published_bytes) const;
  bool is_steady(const Flow& flow, uint64_t published_bytes) const;
  double get_mean_rate(const Flow& flow) const;
  void start_batch();
  void update_delay();
  void update_normal_delay();
  void update_rate();
  void update_decay();

  std::map<SourceId, Report> reports_;
  paxos::Duration now_{};
  paxos::Duration update_time_{};
  paxos::Duration exhaustion_time_{};  // When a balance was last negative.
  paxos::Duration bulk_time_{};        // When one was last negative or charged.
  paxos::Duration small_exhaustion_time_{};
  paxos::Duration low_rate_end_time_{};  // The delay counts as normal until then.
  // When daemons last were reported. It starts with the leadership, whose first reports take a while.
  std::optional<paxos::Duration> daemon_report_time_;
  bool has_daemons_ = false;
  paxos::Duration batch_time_{};  // The commands that have arrived by then form the current batch.
  double batch_bytes_ = 0;
  bool is_slow_start_ = true;
  bool is_recovering_ = false;  // After a long delay, the rate grows as in slow start until it is kInitialRate.
  uint32_t delay_ms_ = 0;
  double normal_delay_ms_ = 0;  // The mean of `delay_ms_` without bulk writes.
  double previous_error_ = 0;
  double rate_ = kInitialRate;
  // Bytes. A command is admitted whole, and the next of its size waits until the debt is paid.
  double small_balance_ = 0;
  double large_balance_ = 0;
  bool is_learning_ = false;  // The fleet keeps up with all small commands, so they count toward the steady rates.
  double decay_ = 0;          // The negative logarithm of the factor by which the flows' means have decayed in all.
  // Bounds the sum of the flows' guaranteed rates.
  TokenBucket guaranteed_bucket_{2 * kGuaranteedRate, kGuaranteedRate};
};

}  // namespace clustermap::replica
