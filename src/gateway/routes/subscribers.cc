// The route that asks relays for their subscribers.
#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

class SessionCollector final : public RelayQueries::Collector {
 public:
  SessionCollector(const SubscriberServices& services, ExchangePtr exchange)
      : services_(services), exchange_(std::move(exchange)), awaited_processes_(services.relays.get_processes()) {}

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    awaited_processes_.erase(process_id);
    if (answers_.try_emplace(process_id, answer).second) counter_.add_answer(process_id.first, answer);
    return false;
  }

  // The minimum wait is for a relay process that started after the last poll.
  bool check_completion(net::Clock::duration elapsed_time) override {
    const bool has_all_answers = awaited_processes_.empty() && !answers_.empty() &&
                                 counter_.list_silent_members(services_.replica.get_status()).empty();
    if (elapsed_time < (has_all_answers ? 15ms : 1000ms)) return false;
    const auto& members = services_.replica.get_status().members();
    Json fields = describe_state(services_.replica.get_state(), exchange_->is_stale);
    fields["complete"] = has_all_answers && std::all_of(members.begin(), members.end(), [this](const auto& member) {
                           return member.reachable() && counter_.has_all_answers(member.id());
                         });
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

  const SubscriberServices& services_;
  ExchangePtr exchange_;
  std::set<RelayQueries::ProcessId> awaited_processes_;
  Answers answers_;
  RelayProcessCounter counter_;
};

}  // namespace

void handle_list_sessions(const SubscriberServices& services, const ExchangePtr& exchange) {
  pb::RelayQuery query;
  query.set_sessions_of_client(exchange->parameters["client"]);
  const Status status = services.relays.start_query(exchange->caller.principal, query,
                                                    std::make_unique<SessionCollector>(services, exchange));
  if (!status) send_error(*exchange, status.error());
}

}  // namespace clustermap::gateway
