#pragma once

#include <deque>
#include <functional>
#include <set>

#include "feed/freshness.h"
#include "protocol/canary.pb.h"
#include "protocol/epoch_codec.h"

namespace clustermap::relay {

// Passes a replica's epochs on once the member's canary has indexed them. The canary receives each epoch at the same
// time as the gate, so only its verdict is on the path. Epochs that it has not passed are never released one by one:
// the next that it passes is released with a merged delta. Does no I/O.
class CanaryGate {
 public:
  using Verdict = pb::CanaryEvent::Verdict;
  // During each call, get_state() is the released epoch.
  struct Handlers {
    std::function<void()> on_snapshot;
    std::function<void(const pb::EpochDelta& delta)> on_delta;
    // Epochs were withheld. `merged_delta` has all their changes, and is null if a snapshot must replace it.
    std::function<void(const pb::EpochDelta* merged_delta)> on_gap;
  };

  explicit CanaryGate(Handlers handlers) : handlers_(std::move(handlers)) {}

  // `delta` is null for a snapshot. `confirmation_time` is that of the replica's previous epoch.
  void add_epoch(const EpochState& state, const pb::EpochDelta* delta, feed::TimePoint confirmation_time);
  void handle_verdict(const Verdict& verdict);
  // Releases `state`, which precedes the added epochs, unless an epoch has been released. It is never confirmed.
  void release_last_good_epoch(EpochState state);
  // Calls `on_done` once every epoch that was added is released, or the canary holds the feed, or end_waits() is called
  // with a later time than `now`.
  void wait_for_release(feed::TimePoint now, std::function<void()> on_done);
  void end_waits(feed::TimePoint start_time);

  const EpochState& get_state() const { return state_; }
  // The newest epoch that was added, or nullptr if it is released.
  const EpochState* get_withheld_state() const { return pending_.empty() ? nullptr : &pending_.back().state; }
  // Takes the confirmation time of the replica's newest epoch, and returns that of get_state().
  feed::TimePoint get_confirmation_time(feed::TimePoint newest_time) const {
    return pending_.empty() ? newest_time : confirmation_time_;
  }
  // Whether the canary has passed these epochs and the one before them.
  bool has_passed_epochs(EpochNumber first_epoch, EpochNumber last_epoch) const {
    return first_epoch > verdict_.base_epoch() && last_epoch <= verdict_.epoch();
  }

 private:
  struct PendingEpoch {
    EpochState state;
    std::optional<pb::EpochDelta> delta;
    feed::TimePoint previous_confirmation_time;
    size_t byte_count;
  };
  // The epochs after get_state() that will not be released.
  struct Gap {
    std::set<std::string> keys;
    size_t byte_count = 0;  // Of `keys`.
    bool has_all_keys = true;
  };
  struct Waiter {
    EpochNumber epoch;
    feed::TimePoint start_time;
    std::function<void()> on_done;
  };

  void release_epochs();
  PendingEpoch pop_epoch();
  void extend_gap(const PendingEpoch& epoch);
  void release_epoch(PendingEpoch epoch);
  std::optional<pb::EpochDelta> merge_gap(const Gap& gap, const RecordSet& previous) const;

  Handlers handlers_;
  Verdict verdict_;
  EpochState state_;
  feed::TimePoint confirmation_time_ = feed::kNeverConfirmed;  // Of `state_`, while an epoch is pending.
  std::deque<PendingEpoch> pending_;                           // Not empty while there is a gap.
  size_t pending_bytes_ = 0;
  std::optional<Gap> gap_;
  std::deque<Waiter> waiters_;
};

}  // namespace clustermap::relay
