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
  bool has_open_mass_change() const { return open_mass_change_count_ > 0; }
  // Sends no further command.
  void stop_load() { end_time_ = 0; }
  bool is_finished() const;
  // Waits for every answer. Call it once.
  Commands take_commands();

 private:
  CommandSource make_poisson_source(double rate, uint64_t seed, bool is_burst);
  Command generate_command(bool is_burst);

  ClusterAccess burst_access_;
  TimeNs timeout_;
  std::atomic<int> open_mass_change_count_ = 0;
  std::mutex workload_mutex_;
  Workload workload_;
  TimeNs start_time_ = 0;
  std::atomic<TimeNs> end_time_ = 0;
  StatusCounters counters_{};
  std::list<LoadGenerator> generators_;
  std::vector<std::future<Commands>> results_;
};

}  // namespace clustermap::sim
