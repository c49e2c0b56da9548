// The routes that plan the next step of the balancer, a drain or a fill, or the PG counts of pools.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "balancer/balancer.h"
#include "balancer/pg_count_advice.h"
#include "balancer/reweight_plan.h"
#include "gateway/routes/routes.h"
#include "map/capacity_thresholds.h"
#include "module/indexes.h"
#include "module/map_limits.h"

namespace clustermap::gateway {
namespace {

constexpr uint64_t kDefaultStepPercent = 5;
constexpr uint64_t kMaxCopiesPerDaemon = 500;

double round_hundredths(double value) { return std::round(value * 100) / 100; }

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
  append_override_commands(commands, plan.step.earlier_changes);
  for (const balancer::WeightChange& change : plan.step.weight_changes) {
    Json& command =
        commands.emplace_back(Json{{"type", "daemon.reweight"},
                                   {"id", uint32_t{change.id}},
                                   {"weight", static_cast<double>(change.weight) / module::kWeightUnitsPerTib}});
    if (change.is_draining) command["draining"] = true;
  }
  append_override_commands(commands, plan.step.later_changes);
  Json fields{{"movement", describe_movement(plan.movement)},
              {"step_movement", describe_movement(plan.step.movement)},
              {"is_repair", plan.is_repair},
              {"commands", std::move(commands)}};
  if (plan.overflow) {
    fields["overflow"] = {{"id", uint32_t{plan.overflow->id}},
                          {"used_percent", round_hundredths(100 * plan.overflow->used_ratio)},
                          {"limit_percent", std::lround(100 * plan.overflow->max_ratio)}};
  }
  return fields;
}

Json describe_plan(const balancer::BalancePlan& plan) {
  Json::array_t commands;
  append_override_commands(commands, plan.step_changes);
  return {{"copy_count", plan.copy_count},
          {"move_count", plan.move_count},
          {"counts_bytes", plan.counts_bytes},
          {"deviation", round_hundredths(plan.deviation)},
          {"final_deviation", round_hundredths(plan.final_deviation)},
          {"primary_change_count", plan.primary_change_count},
          {"primary_deviation", round_hundredths(plan.primary_deviation)},
          {"final_primary_deviation", round_hundredths(plan.final_primary_deviation)},
          {"blocked_pin_count", plan.blocked_pin_count},
          {"step_move_count", plan.step_move_count},
          {"step_movement", describe_movement(plan.step_movement)},
          {"commands", std::move(commands)}};
}

Json describe_plan(const std::vector<balancer::PgCountAdvice>& pools) {
  Json::array_t items;
  for (const balancer::PgCountAdvice& pool : pools) {
    items.push_back({{"pool", pool.pool_name},
                     {"pg_count", pool.pg_count},
                     {"recommended_pg_count", pool.recommended_pg_count},
                     {"ideal_pg_count", pool.ideal_pg_count},
                     {"daemon_count", pool.daemon_count},
                     {"data_percent", round_hundredths(100 * pool.data_ratio)},
                     {"reason", pool.reason}});
  }
  return {{"pools", std::move(items)}};
}

balancer::Usage decode_usage(const RecordReader& records, const pb::ControllerAnswer& answer) {
  std::map<std::string_view, PoolId> pool_ids;
  for (const fb::Pool* pool : balancer::list_pools(records)) pool_ids[map::to_view(pool->name())] = pool->id();
  balancer::Usage usage{balancer::compute_max_ratio(map::read_capacity_thresholds(records).move_limit_percent)};
  for (const pb::DaemonUsage& daemon : answer.daemons()) {
    usage.daemons[daemon.id()] = {static_cast<double>(daemon.projected_bytes()),
                                  static_cast<double>(daemon.capacity_bytes())};
  }
  for (const pb::PoolUsage& pool : answer.pools()) {
    if (const auto id = pool_ids.find(pool.name()); id != pool_ids.end())
      usage.copy_bytes[id->second].assign(pool.pg_copy_bytes().begin(), pool.pg_copy_bytes().end());
  }
  return usage;
}

// Returns null if this member has no leader, so that the plan has to do without status reports.
Planner::Preparation make_usage_fetch(const PlanServices& services, const Exchange& exchange,
                                      std::shared_ptr<pb::ControllerAnswer> destination) {
  const auto* totals = map::find_decoded<fb::Totals>(services.replica.get_state().records, module::kTotalsKey);
  if (exchange.is_stale) return nullptr;
  // The controller has a daemon's first report before the map shows it.
  const bool needs_answer = totals != nullptr && totals->reporting_count() > 0;
  return [&services, needs_answer, destination = std::move(destination)](std::function<void(Status)> on_done) {
    pb::ControllerQuery query;
    query.set_lists_usage(true);
    query.set_lists_pg_bytes(true);
    services.controller.start_query(std::move(query), [destination, needs_answer, on_done = std::move(on_done)](
                                                          Result<pb::ControllerAnswer> answer) {
      if (!answer) return on_done(needs_answer ? answer.error() : Status());
      *destination = *std::move(answer);
      on_done({});
    });
  };
}

// Calls `make_plan` with the records and the usage on the planner's thread.
void serve_plan(const PlanServices& services, const ExchangePtr& exchange, const auto& make_plan) {
  const EpochState& state = services.replica.get_state();
  const auto answer = std::make_shared<pb::ControllerAnswer>();
  const Status status = services.planner.add_plan(
      exchange->caller.principal, state.records,
      [fields = describe_state(state, exchange->is_stale), answer,
       make_plan](const RecordReader& records) mutable -> Result<Response> {
        const auto plan = make_plan(records, decode_usage(records, *answer));
        if (!plan) return plan.error();
        fields.update(describe_plan(*plan));
        return make_json_response(fields);
      },
      [exchange](Result<Response> response) {
        response ? exchange->send_response(*std::move(response)) : send_error(*exchange, response.error());
      },
      make_usage_fetch(services, *exchange, answer));
  if (!status) send_error(*exchange, status.error());
}

double get_step_ratio(const Parameters& parameters) {
  return static_cast<double>(find_integer(parameters, "step_percent", 1, 100).value_or(kDefaultStepPercent)) / 100;
}

std::optional<std::string> find_pool_name(const Parameters& parameters) {
  const auto name = parameters.find("pool");
  if (name == parameters.end()) return std::nullopt;
  if (!map::is_valid_name(name->second)) throw_invalid_parameter("pool", "must be the name of a pool");
  return name->second;
}

balancer::BalanceOptions::Goal get_goal(const Parameters& parameters) {
  using Goal = balancer::BalanceOptions::Goal;
  const auto name = parameters.find("by");
  if (name == parameters.end() || name->second == "bytes") return Goal::kBytes;
  if (name->second == "pgs") return Goal::kPgs;
  if (name->second == "primaries") return Goal::kPrimaries;
  throw_invalid_parameter("by", "must be bytes, pgs or primaries");
}

}  // namespace

