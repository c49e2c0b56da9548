#pragma once

#include "replica/context.h"

namespace clustermap::replica {

// Removes the epochs and results that Settings::retention no longer keeps. It plans each step through
// Host::read_history(), so a stalled disk does not stall the Node, and runs one step at a time.
class HistoryTrimmer {
 public:
  // `on_trimmed` is called after each step, whose effect on the store's state the owner must write.
  HistoryTrimmer(const Context& context, store::History& history, std::function<void()> on_trimmed)
      : context_(context), history_(history), on_trimmed_(std::move(on_trimmed)) {}

  // Starts a step if one is due. It may finish before this returns.
  void start_due_step();
  // See store::Retention. It expires unless it is repeated.
  void set_oldest_needed_epoch(EpochNumber epoch);

 private:
  const Context& context_;
  store::History& history_;
  std::function<void()> on_trimmed_;
  Duration next_step_time_{};            // The maximum during a step.
  EpochNumber oldest_needed_epoch_ = 0;  // Until the first request after a start, any epoch may be needed.
  Duration needed_epoch_time_ = context_.now;
};

}  // namespace clustermap::replica
