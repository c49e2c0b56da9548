#pragma once

#include <list>
#include <set>

#include "clustermap-sim/control_protocol.h"
#include "clustermap-sim/scratch_directory.h"
#include "net/child_process.h"

namespace clustermap::sim {

// The coordinator's connections to its processes. Every call blocks, and throws std::runtime_error if a subscriber
// process is lost.
class ProcessPool {
 public:
  // Starts local processes or, with `options.listen_address`, waits for `options.process_count` remote ones.
  explicit ProcessPool(const Options& options);

  size_t get_process_count() const { return processes_.size(); }
  // Creates the standalone relays and those of the racks with these indexes, without starting them.
  RelayAddresses create_relays(const std::set<uint32_t>& racks, const Options& options);
  // After create_relays(), all agents of a rack run on one machine.
  void start_daemons(Assignment assignment);
  // Returns the sum of the processes' answers.
  uint64_t sum_answers(ControlOperation operation, const nlohmann::json& argument = nullptr);
  // Returns the answer of each process.
  std::vector<nlohmann::json> call_processes(ControlOperation operation, const nlohmann::json& argument = nullptr);
  // Calls only the processes that have daemons, with the argument that `make_argument` returns for their ids.
  void call_daemon_processes(ControlOperation operation,
                             const std::function<nlohmann::json(const std::vector<DaemonId>&)>& make_argument);
  FleetProgress get_progress();
  void begin_measurement();
  // Times are converted to this machine's clock.
  Measurements collect_measurements();
  // An upper bound on the error of that conversion: half a round trip, plus the drift during the measurement.
  TimeNs get_clock_error() const { return clock_error_; }
  // The parts of the collected arrivals, by host name. Empty without remote processes.
  const std::map<std::string, Arrivals>& get_machine_arrivals() const { return machine_arrivals_; }

 private:
  struct ClockOffset {
    TimeNs value = 0;
    TimeNs error = 0;
  };
  struct Process {
    explicit Process(int descriptor) : channel(descriptor) {}

    ControlChannel channel;
    std::vector<DaemonId> daemon_ids;  // Ascending.
    ClockOffset initial_offset;
    ClockOffset final_offset;
  };

  void spawn_processes(const Options& options);
  void accept_processes(const Options& options);
  nlohmann::json receive_answer(const Process& process) const;
  void measure_clock_offsets(ClockOffset Process::* offset);
  ClockOffset measure_clock_offset(const Process& process) const;

  bool is_remote_;
  TimeNs timeout_;
  TimeNs clock_error_ = 0;
  std::map<std::string, Arrivals> machine_arrivals_;
  ScratchDirectory scratch_directory_;
  net::EventLoop loop_;
  std::list<Process> processes_;
  std::vector<std::vector<const Process*>> machines_;  // Empty without rack relays.
  std::list<net::ChildProcess> children_;
};

// Connects `options.process_count` processes to the coordinator at `coordinator_address`, and returns when they end.
void join_coordinator(const Options& options, const std::string& coordinator_address);

}  // namespace clustermap::sim
