#pragma once

#include <optional>

#include "feed/publisher/context.h"
#include "feed/publisher/epoch_history.h"

namespace clustermap::feed {

// Fetches the deltas that precede the publisher's own snapshot, so that downstreams resume across its restart.
class HistoryLoader {
 public:
  // `on_done` also runs if the upstream has no such deltas, and early if requests keep failing, so that a publisher
  // without an upstream serves its snapshot. It may then run again.
  HistoryLoader(const PublisherContext& context, EpochHistory& history, std::function<void()> on_done)
      : context_(context), history_(history), on_done_(std::move(on_done)) {}

  // Abandons a load that is in progress.
  void start_loading();
  // Repeats a failed request when that is due. Call it periodically.
  void resume_loading(TimePoint now);

 private:
  void request_deltas();
  void schedule_retry();
  // Returns the first epoch of the next request, or nullopt if there is none.
  std::optional<EpochNumber> add_deltas(const pb::HistoryPage& epochs);

  const PublisherContext& context_;
  EpochHistory& history_;
  std::function<void()> on_done_;
  uint64_t load_number_ = 0;
  EpochNumber next_epoch_ = 0;
  EpochNumber last_epoch_ = 0;
  TimePoint progress_time_;
  TimePoint retry_time_ = TimePoint::max();
  std::optional<EpochHistory> loaded_;
};

}  // namespace clustermap::feed
