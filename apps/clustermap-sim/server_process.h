#pragma once

#include <csignal>

#include "clustermap-sim/fleet.h"
#include "clustermap-sim/subscriber.h"
#include "net/child_process.h"

namespace clustermap::sim {

// Runs `clustermapd`, from the simulator's own directory, until it is destroyed. As a service manager would, it
// restarts a process that is killed; any other end is a violation.
class ServerProcess {
 public:
  // How often its event loop should run.
  static constexpr TimeNs kCheckInterval = 50'000'000;

  struct Plan {
    std::vector<std::string> arguments;  // From the subcommand on.
    std::filesystem::path log_file;
    std::string description;  // For a violation.
    std::function<void()> before_start = [] {};
    std::function<void(pid_t)> after_start = [](pid_t) {};
  };

  // Throws std::runtime_error.
  ServerProcess(net::EventLoop& loop, Recorder& recorder, Plan plan);

  // These two include its children.
  void pause_process() const;
  void kill_process() const;
  const Plan& get_plan() const { return plan_; }
  // HOST:PORT of the relay that has last started to feed it, or an empty string.
  std::string read_feeding_relay() const;

 private:
  void start_process();
  void handle_exit(int wait_status);

  net::EventLoop& loop_;
  Recorder& recorder_;
  Plan plan_;
  std::optional<net::ChildProcess> process_;
  net::Timer restart_timer_;
};

}  // namespace clustermap::sim
