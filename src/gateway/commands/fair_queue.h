#pragma once

#include <deque>
#include <map>
#include <optional>

#include "net/event_loop.h"
#include "protocol/worker.pb.h"
#include "records/epoch_state.h"

namespace clustermap::gateway {

// `result` is null if no worker answered in time. `state` has the epoch and the hash of what the module read, but no
// records: they would keep a replaced generation of the store in memory.
using ResultHandler =
    std::function<void(pb::Invocation& invocation, const pb::InvocationResult* result, const EpochState& state)>;

struct Job {
  pb::Invocation invocation;
  ResultHandler on_result;
  net::Clock::time_point deadline;
};

// A flow is the priority commands, the other commands, or the reads and previews, of one principal.
struct FlowId {
  std::string principal;
  bool is_read = false;
  bool is_priority = false;

  auto operator<=>(const FlowId&) const = default;
};

// Jobs of one flow that occupy one worker.
struct Batch {
  FlowId flow_id;
  std::deque<Job> jobs;
  size_t initial_job_count = 0;
  uint64_t fuel_used = 0;
  bool has_crashed = false;    // A job crashed the worker process.
  bool has_trapped = false;    // The module faulted on a job.
  bool follows_fault = false;  // The flow's previous batch crashed or trapped.
};

// Decides which jobs an idle worker runs next: those of the flow that has used the least worker time. The last idle
// worker is not given to a principal whose commands already occupy one, nor to reads if any read occupies one, nor to
// a flow that has just faulted if any such flow occupies one, so slow flows leave a worker for the others. Does no I/O.
// See journal/admission-and-fairness.md.
class FairQueue {
 public:
  void push_job(Job job);
  std::optional<Batch> take_batch(size_t idle_worker_count, net::Clock::time_point now = net::Clock::now());
  // Moves the jobs that remain in `batch` to the front of their flow.
  void requeue_jobs(Batch& batch);
  // Must be called once for each batch taken. Consecutive crashes suspend the flow, with exponential backoff.
  void finish_batch(const Batch& batch, net::Clock::duration worker_time);
  std::vector<Job> take_expired_jobs(net::Clock::time_point now);
  // Discards the usage history of the flows that have been idle since the previous call.
  void remove_idle_flows();
  size_t get_queued_count() const;

 private:
  // A few milliseconds of a worker. Elapsed time cannot size a batch: it includes scheduling delays, which do not
  // decrease with the batch, so batches would shrink to one job on a busy machine.
  static constexpr uint64_t kBatchFuel = 1'000'000;

  struct Flow {
    std::deque<Job> jobs;
    net::Clock::duration virtual_time{};
    uint64_t fuel_per_job = kBatchFuel;
    net::Clock::duration crash_backoff{};
    net::Clock::time_point resume_time;
    size_t worker_count = 0;
    bool has_faulted = false;  // In its latest batch.
    bool is_recently_used = false;
  };

  std::map<FlowId, Flow> flows_;
  net::Clock::duration virtual_time_{};  // Of the flow served last. A flow saves no credit while it is idle.
  size_t read_worker_count_ = 0;
  size_t faulting_worker_count_ = 0;  // Of the batches with `follows_fault`.
};

}  // namespace clustermap::gateway
