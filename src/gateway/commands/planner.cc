#include "gateway/commands/planner.h"

#include <fmt/format.h>

#include <algorithm>

namespace clustermap::gateway {
namespace {

constexpr size_t kMaxPlanCount = 4;
constexpr std::chrono::milliseconds kTimeoutCheckInterval{100};

struct PlanInterruption {};

// Placing a PG reads its override, so each loop over the PGs passes through find_record().
class InterruptibleRecords final : public RecordReader {
 public:
  InterruptibleRecords(const RecordReader& records, const std::atomic<bool>& is_interrupted)
      : records_(records), is_interrupted_(is_interrupted) {}

  std::optional<std::string_view> find_record(std::string_view key) const override {
    if (is_interrupted_) throw PlanInterruption();
    return records_.find_record(key);
  }

  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override {
    if (is_interrupted_) throw PlanInterruption();
    records_.scan_records(prefix, first_key, visitor);
  }

 private:
  const RecordReader& records_;
  const std::atomic<bool>& is_interrupted_;
};

}  // namespace

Status Planner::add_plan(const std::string& principal, RecordSet records, PlanFunction make_plan,
                         ResultHandler on_result, Preparation prepare) {
  if (plans_.size() >= kMaxPlanCount && std::ranges::count(plans_, principal, &Plan::principal) > 0) {
    return Error{ErrorCode::kOverloaded, fmt::format("{} plans are already in progress", plans_.size())};
  }
  plans_.push_back({principal, std::move(records), std::move(make_plan), std::move(on_result), std::move(prepare)});
  if (plans_.size() == 1) start_plan();
  return {};
}

void Planner::start_plan() {
  const Preparation prepare = std::move(plans_.front().prepare);
  if (!prepare) return run_plan();
  prepare([this](const Status& status) { status ? run_plan() : finish_plan(status.error()); });
}

void Planner::run_plan() {
  is_interrupted_ = false;
  start_time_ = net::Clock::now();
  timer_.start_periodic(kTimeoutCheckInterval, [this] {
    if (net::Clock::now() - start_time_ >= (plans_.size() > 1 ? timeouts_.contended : timeouts_.total))
      is_interrupted_ = true;
  });
  Plan& plan = plans_.front();
  thread_.run_task(
      [this, records = std::move(plan.records),
       make_plan = std::move(plan.make_plan)]() -> std::optional<Result<Response>> {
        try {
          return make_plan(InterruptibleRecords(records, is_interrupted_));
        } catch (const PlanInterruption&) {
          return std::nullopt;
        }
      },
      std::bind_front(&Planner::finish_plan, this));
}

Error Planner::make_interruption_error() const {
  if (plans_.size() > 1) {
    return {ErrorCode::kOverloaded,
            fmt::format("the plan took over {} ms while another one waited; retry on another member",
                        timeouts_.contended.count())};
  }
  return {ErrorCode::kLimitExceeded,
          fmt::format("the pools have too many PGs for a plan within {} ms", timeouts_.total.count())};
}

void Planner::finish_plan(std::optional<Result<Response>> result) {
  timer_.cancel();
  plans_.front().on_result(result ? std::move(*result) : make_interruption_error());
  const std::string principal = std::move(plans_.front().principal);
  plans_.pop_front();
  // The principals take turns.
  const auto next = std::ranges::find_if(plans_, [&](const Plan& plan) { return plan.principal != principal; });
  std::rotate(plans_.begin(), next, plans_.end());
  if (!plans_.empty()) start_plan();
}

}  // namespace clustermap::gateway
