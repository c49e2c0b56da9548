// The routes that ask relays about their subscribers.
#include <fmt/format.h>

#include "gateway/routes/routes.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

class SessionCollector final : public RelayQueries::Collector {
 public:
  SessionCollector(Services& services, ExchangePtr exchange)
      : services_(services), exchange_(std::move(exchange)), awaited_processes_(services.relays.get_processes()) {}

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    awaited_processes_.erase(process_id);
    answers_.try_emplace(process_id, answer);
    return false;
  }

  // The minimum wait is for a relay process that started after the last poll.
  bool check_completion(net::Clock::duration elapsed_time) override {
    const bool has_all_answers = awaited_processes_.empty() && !answers_.empty();
    if (elapsed_time < (has_all_answers ? 15ms : 1000ms)) return false;
    const auto& members = services_.replica.get_status().members();
    Json fields = describe_state(services_.replica.get_state(), exchange_->is_stale);
    fields["complete"] = has_all_answers && std::all_of(members.begin(), members.end(),
                                                        [](const auto& member) { return member.reachable(); });
    services_.background.run_task(std::bind_front(render_sessions, std::move(fields), std::move(answers_)),
                                  exchange_->send_response);
    return true;
  }

 private:
  using Answers = std::map<RelayQueries::ProcessId, pb::RelayAnswer>;

  static Response render_sessions(Json fields, const Answers& answers) {
    Json::array_t items;
    fields["truncated"] = false;
    for (const auto& [process_id, answer] : answers) {
      if (answer.truncated()) fields["truncated"] = true;
      for (const pb::RelayAnswer::Session& session : answer.sessions()) {
        items.push_back(
            {session.has_daemon_id() ? Json{"daemon_id", session.daemon_id()} : Json{"client", session.client_name()},
             {"instance_id", session.instance_id()},
             {"address", session.address()},
             {"epoch", session.epoch()},
             {"connected_at_ms", session.connected_at_ms()},
             {"member_id", process_id.first}});
        if (!session.agent_host().empty()) items.back()["agent"] = session.agent_host();
        if (!session.relay_name().empty()) items.back()["relay"] = session.relay_name();
      }
    }
    return make_json_response(make_page(std::move(fields), std::move(items), 0));
  }

  Services& services_;
  ExchangePtr exchange_;
  std::set<RelayQueries::ProcessId> awaited_processes_;
  Answers answers_;
};

using DaemonInstances = std::map<DaemonId, std::string>;

// The latest instance of each daemon that has not confirmed a barrier.
struct UnconfirmedDaemons {
  DaemonInstances up;
  DaemonInstances down;  // A daemon that is marked down may still be running.
};

// A record that does not decode is left out, as it is from placement. So is a daemon that has never booted.
UnconfirmedDaemons list_booted_daemons(const RecordSet& records) {
  UnconfirmedDaemons daemons;
  records.scan_records(map::kDaemonPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    if (daemon == nullptr || (!daemon->up() && daemon->up_from_epoch() == 0)) return true;
    DaemonInstances& instances = daemon->up() ? daemons.up : daemons.down;
    instances.emplace_hint(instances.end(), daemon->id(), map::to_view(daemon->instance_id()));
    return true;
  });
  return daemons;
}

Json list_ids(const DaemonInstances& instances) {
  Json ids = Json::array();
  for (const auto& [id, instance_id] : instances) ids.push_back(id);
  return ids;
}

// Waits for the daemons that are up at the request. One that boots later learns that it is up only from a later
// epoch, so it holds the barrier's epoch before it serves anything.
class BarrierCollector final : public RelayQueries::Collector {
 public:
  BarrierCollector(const EpochState& state, ExchangePtr exchange, EpochNumber epoch, std::chrono::milliseconds timeout,
                   UnconfirmedDaemons daemons)
      : state_(state),
        exchange_(std::move(exchange)),
        epoch_(epoch),
        timeout_(timeout),
        pending_instances_(std::move(daemons.up)),
        down_instances_(std::move(daemons.down)) {}

  bool add_answer(const RelayQueries::ProcessId& /*process_id*/, const pb::RelayAnswer& answer) override {
    for (const pb::RelayAnswer::Session& session : answer.sessions()) {
      for (DaemonInstances* instances : {&pending_instances_, &down_instances_}) {
        const auto entry = instances->find(session.daemon_id());
        if (entry != instances->end() && entry->second == session.instance_id()) instances->erase(entry);
      }
    }
    if (pending_instances_.empty()) send_outcome();
    return pending_instances_.empty();
  }

