#pragma once

#include <list>

#include "clustermap-sim/agent_protocol.h"
#include "net/child_process.h"

namespace clustermap::sim {

// The coordinator's connections to its agents. Every call blocks, and throws std::runtime_error if an agent is lost.
class AgentPool {
 public:
  // Starts local agents or, with `options.listen_address`, waits for `options.process_count` remote ones.
  explicit AgentPool(const Options& options);

  size_t get_agent_count() const { return agents_.size(); }
  void start_daemons(Assignment assignment);
  // Returns the answer of each agent.
  std::vector<nlohmann::json> call_agents(AgentOperation operation, const nlohmann::json& argument = nullptr);
  FleetProgress get_progress();
  void begin_measurement();
  // Times are converted to this machine's clock.
  Measurements collect_measurements();
  // An upper bound on the error of that conversion: half a round trip, plus the drift during the measurement.
  TimeNs get_clock_error() const { return clock_error_; }

 private:
  struct ClockOffset {
    TimeNs value = 0;
    TimeNs error = 0;
  };
  struct Agent {
    explicit Agent(int descriptor) : channel(descriptor) {}

    ControlChannel channel;
    ClockOffset initial_offset;
  };

  void spawn_agents(const Options& options);
  void accept_agents(const Options& options);
  nlohmann::json receive_answer(const Agent& agent) const;
  ClockOffset measure_clock_offset(const Agent& agent) const;

  bool is_remote_;
  TimeNs timeout_;
  TimeNs clock_error_ = 0;
  net::EventLoop loop_;
  std::list<Agent> agents_;
  std::list<net::ChildProcess> processes_;
};

// Connects `options.process_count` agents to the coordinator at `coordinator_address`, and returns when they end.
void join_coordinator(const Options& options, const std::string& coordinator_address);

}  // namespace clustermap::sim