void handle_plan_balance(const PlanServices& services, const ExchangePtr& exchange) {
  const Parameters& parameters = exchange->parameters;
  const balancer::BalanceOptions options{get_step_ratio(parameters), get_goal(parameters), find_pool_name(parameters)};
  serve_plan(services, exchange, [options](const RecordReader& records, const balancer::Usage& usage) {
    return balancer::plan_balance(records, usage, options);
  });
}

void handle_advise_pg_counts(const PlanServices& services, const ExchangePtr& exchange) {
  const Parameters& parameters = exchange->parameters;
  balancer::AdviceOptions options{find_pool_name(parameters)};
  options.copies_per_daemon =
      find_integer(parameters, "copies_per_daemon", 1, kMaxCopiesPerDaemon).value_or(options.copies_per_daemon);
  if (const auto percent = find_integer(parameters, "data_percent", 1, 100)) {
    if (!options.pool_name) throw_invalid_parameter("data_percent", "needs pool");
    options.data_ratio = static_cast<double>(*percent) / 100;
  }
  serve_plan(services, exchange, [options](const RecordReader& records, const balancer::Usage& usage) {
    return balancer::advise_pg_counts(records, usage, options);
  });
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
      [ids = std::vector(ids.begin(), ids.end()), weight = std::llround(weight_tib * module::kWeightUnitsPerTib),
       step_ratio = get_step_ratio(exchange->parameters)](const RecordReader& records, const balancer::Usage& usage) {
        return balancer::plan_reweight(records, usage, ids, weight, step_ratio);
      });
}

}  // namespace clustermap::gateway
