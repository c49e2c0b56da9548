#pragma once

#include <atomic>
#include <deque>

#include "gateway/http/exchange.h"
#include "net/background_thread.h"
#include "records/record_set.h"

namespace clustermap::gateway {

// Computes one plan at a time on a thread of its own, because a plan would delay barriers on the shared one. The time
// of a plan grows with the map, and its caller may be gone, so a slow one is interrupted.
class Planner {
 public:
  // Runs on the planner's thread, so it must use only what it owns. A read of `records` throws once it is interrupted.
  using PlanFunction = std::function<Result<Response>(const RecordReader& records)>;
  using ResultHandler = std::function<void(Result<Response>)>;
  // Runs on the event loop when it is the plan's turn, and calls its argument once, so that only one plan at a time
  // fetches further inputs.
  using Preparation = std::function<void(std::function<void(Status)>)>;

  struct Timeouts {
    std::chrono::milliseconds contended = std::chrono::seconds(20);  // While another plan waits.
    std::chrono::milliseconds total = std::chrono::seconds(300);
  };

  Planner(net::EventLoop& loop, Timeouts timeouts) : timeouts_(timeouts), timer_(loop), thread_(loop) {}
  ~Planner() { is_interrupted_ = true; }

  // Returns `overloaded` if too many plans are in progress, unless `principal` has none of them.
  Status add_plan(const std::string& principal, RecordSet records, PlanFunction make_plan, ResultHandler on_result,
                  Preparation prepare = nullptr);

 private:
  struct Plan {
    std::string principal;
    RecordSet records;
    PlanFunction make_plan;
    ResultHandler on_result;
    Preparation prepare;
  };

  void start_plan();
  void run_plan();
  void finish_plan(std::optional<Result<Response>> result);
  Error make_interruption_error() const;

  const Timeouts timeouts_;
  std::deque<Plan> plans_;  // The first one is running.
  net::Clock::time_point start_time_;
  std::atomic<bool> is_interrupted_ = false;
  net::Timer timer_;
  net::BackgroundThread thread_;
};

}  // namespace clustermap::gateway
