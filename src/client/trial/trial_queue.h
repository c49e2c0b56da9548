#pragma once

#include <functional>
#include <list>

#include "base/result.h"
#include "client/trial/trial_process.h"
#include "net/poller.h"

namespace clustermap::client {

// Runs independent trials, each in a helper of its own, without blocking the event loop. Not thread-safe.
class TrialQueue {
 public:
  struct Trial {
    std::function<pb::TrialRequest()> make_request;
    net::Clock::time_point deadline;
    // Takes `index_failed` if the helper crashed or looped, and `unavailable` if it lacked resources, was killed or has
    // passed `deadline`. A trial succeeds if the process can never run a helper: a daemon could otherwise not peer.
    // It is never called from add_trial().
    std::function<void(const Status&)> on_result;
  };

  // `program_descriptor` must outlive this object.
  TrialQueue(net::Poller& poller, int program_descriptor) : poller_(poller), program_descriptor_(program_descriptor) {}
  TrialQueue(const TrialQueue&) = delete;

  void add_trial(Trial trial);
  // Ends all trials without a result.
  void cancel_trials();

 private:
  struct RunningTrial {
    RunningTrial(net::Poller& event_poller, int program_descriptor)
        : poller(event_poller), process(program_descriptor) {}
    ~RunningTrial();

    net::Poller& poller;
    TrialProcess process;
    bool has_started = process.is_running();
    net::Poller::Timer deadline_timer{poller};
    std::function<void(const Status&)> on_result;
  };
  using Position = std::list<RunningTrial>::iterator;

  void schedule_start();
  void start_next_trial();
  void continue_trial(Position trial);
  void finish_trial(Position trial, TrialResult result);

  net::Poller& poller_;
  int program_descriptor_;
  net::Poller::Timer start_timer_{poller_};
  std::list<Trial> waiting_trials_;
  std::list<RunningTrial> running_trials_;
};

}  // namespace clustermap::client
