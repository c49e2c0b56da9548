#pragma once

#include <array>
#include <string>

#include "relay/congestion_control.h"
#include "relay/connection_table.h"
#include "relay/delta_compressor.h"
#include "relay/epoch_history.h"
#include "relay/snapshot_cache.h"
#include "relay/subscriber_index.h"

namespace clustermap::relay {

// Decides which subscriber is written to next, and what. A write carries everything that the subscriber lacks, up to a
// size limit, so overload raises the number of epochs per write and never the memory in use.
// Writes to one subscriber are an interval apart, so their cost does not depend on the rate of epochs.
// Work is done in short slices between loop iterations: daemons, then clients, then snapshots and long backlogs.
class Distributor {
 public:
  Distributor(net::EventLoop& loop, const Settings& settings, Counters& counters, ConnectionTable& connections,
              const SubscriberIndex& index, EpochHistory& history, SnapshotCache& snapshots);

  // Accepts a hello and starts the feed after the subscriber's cached epoch.
  void start_feed(Subscriber& subscriber);
  // Call after the history has a new newest epoch.
  void publish_epoch();
  void set_stale(bool is_stale);
  // No snapshot starts while the history is being extended backwards, which may make it unnecessary.
  void set_history_loading(bool is_loading);
  void send_frame(Subscriber& subscriber, Frame frame);
  // Continues the feed of a subscriber that was blocked.
  void resume_feed(Subscriber& subscriber);
  // The request follows the deltas that the daemon lacks.
  void request_held_epoch(Subscriber& daemon);
  // Sends the reason and no further epoch, then closes. Does nothing if the subscriber is closing already.
  void disconnect_subscriber(Subscriber& subscriber, const Error& reason);

 private:
  using SendQueue = SubscriberQueue<&Subscriber::send_hook>;
  using SnapshotQueue = SubscriberQueue<&Subscriber::snapshot_hook>;

  // Subscribers of one priority. Both queues are ordered by service_time, and `pending` precedes `idle`.
  struct Tier {
    net::Clock::duration configured_interval;
    net::Clock::duration interval{};  // The minimum between two writes to one subscriber.
    TimePoint pacing_time{};          // No write of this tier is due earlier.
    SendQueue pending{};
    SendQueue idle{};

    TimePoint get_due_time() const;
  };

  void schedule_slice();
  void run_slice();
  // Returns the number of subscribers served.
  size_t serve_tier(Tier& tier, size_t tier_size, size_t max_count);
  void add_backlog(Subscriber& subscriber);
  void serve_backlogs();
  void start_snapshot_transfer();
  bool can_start_snapshot_transfer() const;
  void check_intervals();
  void sample_loss(Subscriber& subscriber, TimePoint now);

  void serve_subscriber(Subscriber& subscriber, TimePoint now);
  // Returns true if the buffer holds everything that the subscriber lacks.
  bool fill_buffer(Subscriber& subscriber);
  Frame take_next_frame(Subscriber& subscriber);
  Frame take_heartbeat(Subscriber& subscriber);
  Frame take_snapshot_chunk(Subscriber& subscriber);
  Frame take_delta(Subscriber& subscriber);
  Frame start_disconnect(Subscriber& subscriber, const Error& reason);
  bool check_cached_hash(Subscriber& subscriber) const;
  const Frame* find_next_delta(const Subscriber& subscriber);

  const Settings& settings_;
  Counters& counters_;
  ConnectionTable& connections_;
  const SubscriberIndex& index_;
  EpochHistory& history_;
  SnapshotCache& snapshots_;
  DeltaCompressor compressor_;
  CongestionControl congestion_control_;
  bool is_stale_ = true;
  bool is_history_loading_ = false;
  Tier daemons_;
  Tier clients_;
  SendQueue backlogged_;  // Subscribers that lack more than one write can carry.
  SnapshotQueue awaiting_snapshot_;
  SnapshotQueue snapshot_transfers_;
  TokenBucket backlog_bucket_;
  TokenBucket log_bucket_{10, 100};
  Frame heartbeat_;
  std::string buffer_;
  TimePoint slice_time_ = TimePoint::max();
  net::Timer slice_timer_;
  net::Timer interval_timer_;
};

}  // namespace clustermap::relay
