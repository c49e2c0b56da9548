#pragma once

#include <array>
#include <functional>

#include "base/token_bucket.h"
#include "feed/publisher/delivery_monitor.h"
#include "feed/publisher/frame_source.h"

namespace clustermap::feed {

// Decides which downstream is written to next. A write carries everything that the downstream lacks, up to a size
// limit, so overload raises the number of epochs per write and never the memory in use.
// Each round of writes is spread over the time that the RoundController chooses, which is negligible while the
// downstreams keep up.
// Filtered downstreams get one round in each `filtered_interval`, because few epochs concern them.
// Work is done in short slices: daemons, clients, filtered downstreams, mirrors, standbys, and then snapshots and long
// backlogs.
class Distributor {
 public:
  using MismatchHandler = std::function<void(Downstream&, const Error&)>;

  // `on_hash_mismatch` must disconnect the downstream.
  Distributor(PublisherContext& context, FrameSource& frames, MismatchHandler on_hash_mismatch);

  // An admitted downstream is counted in its `tier` between these two calls.
  void add_to_tier(Downstream& downstream, Downstream::Tier tier);
  void remove_from_tier(Downstream& downstream);
  size_t get_tier_size(Downstream::Tier tier) const;
  size_t get_active_count() const {
    return get_tier_size(Downstream::Tier::kDaemons) + get_tier_size(Downstream::Tier::kClients);
  }
  Duration get_round_time() const { return rounds_.get_round_time(); }
  DeliveryMonitor& get_monitor() { return monitor_; }

  // Call when every downstream may lack something. Writes nothing before the next slice.
  void start_round();
  // Starts a round if the upstream's freshness has changed.
  void update_freshness();
  // Writes at once, unless the downstream is blocked.
  void send_frame(Downstream& downstream, Frame frame);
  // Serves the downstream in the next slice, whatever its interval.
  void resume_feed(Downstream& downstream);
  // As resume_feed(), unless the downstream has a write coming anyway.
  void request_service(Downstream& downstream);
  // As request_service(), after a short delay in which the next epoch may cause a write.
  void request_deferred_service(const Downstream& downstream) { deferred_ids_.push_back(downstream.id); }
  void schedule_slice();
  void run_slice();

 private:
  using SendQueue = DownstreamQueue<&Downstream::send_hook>;

  // Downstreams of one priority. Both queues are ordered by service_time, and `pending` precedes `idle`.
  struct Tier {
    Duration interval{};    // From the start of a round to that of the next.
    Duration slot_delay{};  // The same, at least, in a filtered tier.
    Duration write_spacing{};
    TimePoint start_time{};   // Of the latest round.
    TimePoint pacing_time{};  // No write of this tier is due earlier.
    size_t size = 0;
    SendQueue pending{};
    SendQueue idle{};

    bool is_round_open() const { return !pending.empty() && pending.front().service_time < start_time; }
    TimePoint get_due_time() const;
  };

  // They follow those of Downstream::Tier in `tiers_`.
  static constexpr size_t kFilteredClientsIndex = 4;
  static constexpr size_t kFilteredMirrorsIndex = 5;

  Tier& get_tier(const Downstream& downstream);
  Duration compute_slot_delay(const Tier& tier) const;
  // Returns the number of downstreams served.
  size_t serve_due(Tier& tier, size_t max_count, TimePoint now);
  void update_intervals();
  void add_backlog(Downstream& downstream);
  void serve_backlogs();
  void check_intervals(TimePoint now);
  void serve_downstream(Downstream& downstream, TimePoint now);
  void write_buffer(Downstream& downstream, TimePoint now);

  PublisherContext& context_;
  FrameSource& frames_;
  MismatchHandler on_hash_mismatch_;
  RoundController rounds_;
  DeliveryMonitor monitor_;
  std::array<Tier, 6> tiers_;
  // Each round makes every idle downstream pending, so one is idle if its `idle_round` has this value.
  uint64_t round_ = 1;
  SendQueue backlogged_;  // Downstreams that lack more than one write can carry.
  BasicTokenBucket<os::BootClock> backlog_bucket_;
  std::vector<DownstreamId> deferred_ids_;
  std::string buffer_;
  TimePoint check_time_;
  TimePoint slice_time_ = TimePoint::max();
};

}  // namespace clustermap::feed
