#include "client/daemon/heartbeats.h"

#include <fmt/core.h>

namespace clustermap::client {
namespace {

// Another thread may have held the log's mutex at a fork().
feed::HeartbeatLog& get_own_log(Subscription& subscription) {
  subscription.require_own_process();
  subscription.require_daemon();
  return subscription.get_heartbeats();
}

}  // namespace

std::vector<DaemonId> list_witness_daemons(Subscription& subscription) {
  return get_own_log(subscription).list_witness_daemons(subscription.get_map().get_state().contents.records);
}

int64_t read_heartbeat_clock() { return os::BootClock::now().time_since_epoch().count(); }

bool record_heartbeat(Subscription& subscription, DaemonId peer_id, int64_t send_time_ns, bool is_answered) {
  feed::HeartbeatLog& log = get_own_log(subscription);
  const feed::TimePoint now = os::BootClock::now();
  const feed::TimePoint send_time{feed::Duration(send_time_ns)};
  if (send_time_ns <= 0 || send_time > now) {
    throw ClientError(get_name(ErrorCode::kInvalidArgument),
                      fmt::format("send_time_ns is {}, which start_heartbeat() has not returned", send_time_ns));
  }
  return log.record_heartbeat(subscription.get_map().get_state().contents.records, peer_id, send_time, is_answered,
                              now);
}

bool has_witness_lease(Subscription& subscription) {
  return get_own_log(subscription).has_lease(subscription.get_map().get_state().contents.records, os::BootClock::now());
}

uint64_t get_witness_sequence(const Subscription& subscription) {
  subscription.require_daemon();
  return map::WitnessSet(subscription.get_map().get_state().contents.records).get_sequence();
}

}  // namespace clustermap::client
