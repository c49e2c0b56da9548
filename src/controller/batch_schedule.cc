#include "controller/batch_schedule.h"

namespace clustermap::controller {

CommandBodies BatchSchedule::select_batch(const CommandBodies& pending, ServiceTime now) {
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

  if (new_bodies.empty()) {
    batch_time_.reset();
  } else if (!batch_time_) {
    batch_time_ = std::max(now + kGatherDelay, earliest_batch_time_);
  }
  CommandBodies batch = std::move(due_retries);
  if (batch_time_ && *batch_time_ <= now) {
    batch = std::move(new_bodies);
    earliest_batch_time_ = now + kMinBatchInterval;
    if (batch.size() <= kMaxBatchSize) batch_time_.reset();
  }
  batch.resize(std::min(batch.size(), kMaxBatchSize));
  for (const std::string& body : batch) {
    Retry& retry = retries_[body];
    retry.delay = kRetryBackoff.get_next_delay(retry.delay);
    retry.time = now + duration_cast<ServiceTime>(retry.delay);
  }
  return batch;
}

}  // namespace clustermap::controller
