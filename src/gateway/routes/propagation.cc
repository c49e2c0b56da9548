// The routes that tell how long epochs take to reach the subscribers, and who lags.
#include <random>

#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

// Nobody answers for an agent that is not connected.
constexpr auto kAgentQueryTimeout = 500ms;

// Adds what the relays know to a page of the module's agent records.
class AgentCollector final : public RelayQueries::Collector {
 public:
  using ResponseHandler = decltype(Exchange::send_response);

  AgentCollector(Json page, ResponseHandler send_response, std::string_view absent_state)
      : page_(std::move(page)), send_response_(std::move(send_response)) {
    for (Json& item : page_["items"]) {
      item.update(
          {{"state", absent_state}, {"epoch", nullptr}, {"lag_ms", nullptr}, {"release", nullptr}, {"relay", nullptr}});
      pending_items_.emplace(item["host"].get<std::string>(), &item);
    }
  }

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    const std::string& relay_name = answer.agent_statuses().relay_name();
    for (const pb::AgentStatuses::Agent& agent : answer.agent_statuses().agents()) {
      const auto entry = pending_items_.find(agent.host());
      if (entry == pending_items_.end()) continue;
      entry->second->update({{"state", agent.state()},
                             {"epoch", agent.epoch()},
                             {"lag_ms", agent.lag_ms()},
                             {"release", agent.release().empty() ? "0.2" : agent.release()},
                             {"relay", relay_name.empty() ? make_member_relay_name(process_id.first) : relay_name}});
      // A silent connection may be one that the agent has left for another relay.
      if (agent.state() != "silent") pending_items_.erase(entry);
    }
    return check_completion({});
  }

  bool check_completion(net::Clock::duration elapsed_time) override {
    if (!pending_items_.empty() && elapsed_time < kAgentQueryTimeout) return false;
    send_response_(make_json_response(page_));
    return true;
  }

 private:
  Json page_;
  ResponseHandler send_response_;
  std::map<std::string, Json*> pending_items_;  // By host.
};

void add_agent_statuses(const QueryServices& services, const std::string& principal,
                        const AgentCollector::ResponseHandler& send_response, Response response) {
  if (response.status != 200) return send_response(std::move(response));
  Json page = Json::parse(response.body);
  if (page["items"].empty()) return send_response(std::move(response));
  pb::RelayQuery query;
  query.mutable_agents()->set_query_id(uint64_t{std::random_device()()} << 32 | std::random_device()());
  query.mutable_agents()->set_first_host(page["items"].front()["host"].get<std::string>());
  query.mutable_agents()->set_last_host(page["items"].back()["host"].get<std::string>());
  if (!services.relays.can_start_query(principal)) {
    AgentCollector(std::move(page), send_response, "unknown").check_completion(kAgentQueryTimeout);
    return;
  }
  const std::string_view absent_state = services.replica.get_status().quorum() ? "disconnected" : "unknown";
  std::ignore = services.relays.start_query(
      principal, std::move(query), std::make_unique<AgentCollector>(std::move(page), send_response, absent_state));
}

Json describe_propagation(const Propagation& propagation) {
  const pb::DeliveryStatus& status = propagation.status;
  const feed::DelayHistogram histogram(status);
  const auto describe_quantile = [&](double fraction) {
    return static_cast<double>(histogram.estimate_quantile(fraction) / 10us) / 100;
  };
  Json body{{"all_current", propagation.is_all_current()},
            {"subscriber_count", status.subscriber_count()},
            {"current_count", status.current_count()}};
  for (const auto& [kind, count] : propagation.unavailable_counts) body["unavailable_" + kind + "_count"] = count;
  body.update({{"p50_ms", describe_quantile(0.5)}, {"p99_ms", describe_quantile(0.99)}, {"slowest", Json::array()}});
  for (const pb::DeliveryStatus::Downstream& entry : status.slowest()) {
    body["slowest"].push_back(
        {{"kind", entry.kind()}, {"name", entry.name()}, {"state", entry.state()}, {"lag_ms", entry.lag_ms()}});
  }
  return body;
}

}  // namespace

void handle_list_agents(const QueryServices& services, const ExchangePtr& exchange) {
  exchange->send_response = std::bind_front(add_agent_statuses, std::ref(services), exchange->caller.principal,
                                            std::move(exchange->send_response));
  handle_query(services, exchange);
}

void collect_propagation(const SubscriberServices& services, bool is_stale, std::function<void(Propagation)> on_done) {
  services.background.run_task(
      [monitor = services.relays.get_propagation(),
       records = services.replica.has_records() ? services.replica.get_state().records : RecordSet(),
       member_id = services.config.member_id, is_stale,
       now = net::Clock::now()] { return monitor.collect_propagation(records, member_id, is_stale, now); },
      std::move(on_done));
}

void handle_get_propagation(const SubscriberServices& services, const ExchangePtr& exchange) {
  const Json state_fields = describe_state(services.replica.get_state(), exchange->is_stale);
  collect_propagation(services, exchange->is_stale, [exchange, state_fields](const Propagation& propagation) {
    Json body = state_fields;
    body.update(describe_propagation(propagation));
    exchange->send_response(make_json_response(body));
  });
}

}  // namespace clustermap::gateway
