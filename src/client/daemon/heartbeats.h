#pragma once

#include <vector>

#include "client/subscription/subscription.h"

// The heartbeat functions that the C and C++ interfaces share. See client.h. They are thread-safe, and throw
// `forbidden` for a client and `forked` in a child of fork().
namespace clustermap::client {

std::vector<DaemonId> list_witness_daemons(Subscription& subscription);
// Returns the `send_time_ns` of a heartbeat that is sent now.
int64_t read_heartbeat_clock();
// Returns true if the caller must now run send_witness_changes() on the daemon's notices.
// Throws `invalid_argument` if read_heartbeat_clock() cannot have returned `send_time_ns`.
bool record_heartbeat(Subscription& subscription, DaemonId peer_id, int64_t send_time_ns, bool is_answered);
bool has_witness_lease(Subscription& subscription);
uint64_t get_witness_sequence(const Subscription& subscription);

}  // namespace clustermap::client
