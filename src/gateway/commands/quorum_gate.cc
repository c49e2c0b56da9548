#include "gateway/commands/quorum_gate.h"

namespace clustermap::gateway {
namespace {

constexpr std::chrono::milliseconds kElectionTimeout{750};

}  // namespace

void QuorumGate::wait_for_election(net::Callback callback) {
  if (!election_timer_.is_pending()) return callback();
  waiters_.push_back(std::move(callback));
}

void QuorumGate::wait_for_read_barrier(ReplicaClient::BarrierHandler handler) {
  wait_for_election([this, handler = std::move(handler)] {
    if (!has_quorum_) return handler(false);
    replica_.wait_for_read_barrier(handler);
  });
}

void QuorumGate::handle_status() {
  if (has_quorum_ == replica_.get_status().quorum()) return;
  has_quorum_ = !has_quorum_;
  if (has_quorum_) return release_waiters();
  election_timer_.start_once(kElectionTimeout, [this] { release_waiters(); });
}

void QuorumGate::release_waiters() {
  election_timer_.cancel();
  for (const net::Callback& waiter : std::exchange(waiters_, {})) waiter();
}

}  // namespace clustermap::gateway
