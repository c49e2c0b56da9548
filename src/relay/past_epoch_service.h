#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "relay/distributor.h"
#include "replica_client/replica_client.h"

namespace clustermap::relay {

// Answers get_past_epoch from the replica's store. One request at a time reaches the replica, whatever the number of
// subscribers.
class PastEpochService {
 public:
  PastEpochService(ReplicaClient& replica, ConnectionTable& connections, Distributor& distributor)
      : replica_(replica), connections_(connections), distributor_(distributor) {}

  // Returns `overloaded` if too many requests are unanswered.
  Status request_epoch(Subscriber& subscriber, EpochNumber epoch);

 private:
  struct Request {
    SubscriberId subscriber_id;
    EpochNumber epoch;
  };

  void fetch_next_epoch();
  Subscriber* find_requester(const Request& request) const;
  Status send_answer(Subscriber& subscriber, EpochNumber epoch, pb::ReplicaEvent& reply);

  ReplicaClient& replica_;
  ConnectionTable& connections_;
  Distributor& distributor_;
  std::deque<Request> requests_;  // The first is at the replica.
  // Shared with the deleters of the answers, which may outlive this object.
  std::shared_ptr<size_t> unsent_bytes_ = std::make_shared<size_t>(0);
};

}  // namespace clustermap::relay
