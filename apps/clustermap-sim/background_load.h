#pragma once

#include <future>
#include <list>
#include <mutex>

#include "clustermap-sim/load_generator.h"
#include "clustermap-sim/workload.h"

namespace clustermap::sim {

// The measured load, and the second principal's burst, on threads of their own.
class BackgroundLoad {
 public:
  // Opens the connections and starts the load. `burst_access` is that of the second principal.
  BackgroundLoad(const Options& options, const ClusterAccess& access, const ClusterAccess& burst_access,
                 Workload workload);
  ~BackgroundLoad();

  TimeNs get_start_time() const { return start_time_; }
  uint64_t get_answer_count(CommandStatus status) const { return counters_[static_cast<size_t>(status)]; }
  // Returns once the connections are open and the change has started.
  void start_mass_change(MassChange kind);
  // The second principal sends `commands` on `writer_count` connections.
  void start_mass_change(MassChange kind, std::vector<Command> commands, size_t writer_count);
  bool has_open_mass_change() const { return open_mass_change_count_ > 0; }
  // Sends no further command.
  void stop_load() { end_time_ = 0; }
  bool is_finished() const;
  // True if a schedule has ended early, because its commands were late by more than the timeout before they were sent.
  bool has_abandoned_backlog() const { return has_abandoned_backlog_; }
  // Waits for every answer. Call it once.
  Commands take_commands();

 private:
  // One thread's share of the open-loop commands.
  struct Schedule {
    double rate = 0;  // Of commands.
    size_t max_outstanding_count = 0;
    uint32_t burst_batch_size = 0;  // 0 for the measured load.
    TimeNs start_offset = 0;
    // Unless 0, nothing is sent later than this after `start_offset`, even if it was scheduled earlier.
    TimeNs duration = 0;
  };

  static std::vector<Schedule> plan_schedules(const Options& options);
  CommandSource make_poisson_source(const Schedule& schedule, uint64_t seed);
  Command generate_command(uint32_t burst_batch_size);

  ClusterAccess burst_access_;
  TimeNs timeout_;
  std::atomic<int> open_mass_change_count_ = 0;
  std::atomic<bool> has_abandoned_backlog_ = false;
  std::mutex workload_mutex_;
  Workload workload_;
  TimeNs start_time_ = 0;
  std::atomic<TimeNs> end_time_ = 0;
  StatusCounters counters_{};
  std::list<LoadGenerator> generators_;
  std::vector<std::future<Commands>> results_;
};

}  // namespace clustermap::sim
