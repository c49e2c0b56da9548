#include "relay/queries.h"

#include "map/keys.h"

namespace clustermap::relay {
namespace {

constexpr size_t kMaxListedSessions = 1000;

void answer_barrier(EpochNumber epoch, const SubscriberIndex& index, Distributor& distributor,
                    pb::RelayAnswer& answer) {
  for (Subscriber* daemon : index.find_by_key_prefix(map::kDaemonPrefix)) {
    if (daemon->held_epoch < epoch) {
      distributor.request_held_epoch(*daemon);
      continue;
    }
    pb::RelayAnswer::Session& session = *answer.add_sessions();
    session.set_daemon_id(*daemon->identity.daemon_id);
    session.set_instance_id(daemon->identity.instance_id);
    session.set_epoch(daemon->held_epoch);
  }
}

void list_sessions(const std::string& client_name, const SubscriberIndex& index, pb::RelayAnswer& answer) {
  std::vector<Subscriber*> subscribers = client_name.empty() ? index.find_by_key_prefix("", kMaxListedSessions + 1)
                                                             : index.find_affected(map::make_client_key(client_name));
  answer.set_truncated(subscribers.size() > kMaxListedSessions);
  if (answer.truncated()) subscribers.resize(kMaxListedSessions);
  for (const Subscriber* subscriber : subscribers) {
    pb::RelayAnswer::Session& session = *answer.add_sessions();
    if (subscriber->identity.daemon_id) session.set_daemon_id(*subscriber->identity.daemon_id);
    session.set_client_name(subscriber->identity.client_name);
    session.set_instance_id(subscriber->identity.instance_id);
    session.set_address(map::format_socket_address(subscriber->identity.address));
    session.set_epoch(subscriber->sent_epoch);
    session.set_connected_at_ms(subscriber->connected_at_ms);
  }
}

void report_metrics(const SubscriberIndex& index, const Counters& counters, pb::RelayAnswer& answer) {
  const std::initializer_list<std::pair<const char*, uint64_t>> metrics = {
      {"relay_processes", 1},
      {"relay_subscribers", index.get_subscriber_count()},
      {"relay_daemon_subscribers", index.get_daemon_count()},
      {"relay_writes_total", counters.write_count},
      {"relay_slowed_writes_total", counters.slowed_write_count},
      {"relay_sent_bytes_total", counters.sent_bytes},
      {"relay_admissions_total", counters.admission_count},
      {"relay_disconnects_total", counters.disconnect_count},
      {"relay_timeouts_total", counters.timeout_count},
      {"relay_snapshots_sent_total", counters.sent_snapshot_count},
      {"relay_snapshots_encoded_total", counters.encoded_snapshot_count},
      {"relay_notices_forwarded_total", counters.forwarded_notice_count},
      {"relay_notices_dropped_total", counters.dropped_notice_count},
  };
  for (const auto& [name, value] : metrics) (*answer.mutable_metrics())[name] = static_cast<double>(value);
}

}  // namespace

pb::RelayAnswer answer_query(const pb::RelayQuery& query, const SubscriberIndex& index, const Counters& counters,
                             Distributor& distributor) {
  pb::RelayAnswer answer;
  answer.set_query_id(query.query_id());
  if (query.has_barrier_epoch()) answer_barrier(query.barrier_epoch(), index, distributor, answer);
  if (query.has_sessions_of_client()) list_sessions(query.sessions_of_client(), index, answer);
  if (query.has_metrics()) report_metrics(index, counters, answer);
  return answer;
}

}  // namespace clustermap::relay
