#pragma once

#include "feed/held_epochs.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Polls every member's relays for the epochs that their daemons hold. A new epoch makes each storage host answer, so
// the poller asks for one in rounds whose length grows with the fleet, and the number of barriers does not matter.
class HeldEpochPoller {
 public:
  struct Demand {
    EpochNumber oldest_epoch;  // That an up daemon still has to confirm, if there is one.
    EpochNumber newest_epoch;
    feed::Duration max_interval;
    size_t daemon_count;
  };

  explicit HeldEpochPoller(ReplicaClient& replica) : replica_(replica) { discard_pending_answers(); }

  // Sends a query if one is due, and returns the time of the next.
  feed::TimePoint poll_relays(const Demand& demand, feed::TimePoint now);
  // Returns nothing for an answer to another query.
  std::vector<feed::HeldEpoch> decode_answer(const pb::RoutedMessage::Address& source, const pb::RelayAnswer& answer);
  void discard_pending_answers();

 private:
  ReplicaClient& replica_;
  feed::HeldEpochDecoder decoder_;
  uint64_t query_id_ = 0;
  EpochNumber round_epoch_ = 0;
  feed::TimePoint round_start_time_{};
  feed::TimePoint poll_time_{};
};

}  // namespace clustermap::gateway
