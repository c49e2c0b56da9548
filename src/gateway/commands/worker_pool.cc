#include "gateway/commands/worker_pool.h"

#include <algorithm>

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

constexpr auto kJobTimeout = 10s;
constexpr auto kBackoffCheckInterval = 5ms;

// The module has only the upper bound of the cluster time, by which a token to rotate may have expired too early.
bool relies_on_uncertain_time(const pb::InvocationResult& result, const ReplicaClient& replica) {
  return result.error().code() == ErrorCode::kFailedPrecondition && result.error().field().ends_with("ttl_seconds") &&
         !replica.is_time_certain();
}

pb::InvocationResult make_uncertain_time_refusal() {
  pb::InvocationResult result;
  result.set_verdict(pb::InvocationResult::CONFLICT);
  pb::CommandError& error = *result.mutable_error();
  error.set_code(get_name(ErrorCode::kUnavailable));
  error.set_message(
      "the members' clocks are unknown or disagree, and the token to rotate may have expired; retry, and correct any "
      "clock that health reports as clock_skew");
  error.set_retryable(true);
  return result;
}

pb::InvocationResult make_sandbox_failure(const std::string& stage, const std::string& module_hash) {
  pb::InvocationResult result;
  result.set_verdict(pb::InvocationResult::FAULT);
  pb::CommandError& error = *result.mutable_error();
  error.set_code(get_name(ErrorCode::kFault));
  error.set_message("the worker process crashed while it ran this request");
  pb::Fault& fault = *error.mutable_fault();
  fault.set_stage(stage);
  fault.set_kind("sandbox_failure");
  fault.set_module_hash(module_hash);
  fault.set_detail(error.message());
  return result;
}

}  // namespace

std::string get_active_module(const EpochState& state) {
  return std::string(state.records.find_record(kModuleHashKey).value_or(""));
}

WorkerPool::WorkerPool(net::EventLoop& loop, const std::filesystem::path& module_directory, size_t worker_count,
                       const ReplicaClient& replica)
    : loop_(loop), replica_(replica), workers_(worker_count), expiry_timer_(loop), backoff_timer_(loop) {
  for (Worker& worker : workers_) {
    worker.client = std::make_unique<WorkerClient>(
        loop, module_directory,
        WorkerClient::Handlers{
            .get_records = [this] { return state_.records; },
            .on_result = [this, &worker](const pb::InvocationResult& result) { handle_result(worker, result); },
            .on_loss = [this, &worker](WorkerClient::Loss loss) { handle_loss(worker, loss); },
        });
  }
  expiry_timer_.start_periodic(1s, [this] { expire_jobs(); });
}

void WorkerPool::invoke(pb::Invocation invocation, ResultHandler on_result) {
  queue_.push_job({std::move(invocation), std::move(on_result), net::Clock::now() + kJobTimeout});
  schedule_dispatch();
}

void WorkerPool::refresh_records() {
  for (Worker& worker : workers_) worker.client->refresh_records(0);
}

void WorkerPool::reload_records() {
  for (Worker& worker : workers_) {
    worker.client->reload_records();
    if (worker.batch) release_worker(worker);
  }
}

uint32_t WorkerPool::get_restart_count() const {
  uint32_t count = 0;
  for (const Worker& worker : workers_) count += worker.client->get_restart_count();
  return count;
}

void WorkerPool::schedule_dispatch() {
  if (!std::exchange(is_dispatch_scheduled_, true)) loop_.post([this] { dispatch_batches(); });
}

void WorkerPool::dispatch_batches() {
  is_dispatch_scheduled_ = false;
  size_t idle_count = std::ranges::count_if(workers_, [](const Worker& worker) { return !worker.batch; });
  for (Worker& worker : workers_) {
    if (worker.batch) continue;
    worker.batch = queue_.take_batch(idle_count--);
    if (!worker.batch) break;
    worker.state.epoch = state_.epoch;
    worker.state.hash = state_.hash;
    worker.active_module = get_active_module(state_);
    worker.start_time = net::Clock::now();
    const int64_t timestamp_ms = replica_.get_cluster_time_ms();
    for (Job& job : worker.batch->jobs) {
      job.invocation.set_epoch(state_.epoch + 1);
      job.invocation.set_timestamp_ms(timestamp_ms);
      worker.client->invoke(job.invocation);
    }
  }
  if (queue_.get_queued_count() > 0 && !backoff_timer_.is_pending()) {
    backoff_timer_.start_once(kBackoffCheckInterval, [this] { schedule_dispatch(); });
  }
}

void WorkerPool::handle_result(Worker& worker, const pb::InvocationResult& result) {
  interpreted_module_ = worker.client->is_interpreting() ? std::optional(worker.active_module) : std::nullopt;
  worker.batch->fuel_used += result.fuel_used();
  worker.batch->has_trapped |= result.verdict() == pb::InvocationResult::FAULT;
  std::deque<Job>& jobs = worker.batch->jobs;
  if (!jobs.empty()) {  // Otherwise this answers the probe of handle_loss().
    std::optional<pb::InvocationResult> refusal;
    if (relies_on_uncertain_time(result, replica_)) refusal = make_uncertain_time_refusal();
    jobs.front().on_result(jobs.front().invocation, refusal ? &*refusal : &result, worker.state);
    jobs.pop_front();
  }
  if (jobs.empty()) release_worker(worker);
}

void WorkerPool::handle_loss(Worker& worker, WorkerClient::Loss loss) {
  if (!worker.batch) return;
  std::deque<Job>& jobs = worker.batch->jobs;
  if (jobs.empty()) return release_worker(worker);
  if (loss == WorkerClient::Loss::kFaulted) {
    worker.batch->has_crashed = true;
    const pb::InvocationResult result = make_sandbox_failure(worker.client->get_fault_stage(), worker.active_module);
    jobs.front().on_result(jobs.front().invocation, &result, worker.state);
    jobs.pop_front();
  }
  queue_.requeue_jobs(*worker.batch);
  schedule_dispatch();
  // The flow occupies the worker until its replacement answers a probe, so no other flow waits for the restart.
  pb::Invocation probe;
  probe.set_operation(pb::Invocation::QUERY);
  worker.client->invoke(probe);
}

void WorkerPool::expire_jobs() {
  const auto now = net::Clock::now();
  for (Worker& worker : workers_) {
    if (!worker.batch || worker.batch->jobs.empty() || worker.batch->jobs.front().deadline > now) continue;
    worker.client->restart_executor();
    release_worker(worker);
  }
  for (Job& job : queue_.take_expired_jobs(now)) job.on_result(job.invocation, nullptr, state_);
  queue_.remove_idle_flows();
}

void WorkerPool::release_worker(Worker& worker) {
  queue_.requeue_jobs(*worker.batch);
  queue_.finish_batch(*worker.batch, net::Clock::now() - worker.start_time);
  worker.batch.reset();
  schedule_dispatch();
}

}  // namespace clustermap::gateway
