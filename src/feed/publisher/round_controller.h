#pragma once

#include <vector>

#include "feed/publisher/context.h"

namespace clustermap::feed {

// The relay's control loop: chooses the duration of a round, in which every downstream is written to once.
// By Little's law, the write rate times the queueing delay of a write is the number of this process's writes that wait
// on the path or in their receivers. As in TCP Vegas, the round grows while that number exceeds a limit and shrinks
// otherwise. The backlog then waits here, where a later write still carries every epoch in one packet.
// TCP cannot do this: a connection that sends one packet per round is always within its congestion window.
// See journal/delivery-delay.md.
class RoundController {
 public:
  explicit RoundController(const PublisherContext& context) : context_(context) {}

  // `change` is 1 or -1, for a downstream that joins or leaves the rounds.
  void count_downstream(const Downstream& downstream, int change);
  // Applies the samples since the last call. Call it every few tens of milliseconds.
  void update_round_time(TimePoint now);
  // `queueing_delay` is the time from a write to its delivery report, less the connection's minimum round-trip time.
  void add_sample(const Downstream& downstream, Duration queueing_delay);
  // Exceeds `client_interval` only while the queueing delay is a large part of the round.
  Duration get_round_time() const;
  // Whether receivers on this machine, rather than the network, determine the round.
  bool is_locally_limited() const { return previous_sample_.is_local; }

 private:
  struct Sample {
    double error;  // The natural logarithm of the queueing delay over its limit.
    double delay_seconds;
    bool is_local;
  };

  const PublisherContext& context_;
  int64_t downstream_count_ = 0;
  int64_t unmeasured_count_ = 0;  // Downstreams that send no delivery reports.
  // Seconds between two writes. The initial value spreads a large fleet over its interval until samples arrive.
  double write_spacing_ = 32e-6;
  std::vector<Sample> samples_;  // Since the last update.
  Sample previous_sample_{};     // That decided the last update.
  double write_rate_ = 0;        // Per second.
  uint64_t counted_write_count_ = 0;
  TimePoint count_time_;
};

}  // namespace clustermap::feed
