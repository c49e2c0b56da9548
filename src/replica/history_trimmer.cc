#include "replica/history_trimmer.h"

namespace clustermap::replica {
namespace {

constexpr Duration kTrimInterval = std::chrono::seconds(1);
constexpr Duration kTrimStepInterval = std::chrono::milliseconds(5);
constexpr Duration kNeededEpochLifetime = std::chrono::minutes(10);

}  // namespace

void HistoryTrimmer::start_due_step() {
  if (context_.now < next_step_time_) return;
  store::Retention retention = context_.settings.retention;
  retention.expiry_time_ms = context_.clock.get_expiry_time_ms(context_.core.get_configuration()).value_or(0);
  if (context_.now < needed_epoch_time_ + kNeededEpochLifetime) retention.oldest_needed_epoch = oldest_needed_epoch_;
  next_step_time_ = Duration::max();
  const auto plan = std::make_shared<store::TrimPlan>();
  context_.host.read_history(
      history_, [plan, retention](const store::History& history) { *plan = history.plan_trimming(retention); },
      [this, plan] {
        history_.apply_trim_plan(*plan);
        on_trimmed_();
        next_step_time_ = context_.now + (history_.has_results_to_trim() ? kTrimStepInterval : kTrimInterval);
      });
}

void HistoryTrimmer::set_oldest_needed_epoch(EpochNumber epoch) {
  oldest_needed_epoch_ = epoch;
  needed_epoch_time_ = context_.now;
}

}  // namespace clustermap::replica