  bool check_completion(net::Clock::duration elapsed_time) override {
    if (std::exchange(checked_epoch_, state_.epoch) != state_.epoch) {
      std::erase_if(pending_instances_, [this](const auto& entry) {
        const auto* daemon = map::find_decoded<fb::Daemon>(state_.records, map::make_daemon_key(entry.first));
        const bool is_up = daemon != nullptr && daemon->up() && map::to_view(daemon->instance_id()) == entry.second;
        if (!is_up) down_instances_.insert(entry);
        return !is_up;
      });
    }
    if (!pending_instances_.empty() && elapsed_time < timeout_) return false;
    send_outcome();
    return true;
  }

 private:
  void send_outcome() const {
    Json body = describe_state(state_, false);
    body.update({{"barrier_epoch", epoch_},
                 {"reached", pending_instances_.empty()},
                 {"pending_daemons", list_ids(pending_instances_)},
                 {"unconfirmed_down_daemons", list_ids(down_instances_)}});
    if (pending_instances_.empty()) return exchange_->send_response(make_json_response(body));
    body["error"] = {{"code", "barrier_timeout"},
                     {"message", fmt::format("{} up daemons did not confirm epoch {} within {} ms",
                                             pending_instances_.size(), epoch_, timeout_.count())},
                     {"retryable", true}};
    exchange_->send_response(make_json_response(body, 504));
  }

  const EpochState& state_;
  ExchangePtr exchange_;
  EpochNumber epoch_;
  std::chrono::milliseconds timeout_;
  EpochNumber checked_epoch_ = 0;
  DaemonInstances pending_instances_;
  DaemonInstances down_instances_;
};

void start_query(Services& services, const Exchange& exchange, const pb::RelayQuery& query,
                 std::unique_ptr<RelayQueries::Collector> collector) {
  if (const Status status = services.relays.start_query(query, std::move(collector)); !status) {
    send_error(exchange, status.error());
  }
}

void start_barrier(Services& services, const ExchangePtr& exchange, EpochNumber epoch,
                   std::chrono::milliseconds timeout) {
  const EpochState& state = services.replica.get_state();
  services.background.run_task(
      std::bind_front(list_booted_daemons, state.records),
      [&services, &state, exchange, epoch, timeout](UnconfirmedDaemons daemons) {
        pb::RelayQuery query;
        query.set_barrier_epoch(epoch);
        start_query(services, *exchange, query,
                    std::make_unique<BarrierCollector>(state, exchange, epoch, timeout, std::move(daemons)));
      });
}

}  // namespace

void handle_list_sessions(Services& services, const ExchangePtr& exchange) {
  pb::RelayQuery query;
  query.set_sessions_of_client(exchange->parameters["client"]);
  start_query(services, *exchange, query, std::make_unique<SessionCollector>(services, exchange));
}

void handle_barrier(Services& services, const ExchangePtr& exchange) {
  // On a stale map, daemons that are up could be missing.
  if (exchange->is_stale) throw make_no_quorum_error();
  const EpochState& state = services.replica.get_state();
  if (!exchange->parameters.contains("epoch")) throw_invalid_parameter("epoch", "is required");
  const EpochNumber epoch = parse_integer("epoch", exchange->parameters["epoch"], 0, state.epoch);
  const std::chrono::milliseconds timeout(find_integer(exchange->parameters, "timeout_ms", 1, 60'000).value_or(10'000));
  services.replica.send_request(make_epochs_request(kMaxInteger, 1),
                                [&services, exchange, epoch, timeout](const pb::ReplicaEvent& reply) {
                                  if (reply.has_error())
                                    return exchange->send_response(make_error_response(*exchange, 503, reply.error()));
                                  // An epoch before the parent of the oldest one may belong to a history that a restore
                                  // discarded.
                                  const EpochNumber oldest_epoch = reply.epochs().oldest_epoch();
                                  if (epoch != 0 && epoch + 1 < oldest_epoch)
                                    return exchange->send_response(make_trimmed_response(epoch, oldest_epoch));
                                  start_barrier(services, exchange, epoch, timeout);
                                });
}

}  // namespace clustermap::gateway
