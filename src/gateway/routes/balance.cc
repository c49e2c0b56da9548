// The route that plans the balancer's next step.
#include "balancer/balancer.h"
#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

constexpr size_t kMaxPlanCount = 4;
constexpr uint64_t kDefaultStepPercent = 5;

Json describe_plan(const balancer::BalancePlan& plan) {
  Json::array_t commands;
  for (const balancer::OverrideChange& change : plan.step_changes) {
    Json& command = commands.emplace_back(Json{{"type", change.daemons.empty() ? "override.remove" : "override.set"},
                                               {"pool", change.pool_name},
                                               {"pg", change.pg},
                                               {"if_version", change.previous_version}});
    if (!change.daemons.empty()) command["daemons"] = change.daemons;
  }
  const auto round_deviation = [](double deviation) { return std::round(deviation * 100) / 100; };
  return {{"copy_count", plan.copy_count},
          {"move_count", plan.move_count},
          {"deviation", round_deviation(plan.deviation)},
          {"final_deviation", round_deviation(plan.final_deviation)},
          {"step_move_count", plan.step_move_count},
          {"commands", std::move(commands)}};
}

}  // namespace

void handle_plan_balance(Services& services, const ExchangePtr& exchange) {
  const uint64_t step_percent =
      find_integer(exchange->parameters, "step_percent", 1, 100).value_or(kDefaultStepPercent);
  if (services.plan_count >= kMaxPlanCount) {
    throw Error{ErrorCode::kOverloaded, std::to_string(kMaxPlanCount) + " balance plans are already in progress"};
  }
  ++services.plan_count;
  const EpochState& state = services.replica.get_state();
  services.planner.run_task(
      [records = state.records, fields = describe_state(state, exchange->is_stale),
       step_percent]() mutable -> Result<Response> {
        const auto plan = balancer::plan_balance(records, static_cast<double>(step_percent) / 100);
        if (!plan) return plan.error();
        fields.update(describe_plan(*plan));
        return make_json_response(fields);
      },
      [&services, exchange](Result<Response> response) {
        --services.plan_count;
        response ? exchange->send_response(*std::move(response)) : send_error(*exchange, response.error());
      });
}

}  // namespace clustermap::gateway
