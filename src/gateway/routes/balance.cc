// The routes that plan the next step of the balancer, a drain or a fill.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "balancer/balancer.h"
#include "balancer/reweight_plan.h"
#include "gateway/routes/routes.h"
#include "module/map_limits.h"

namespace clustermap::gateway {
namespace {

constexpr uint64_t kDefaultStepPercent = 5;

Json describe_movement(std::span<const balancer::PoolMovement> pools) {
  Json::array_t items;
  for (const balancer::PoolMovement& pool : pools) {
    Json::array_t changes;
    for (const auto& [id, count] : pool.copy_changes) changes.push_back({{"id", uint32_t{id}}, {"count", count}});
    items.push_back({{"pool", pool.pool_name},
                     {"copy_count", pool.copy_count},
                     {"move_count", pool.moved_count},
                     {"moved_pg_count", pool.moved_pg_count},
                     {"copy_changes", std::move(changes)}});
  }
  return items;
}

void append_override_commands(Json::array_t& commands, std::span<const balancer::OverrideChange> changes) {
  for (const balancer::OverrideChange& change : changes) {
    Json& command = commands.emplace_back(Json{{"type", change.daemons.empty() ? "override.remove" : "override.set"},
                                               {"pool", change.pool_name},
                                               {"pg", change.pg},
                                               {"if_version", change.previous_version}});
    if (!change.daemons.empty()) command["daemons"] = change.daemons;
    if (change.is_pinned) command["pinned"] = true;
  }
}

Json describe_plan(const balancer::ReweightPlan& plan) {
  Json::array_t commands;
  // A large step takes several batches, and a new weight would return the PGs of the unchanged overrides.
  append_override_commands(commands, plan.step_override_changes);
  for (const balancer::WeightChange& change : plan.step_changes) {
    Json& command =
        commands.emplace_back(Json{{"type", "daemon.reweight"},
                                   {"id", uint32_t{change.id}},
                                   {"weight", static_cast<double>(change.weight) / module::kWeightUnitsPerTib}});
    if (change.is_draining) command["draining"] = true;
  }
  return {{"movement", describe_movement(plan.movement)},
          {"step_movement", describe_movement(plan.step_movement)},
          {"is_repair", plan.is_repair},
          {"commands", std::move(commands)}};
}

Json describe_plan(const balancer::BalancePlan& plan) {
  Json::array_t commands;
  append_override_commands(commands, plan.step_changes);
  const auto round_deviation = [](double deviation) { return std::round(deviation * 100) / 100; };
  return {{"copy_count", plan.copy_count},
          {"move_count", plan.move_count},
          {"deviation", round_deviation(plan.deviation)},
          {"final_deviation", round_deviation(plan.final_deviation)},
          {"step_move_count", plan.step_move_count},
          {"step_movement", describe_movement(plan.step_movement)},
          {"commands", std::move(commands)}};
}

// Calls `make_plan` with the records and the step ratio on the planner's thread.
void serve_plan(const PlanServices& services, const ExchangePtr& exchange, const auto& make_plan) {
  const uint64_t step_percent =
      find_integer(exchange->parameters, "step_percent", 1, 100).value_or(kDefaultStepPercent);
  const EpochState& state = services.replica.get_state();
  const Status status = services.planner.add_plan(
      exchange->caller.principal, state.records,
      [fields = describe_state(state, exchange->is_stale), step_percent,
       make_plan](const RecordReader& records) mutable -> Result<Response> {
        const auto plan = make_plan(records, static_cast<double>(step_percent) / 100);
        if (!plan) return plan.error();
        fields.update(describe_plan(*plan));
        return make_json_response(fields);
      },
      [exchange](Result<Response> response) {
        response ? exchange->send_response(*std::move(response)) : send_error(*exchange, response.error());
      });
  if (!status) send_error(*exchange, status.error());
}

}  // namespace

void handle_plan_balance(const PlanServices& services, const ExchangePtr& exchange) {
  serve_plan(services, exchange, &balancer::plan_balance);
}

void handle_plan_reweight(const PlanServices& services, const ExchangePtr& exchange) {
  std::set<DaemonId> ids;
  for (const absl::string_view text : absl::StrSplit(exchange->parameters["daemons"], ',')) {
    ids.emplace(parse_integer("daemons", std::string(text), 0, module::kMaxDaemonId));
  }
  double weight_tib = 0;
  if (!absl::SimpleAtod(exchange->parameters["weight"], &weight_tib) ||
      !(weight_tib >= 0 && weight_tib <= module::kMaxWeightTib)) {
    throw_invalid_parameter("weight", "must be a number of TiB from 0 to " + std::to_string(module::kMaxWeightTib));
  }
  serve_plan(
      services, exchange,
      [ids = std::vector(ids.begin(), ids.end()), weight = std::llround(weight_tib * module::kWeightUnitsPerTib)](
          const RecordReader& records, double step_ratio) {
        return balancer::plan_reweight(records, ids, weight, step_ratio);
      });
}

}  // namespace clustermap::gateway
