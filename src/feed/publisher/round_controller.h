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
  explicit RoundController(const PublisherSettings& settings) : settings_(settings) {}

  // `change` is 1 or -1, for a downstream that joins or leaves the rounds.
  void count_downstream(const Downstream& downstream, int change);
  // `queueing_delay` is the time from a write to its delivery report, less the connection's minimum round-trip time.
  void add_sample(Duration queueing_delay) { delays_.push_back(queueing_delay); }
  // Applies the samples since the last call. Call it every few tens of milliseconds.
  void update_round_time();
  // Exceeds `client_interval` only while the queueing delay is a large part of the round.
  Duration get_round_time() const;

 private:
  using Seconds = std::chrono::duration<double>;
  struct QueueLimit;

  // Spreads a large fleet over its interval until samples arrive.
  static constexpr Seconds kInitialWriteSpacing{32e-6};

  QueueLimit get_queue_limit() const;

  const PublisherSettings& settings_;
  int64_t downstream_count_ = 0;
  int64_t local_count_ = 0;
  int64_t local_agent_count_ = 0;
  int64_t unmeasured_count_ = 0;                  // Downstreams that send no delivery reports.
  Seconds write_spacing_ = kInitialWriteSpacing;  // The round's time for each downstream.
  std::vector<Duration> delays_;                  // The samples since the last update.
  Seconds previous_delay_{};                      // That decided the last update.
  int64_t previous_downstream_count_ = 0;
  int64_t idle_update_count_ = 0;         // Consecutive updates with too few samples.
  int64_t uncongested_update_count_ = 0;  // Consecutive updates whose delay was within the limit.
};

}  // namespace clustermap::feed
