#include "gateway/commands/fair_queue.h"

#include <algorithm>

#include "base/backoff.h"

namespace clustermap::gateway {
namespace {

constexpr size_t kMaxBatchBytes = 64 << 10;
constexpr uint64_t kJobOverheadFuel = 2000;
constexpr Backoff kCrashBackoff{std::chrono::milliseconds(5), std::chrono::milliseconds(250)};

}  // namespace

void FairQueue::push_job(Job job) {
  const pb::Command& command = job.invocation.command();
  const bool is_read = job.invocation.operation() != pb::Invocation::ADMIT;
  Flow& flow = flows_[{command.principal(), is_read, !is_read && command.is_priority()}];
  if (flow.jobs.empty()) flow.virtual_time = std::max(flow.virtual_time, virtual_time_);
  flow.jobs.push_back(std::move(job));
}

std::optional<Batch> FairQueue::take_batch(size_t idle_worker_count, net::Clock::time_point now) {
  decltype(flows_)::pointer next = nullptr;
  for (auto& entry : flows_) {
    const auto& [id, flow] = entry;
    const size_t occupied_count =
        (id.is_read ? read_worker_count_ : flow.worker_count) + (flow.has_faulted ? faulting_worker_count_ : 0);
    if (flow.jobs.empty() || now < flow.resume_time || idle_worker_count < (occupied_count == 0 ? 1 : 2)) continue;
    if (next == nullptr || flow.virtual_time < next->second.virtual_time) next = &entry;
  }
  if (next == nullptr) return std::nullopt;

  auto& [id, flow] = *next;
  virtual_time_ = std::max(virtual_time_, flow.virtual_time);
  ++flow.worker_count;
  if (id.is_read) ++read_worker_count_;
  if (flow.has_faulted) ++faulting_worker_count_;
  // The cost of a read does not predict that of the next one.
  const size_t max_job_count = id.is_read ? 1 : std::max<size_t>(1, kBatchFuel / flow.fuel_per_job);
  Batch batch{.flow_id = id, .follows_fault = flow.has_faulted};
  for (size_t size = 0; !flow.jobs.empty() && batch.jobs.size() < max_job_count && size < kMaxBatchBytes;) {
    size += flow.jobs.front().invocation.command().body().size();
    batch.jobs.push_back(std::move(flow.jobs.front()));
    flow.jobs.pop_front();
  }
  batch.initial_job_count = batch.jobs.size();
  return batch;
}

void FairQueue::requeue_jobs(Batch& batch) {
  std::move(batch.jobs.rbegin(), batch.jobs.rend(), std::front_inserter(flows_.at(batch.flow_id).jobs));
  batch.jobs.clear();
}

void FairQueue::finish_batch(const Batch& batch, net::Clock::duration worker_time) {
  Flow& flow = flows_.at(batch.flow_id);
  flow.virtual_time += worker_time;
  flow.is_recently_used = true;
  flow.fuel_per_job = batch.has_crashed ? kBatchFuel : kJobOverheadFuel + batch.fuel_used / batch.initial_job_count;
  if (batch.has_crashed) {
    flow.resume_time = net::Clock::now() + flow.crash_backoff;
    flow.crash_backoff = kCrashBackoff.get_next_delay(flow.crash_backoff);
  } else {
    flow.crash_backoff = {};
  }
  --flow.worker_count;
  if (batch.flow_id.is_read) --read_worker_count_;
  if (batch.follows_fault) --faulting_worker_count_;
  flow.has_faulted = batch.has_crashed || batch.has_trapped;
}

std::vector<Job> FairQueue::take_expired_jobs(net::Clock::time_point now) {
  std::vector<Job> expired;
  for (auto& [id, flow] : flows_) {
    for (; !flow.jobs.empty() && flow.jobs.front().deadline <= now; flow.jobs.pop_front()) {
      expired.push_back(std::move(flow.jobs.front()));
    }
  }
  return expired;
}

void FairQueue::remove_idle_flows() {
  std::erase_if(flows_, [](const auto& entry) {
    const Flow& flow = entry.second;
    return !flow.is_recently_used && flow.jobs.empty() && flow.worker_count == 0;
  });
  for (auto& [id, flow] : flows_) flow.is_recently_used = false;
}

size_t FairQueue::get_queued_count() const {
  size_t count = 0;
  for (const auto& [id, flow] : flows_) count += flow.jobs.size();
  return count;
}

}  // namespace clustermap::gateway
