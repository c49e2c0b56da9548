#include "controller/auto_balancer.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/evidence.h"
#include "map/capacity_thresholds.h"
#include "map/flags.h"
#include "map/placement_inputs.h"

namespace clustermap::controller {
namespace {

// Plans use at most a tenth of one core.
constexpr int kIdleTimeFactor = 9;
// In PGs. A plan that can do nothing about a larger one is named in health.
constexpr double kMaxSilentDeviation = 2;
constexpr ServiceTime kMaxSilentPostponement = std::chrono::minutes(10);

balancer::Usage convert_usage(const RecordReader& records, const UsageModel& model) {
  balancer::Usage usage{balancer::compute_max_ratio(map::read_capacity_thresholds(records).move_limit_percent)};
  for (const auto& [id, daemon] : model.daemons)
    usage.daemons[id] = {static_cast<double>(daemon.projected_bytes), static_cast<double>(daemon.capacity_bytes)};
  for (const auto& [id, pool] : model.pools) usage.copy_bytes[id] = pool.copy_bytes;
  return usage;
}

// Returns the first flag `name`, of any scope, that `is_relevant` accepts.
const fb::Flag* find_flag(const RecordReader& records, std::string_view name, bool (*is_relevant)(const fb::Flag&)) {
  const fb::Flag* found_flag = nullptr;
  records.scan_records(map::make_flag_key(name, ""), {}, [&](std::string_view, std::string_view value) {
    const auto* flag = map::decode_record<fb::Flag>(value);
    if (flag != nullptr && is_relevant(*flag)) found_flag = flag;
    return found_flag == nullptr;
  });
  return found_flag;
}

}  // namespace

void AutoBalancer::add_epoch(const std::optional<std::vector<std::string_view>>& changed_keys, ServiceTime now) {
  if (changed_keys && std::ranges::none_of(*changed_keys, map::is_placement_key)) return;
  placement_epoch_ = state_.epoch;
  restart_interval(now);
}

void AutoBalancer::restart_interval(ServiceTime now) {
  next_plan_time_ = std::max(next_plan_time_, now + settings_.interval);
  ++interval_number_;
  step_body_.clear();
}

std::optional<AutoBalancer::Obstacle> AutoBalancer::find_obstacle(const PgAnalysis& analysis) const {
  for (const std::string_view name : map::kBalancerStopFlags) {
    if (const fb::Flag* flag = find_flag(state_.records, name, [](const fb::Flag&) { return true; })) {
      return Obstacle{fmt::format("the flag {} is set on {}", name, map::to_view(flag->scope())),
                      "unset that flag when it is no longer needed"};
    }
  }
  if (const auto* flag =
          find_flag(state_.records, "noout", [](const fb::Flag& entry) { return entry.is_maintenance(); }))
    return Obstacle{fmt::format("{} is in maintenance", map::to_view(flag->scope())), "finish the maintenance"};
  if (analysis.usage_model == nullptr || analysis.daemons.empty()) {
    return Obstacle{"the leader has no status reports",
                    "if the daemons send none, unset the flag autobalance and use `clustermapctl balance run --pause`"};
  }
  uint64_t unclean_count = 0;
  for (const auto& [id, pool] : analysis.pools)
    unclean_count +=
        uint64_t{pool.usage.degraded_count()} + pool.usage.inactive_count() + pool.usage.unreported_count();
  if (unclean_count == 0) return std::nullopt;
  return Obstacle{fmt::format("{} PGs are not clean", unclean_count),
                  "wait for their recovery; `clustermapctl pg list` names them"};
}

void AutoBalancer::advance_time(const PgAnalysis& analysis, ServiceTime now) {
  now_ = now;
  const bool is_enabled = state_.records.find_record(map::make_flag_key(map::kAutoBalanceFlag, "cluster")).has_value();
  obstacle_ = is_enabled ? find_obstacle(analysis) : std::nullopt;
  if (!is_enabled || obstacle_) {
    plan_obstacle_.reset();
    postponement_start_.reset();
    if (is_enabled) restart_interval(now);
    step_body_.clear();
    return;
  }
  if (!postponement_start_) postponement_start_ = std::max(now, next_plan_time_);
  const auto is_current = [this](const auto& entry) {
    return entry.second.usage.clean_count() == 0 || entry.second.clean_epoch >= placement_epoch_;
  };
  if (is_planning_ || now < next_plan_time_ || !analysis.usage_model->is_complete ||
      !std::ranges::all_of(analysis.pools, is_current)) {
    return;
  }
  is_planning_ = true;
  background_.run_task([records = state_.records, model = analysis.usage_model,
                        step_percent = settings_.step_percent] { return plan_step(records, *model, step_percent); },
                       [this, start_time = now, interval_number = interval_number_](Step step) {
                         is_planning_ = false;
                         next_plan_time_ = std::max(
                             next_plan_time_,
                             now_ + std::max<ServiceTime>(settings_.interval, kIdleTimeFactor * (now_ - start_time)));
                         if (interval_number == interval_number_) check_step(std::move(step));
                       });
}

AutoBalancer::Step AutoBalancer::plan_step(const RecordReader& records, const UsageModel& model,
                                           uint32_t step_percent) {
  const auto plan = balancer::plan_balance(
      records, convert_usage(records, model),
      {.step_ratio = step_percent / 100.0, .max_step_change_count = kMaxStepChangeCount, .plans_later_steps = false});
  if (!plan) return {.obstacle = Obstacle{plan.error().message, "use `clustermapctl balance run --pool`"}};
  if (plan->step_changes.empty() && plan->blocked_pin_count > 0) {
    return {.obstacle = Obstacle{
                fmt::format("{} pinned PGs fit on no daemons that obey their pool's rule", plan->blocked_pin_count),
                "add capacity or failure domains"}};
  }
  if (plan->step_changes.empty() && plan->deviation > kMaxSilentDeviation) {
    return {.obstacle = Obstacle{fmt::format("a daemon is {:.1f} PGs from its share, and no move that fits lowers that",
                                             plan->deviation),
                                 "add capacity, or split large PGs as `clustermapctl pool advise` recommends"}};
  }
  Step step;
  nlohmann::json commands = nlohmann::json::array();
  for (const balancer::OverrideChange& change : plan->step_changes) {
    nlohmann::json& command = commands.emplace_back(nlohmann::json{{"type", "override.balance"},
                                                                   {"pool", change.pool_name},
                                                                   {"pg", change.pg},
                                                                   {"if_version", change.previous_version}});
    pb::Write& write = *step.writes.Add();
    write.set_key(map::make_override_key(change.pool_id, change.pg));
    if (change.daemons.empty()) continue;
    command["daemons"] = change.daemons;
    write.set_value(balancer::encode_override(change));
  }
  if (commands.empty()) return step;
  step.body = nlohmann::json{{"type", "batch"}, {"commands", std::move(commands)}}.dump(
      -1, ' ', false, nlohmann::json::error_handler_t::replace);
  return step;
}

void AutoBalancer::check_step(Step step) {
  postponement_start_.reset();
  plan_obstacle_ = std::move(step.obstacle);
  if (step.body.empty()) return;
  auto on_answer = [this, body = std::move(step.body), interval_number = interval_number_](const auto& answer) {
    if (!answer || interval_number != interval_number_) return;
    if (!answer->risk.empty()) {
      plan_obstacle_ = Obstacle{answer->risk, "it plans again by itself; if this lasts, add capacity"};
      return;
    }
    step_body_ = body;
    step_permit_ = answer->evidence;
    step_deadline_ = now_ + abi::kEvidenceLifetime / 2;
  };
  guard_.judge_command([writes = std::move(step.writes)] { return writes; }, /*is_preview=*/false,
                       std::move(on_answer));
}

CommandBodies AutoBalancer::list_steps() const {
  return step_body_.empty() || now_ >= step_deadline_ ? CommandBodies() : CommandBodies{step_body_};
}

std::vector<pb::ReplicaStatus::Warning> AutoBalancer::list_warnings() const {
  std::optional<Obstacle> obstacle = obstacle_ ? obstacle_ : plan_obstacle_;
  if (!obstacle && postponement_start_ && now_ - *postponement_start_ > kMaxSilentPostponement) {
    obstacle = Obstacle{
        fmt::format("daemons, pools or overrides change more often than every {} s", settings_.interval.count()),
        "`clustermapctl epoch list` shows the changes"};
  }
  if (!obstacle) return {};
  pb::ReplicaStatus::Warning warning;
  warning.set_code("balancer_waiting");
  warning.set_message("the balancer waits, because " + obstacle->reason);
  warning.set_remedy(obstacle->remedy);
  return {warning};
}

}  // namespace clustermap::controller
