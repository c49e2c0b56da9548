// The route /v1/fence-coverage.
#include "gateway/queries/fence_coverage.h"

#include <random>
#include <ranges>

#include "gateway/routes/routes.h"
#include "map/keys.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

// The agents of a lost host or site use all of this time.
constexpr auto kAgentTimeout = 500ms;
// Only a relay process that hangs on a reachable member uses all of this time.
constexpr auto kSessionTimeout = 3s;

// First asks for the address of each agent of the scope, and then for the sessions. The attachments of an agent have
// arrived once it has reported an epoch with the fence on the same path.
class CoverageCollector final : public RelayQueries::Collector {
 public:
  CoverageCollector(const SubscriberServices& services, ExchangePtr exchange, Json state_fields, FenceCoverage coverage)
      : services_(services),
        exchange_(std::move(exchange)),
        state_fields_(std::move(state_fields)),
        coverage_(std::move(coverage)) {}

  bool add_answer(const RelayQueries::ProcessId& process_id, const pb::RelayAnswer& answer) override {
    for (const pb::AgentStatuses::Agent& agent : answer.agent_statuses().agents()) {
      if (session_start_time_ || !coverage_.get_agent_hosts().contains(agent.host())) continue;
      coverage_.add_address(agent.host(), agent.address());
      if (agent.epoch() >= state_fields_["epoch"]) reached_hosts_.insert(agent.host());
    }
    if (answer.has_agent_statuses() || !answered_processes_.insert(process_id).second) return false;
    counter_.add_answer(process_id.first, answer);
    for (const pb::RelayAnswer::Session& session : answer.sessions()) coverage_.add_session(session);
    return false;
  }

  bool check_completion(net::Clock::duration elapsed_time) override {
    if (!session_start_time_) {
      if (reached_hosts_ == coverage_.get_agent_hosts() || elapsed_time >= kAgentTimeout)
        session_start_time_ = elapsed_time;
      return false;
    }
    const bool has_all_answers = std::ranges::includes(answered_processes_, services_.relays.get_processes()) &&
                                 counter_.list_silent_members(services_.replica.get_status()).empty();
    if (!has_all_answers && elapsed_time < *session_start_time_ + kSessionTimeout) return false;
    exchange_->send_response(make_json_response(describe_coverage()));
    return true;
  }

  void update_query(pb::RelayQuery& query) override {
    if (session_start_time_) {
      *query.mutable_sessions_from() = coverage_.get_origins();
      return;
    }
    // A relay answers each id once.
    query.mutable_agents()->set_query_id(uint64_t{std::random_device()()} << 32 | std::random_device()());
    query.mutable_agents()->set_first_host(*coverage_.get_agent_hosts().begin());
    query.mutable_agents()->set_last_host(*coverage_.get_agent_hosts().rbegin());
  }

 private:
  Json describe_coverage() const {
    const auto& instances = coverage_.get_unfenced_instances();
    Json body = state_fields_;
    body.update({{"covered", coverage_.is_scope_known() && coverage_.get_unlocated_count() == 0 && instances.empty()},
                 {"scope_known", coverage_.is_scope_known()},
                 {"fenced_count", coverage_.get_fenced_count()},
                 {"unfenced_count", instances.size()},
                 {"unfenced_instances", Json::array()},
                 {"unlocated_count", coverage_.get_unlocated_count()},
                 {"unlocated_clients", coverage_.get_unlocated_clients()}});
    for (const auto& [client, instance_id, host] : std::views::take(instances, FenceCoverage::kMaxListedCount)) {
      body["unfenced_instances"].push_back({{"client", client}, {"instance_id", instance_id}, {"host", host}});
    }
    return body;
  }

  const SubscriberServices& services_;
  ExchangePtr exchange_;
  Json state_fields_;
  FenceCoverage coverage_;
  std::set<std::string> reached_hosts_;
  std::optional<net::Clock::duration> session_start_time_;
  std::set<RelayQueries::ProcessId> answered_processes_;
  RelayProcessCounter counter_;
};

}  // namespace

void handle_get_fence_coverage(const SubscriberServices& services, const ExchangePtr& exchange) {
  const std::string scope = exchange->parameters["scope"];
  if ((!scope.starts_with("host:") && !scope.starts_with("site:")) ||
      !map::is_valid_name(scope.substr(scope.find(':') + 1)))
    throw_invalid_parameter("scope", "is required and must be host:NAME or site:NAME");
  const EpochState& state = services.replica.get_state();
  if (!state.records.find_record(map::make_location_fence_key(scope)))
    throw Error{ErrorCode::kNotFound, scope + " has no fence"};
  services.background.run_task(
      [records = state.records, scope] { return FenceCoverage(records, scope); },
      [&services, exchange, state_fields = describe_state(state, exchange->is_stale)](FenceCoverage coverage) {
        const Status status = services.relays.start_query(
            exchange->caller.principal, {},
            std::make_unique<CoverageCollector>(services, exchange, state_fields, std::move(coverage)));
        if (!status) send_error(*exchange, status.error());
      });
}

}  // namespace clustermap::gateway
