#include "controller/batch_schedule.h"

#include <algorithm>
#include <utility>

namespace clustermap::controller {

CommandBodies BatchSchedule::select_batch(const CommandBodies& pending, ServiceTime now, bool is_complete) {
  CommandBodies new_bodies;
  CommandBodies due_retries;
  std::unordered_map<std::string, Retry> pending_retries;
  for (const std::string& body : pending) {
    auto retry = retries_.extract(body);
    if (!retry) new_bodies.push_back(body);
    if (retry && retry.mapped().time <= now) due_retries.push_back(body);
    pending_retries.insert(std::move(retry));
  }
  retries_ = std::move(pending_retries);

  CommandBodies batch =
      is_batch_due(new_bodies.size(), now, is_complete) ? std::move(new_bodies) : std::move(due_retries);
  batch.resize(std::min(batch.size(), kMaxBatchSize));
  for (const std::string& body : batch) {
    Retry& retry = retries_[body];
    retry.delay = kRetryBackoff.get_next_delay(retry.delay);
    retry.time = now + duration_cast<ServiceTime>(retry.delay);
  }
  return batch;
}

bool BatchSchedule::is_batch_due(size_t new_count, ServiceTime now, bool is_complete) {
  if (new_count > std::exchange(waiting_count_, new_count)) {
    if (now - std::exchange(last_arrival_time_, now) >= kQuietPeriod) gather_end_time_ = now + kGatherDelay;
  }
  const bool is_remainder = std::exchange(has_oversized_batch_, false);
  if (new_count == 0) return false;
  if (!is_remainder) {
    const ServiceTime last_batch_time = batch_times_.back();
    if (is_complete && gather_end_time_) gather_end_time_ = now;
    const ServiceTime gap = is_complete ? kCompleteBurstGap : kBurstGap;
    const ServiceTime due_time =
        gather_end_time_.value_or(std::min(last_arrival_time_ + gap, last_batch_time + kMaxBatchInterval));
    if (now < std::max({due_time, last_batch_time + kMinBatchInterval, batch_times_.front() + kFourBatchSpan})) {
      return false;
    }
    batch_times_ = {batch_times_[1], batch_times_[2], now};
    gather_end_time_.reset();
  }
  waiting_count_ -= std::min(new_count, kMaxBatchSize);
  has_oversized_batch_ = waiting_count_ > 0;
  return true;
}

}  // namespace clustermap::controller
