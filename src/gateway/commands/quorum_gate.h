#pragma once

#include <vector>

#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Holds requests for the first 750 ms after quorum is lost, so that an election fails none. Later requests learn at
// once that there is no quorum.
class QuorumGate {
 public:
  QuorumGate(net::EventLoop& loop, ReplicaClient& replica) : replica_(replica), election_timer_(loop) {}

  // Calls `callback` at once, unless quorum was just lost.
  void wait_for_election(net::Callback callback);
  // As ReplicaClient::wait_for_read_barrier(), but may call `handler` at once.
  void wait_for_read_barrier(ReplicaClient::BarrierHandler handler);
  // Must be called when the replica's status changes.
  void handle_status();

 private:
  void release_waiters();

  ReplicaClient& replica_;
  net::Timer election_timer_;
  std::vector<net::Callback> waiters_;
  bool has_quorum_ = false;
};

}  // namespace clustermap::gateway
