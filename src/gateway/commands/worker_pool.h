#pragma once

#include <deque>
#include <vector>

#include "gateway/commands/fair_queue.h"
#include "replica_client/replica_client.h"
#include "worker_client/worker_client.h"

namespace clustermap::gateway {

// Returns the hash of the module that runs against `state`.
std::string get_active_module(const EpochState& state);

// Runs invocations on worker processes that map the gateway's records, in the order of a FairQueue.
class WorkerPool {
 public:
  // `state` must outlive the pool, and each change to it must be reported by refresh_records() or reload_records().
  WorkerPool(net::EventLoop& loop, const std::filesystem::path& module_directory, size_t worker_count,
             const ReplicaClient& replica);

  // `on_result` runs from the event loop, exactly once.
  void invoke(pb::Invocation invocation, ResultHandler on_result);
  void refresh_records();
  void reload_records();

  size_t get_queued_count() const { return queue_.get_queued_count(); }
  uint32_t get_restart_count() const;
  // True if the latest result came from the interpreter, and its module is still active.
  bool is_interpreting() const { return interpreted_module_ == get_active_module(state_); }

 private:
  struct Worker {
    std::unique_ptr<WorkerClient> client;
    std::optional<Batch> batch;  // Holds the unanswered jobs.
    EpochState state;            // What `batch` runs against, without the records.
    std::string active_module;
    net::Clock::time_point start_time;
  };

  void schedule_dispatch();
  void dispatch_batches();
  void handle_result(Worker& worker, const pb::InvocationResult& result);
  void handle_loss(Worker& worker, WorkerClient::Loss loss);
  void expire_jobs();
  void release_worker(Worker& worker);

  net::EventLoop& loop_;
  const ReplicaClient& replica_;
  const EpochState& state_ = replica_.get_state();
  FairQueue queue_;
  std::vector<Worker> workers_;
  net::Timer expiry_timer_;
  net::Timer backoff_timer_;
  std::optional<std::string> interpreted_module_;
  bool is_dispatch_scheduled_ = false;
};

}  // namespace clustermap::gateway
