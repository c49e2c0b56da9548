#include "controller/batch_schedule.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/error_code.h"

namespace clustermap::controller {

CommandBodies BatchSchedule::select_batch(const CommandBodies& pending, ServiceTime now, const Evidence& evidence) {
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

  CommandBodies batch = is_batch_due(new_bodies.size(), now, evidence) ? std::move(new_bodies) : std::move(due_retries);
  std::multimap<uint32_t, std::string> faulted_bodies;  // By the number of faults.
  std::erase_if(batch, [&](const std::string& body) {
    const auto retry = retries_.find(body);
    const bool has_faulted = retry != retries_.end() && retry->second.fault_count > 0;
    if (has_faulted) faulted_bodies.emplace(retry->second.fault_count, body);
    return has_faulted;
  });
  for (auto& [fault_count, body] : faulted_bodies) batch.push_back(std::move(body));
  batch.resize(std::min(batch.size(), max_batch_size_));
  for (const std::string& body : batch) {
    Retry& retry = retries_[body];
    retry.delay = kRetryBackoff.get_next_delay(retry.delay);
    retry.time = now + duration_cast<ServiceTime>(retry.delay);
  }
  return batch;
}

void BatchSchedule::record_answers(const CommandBodies& bodies,
                                   const google::protobuf::RepeatedPtrField<pb::SubmitAnswer>& answers) {
  for (int index = 0; index < answers.size(); ++index) {
    const pb::CommandError& error =
        answers[index].has_refused() ? answers[index].refused() : answers[index].result().error();
    const auto retry = error.code().empty() ? retries_.end() : retries_.find(bodies[index]);
    if (retry == retries_.end()) continue;
    if (error.has_fault()) ++retry->second.fault_count;
    if (error.code() == ErrorCode::kFuelUnderestimated && retry->second.fault_count == 0) retry->second = {};
  }
}

void BatchSchedule::record_reported_batch(ServiceTime start_time) {
  reported_interval_starts_.push_front(start_time);
  if (reported_interval_starts_.size() > kReportedBatchSpans.size()) reported_interval_starts_.pop_back();
}

ServiceTime BatchSchedule::get_next_interval_start(const Evidence& evidence) const {
  ServiceTime start_time = interval_end_time_;
  if (!evidence.first_report_time) return start_time;
  for (size_t index = 0; index < reported_interval_starts_.size(); ++index) {
    start_time = std::max(start_time, reported_interval_starts_[index] + kReportedBatchSpans[index]);
  }
  // The last batch of a burst that began under another leader waits until the reports count again.
  const bool ends_inherited_burst = reported_interval_starts_.size() == kReportedBatchSpans.size() &&
                                    reported_interval_starts_.back() <= leadership_start_ &&
                                    leadership_start_ < reported_interval_starts_.back() + kReportedBatchSpans.back();
  return ends_inherited_burst ? std::max(start_time, leadership_start_ + kTakeoverDelay) : start_time;
}

bool BatchSchedule::is_batch_due(size_t new_count, ServiceTime now, const Evidence& evidence) {
  if (new_count == 0) {
    first_pending_time_.reset();
    has_oversized_batch_ = false;
    return false;
  }
  if (!has_oversized_batch_) {
    first_pending_time_ = first_pending_time_.value_or(now);
    const ServiceTime gather_end_time = *first_pending_time_ + (evidence.is_conclusive ? ServiceTime() : kGatherDelay);
    const ServiceTime earliest_start_time = get_next_interval_start(evidence);
    if (now < std::max(gather_end_time, earliest_start_time)) return false;
    // An older report was held back by a delay of its own, which shifts the whole burst.
    const bool has_recent_report = evidence.first_report_time && *evidence.first_report_time > now - kBatchInterval;
    const ServiceTime cause_time = has_recent_report ? *evidence.first_report_time : *first_pending_time_;
    const ServiceTime start_time = std::max({earliest_start_time, cause_time, now - kBatchInterval});
    interval_end_time_ = start_time + kBatchInterval;
    if (evidence.first_report_time) record_reported_batch(start_time);
    first_pending_time_.reset();
  }
  has_oversized_batch_ = new_count > max_batch_size_;
  return true;
}

}  // namespace clustermap::controller
