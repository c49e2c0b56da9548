#pragma once

#include <optional>

#include "relay/epoch_history.h"
#include "relay/settings.h"
#include "replica_client/replica_client.h"

namespace clustermap::relay {

// Fetches the deltas that precede the relay's own snapshot, so that subscribers resume across a restart of the relay.
class HistoryLoader {
 public:
  // `on_done` also runs if the replica has no such deltas or the request fails.
  HistoryLoader(ReplicaClient& replica, const Settings& settings, EpochHistory& history, net::Callback on_done)
      : replica_(replica), settings_(settings), history_(history), on_done_(std::move(on_done)) {}

  // Abandons a load that is in progress.
  void start_loading();

 private:
  void request_deltas(EpochNumber first_epoch);
  // Returns the first epoch of the next request, or nullopt if there is none.
  std::optional<EpochNumber> add_deltas(EpochNumber first_epoch, const pb::ReplicaEvent::Epochs& epochs);

  ReplicaClient& replica_;
  const Settings& settings_;
  EpochHistory& history_;
  net::Callback on_done_;
  uint64_t load_number_ = 0;
  EpochNumber last_epoch_ = 0;
  std::optional<EpochHistory> loaded_;
};

}  // namespace clustermap::relay
