#pragma once

#include "gateway/commands/fault_tracker.h"
#include "gateway/commands/worker_pool.h"
#include "gateway/health/flap_detector.h"
#include "gateway/health/shared_warnings.h"
#include "gateway/queries/relay_queries.h"
#include "protocol/module_state.pb.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::gateway {

Warning make_no_quorum_warning();

// Collects the health warnings of the replica, the module, the controller, the gateway and the other members.
class HealthMonitor {
 public:
  HealthMonitor(net::EventLoop& loop, ReplicaClient& replica, WorkerPool& workers, const FaultTracker& faults,
                const RelayQueries& relays, net::TlsContext& tls, const NodeConfig& config,
                std::function<size_t()> get_connection_count)
      : replica_(replica),
        workers_(workers),
        faults_(faults),
        relays_(relays),
        tls_(tls),
        config_(config),
        get_connection_count_(std::move(get_connection_count)),
        wait_timer_(loop),
        shared_warnings_(loop, replica, [this] { return list_own_warnings(); }),
        tick_timer_(loop) {
    tick_timer_.start_periodic(std::chrono::seconds(1), [this] { handle_tick(); });
  }

  // Updates the cached warnings of the module and the latest committed fault. Calls `on_done` when that is complete,
  // or after 250 ms.
  void refresh_warnings(net::Callback on_done);
  std::vector<Warning> get_warnings() const { return get_warnings(module_warnings_); }
  // Calls `on_done` with all warnings, of which those about the map are exactly those of `state`.
  void read_warnings(std::function<void(std::vector<Warning>, const EpochState& state)> on_done);
  // The subset that concerns consensus and reveals nothing of the map.
  std::vector<Warning> get_replica_warnings() const;
  // Calls `on_done` with `failed_precondition` if a member's last known memory limits are too low for a map at
  // `budget`, or if it has reported none since the start of this process and does not within about 3 s.
  void check_member_memory(const pb::MapBudget& budget, std::function<void(Status)> on_done);
  // The other voting members whose current warnings are unknown.
  std::set<MemberId> list_silent_gateways() const;
  // They expire unless their sender repeats them.
  void set_controller_warnings(const pb::ControllerWarnings& warnings);
  void set_canary_warnings(const pb::MemberWarnings& warnings);
  void handle_member_warnings(MemberId member_id, pb::MemberWarnings warnings);

 private:
  struct MemoryCheck {
    pb::MapBudget budget;
    std::function<void(Status)> on_done;
    net::Clock::time_point deadline;
  };

  // Returns nullopt while the check must wait for a member's limits.
  std::optional<Status> find_memory_verdict(const MemoryCheck& check) const;
  void complete_memory_checks();
  void handle_tick();
  void append_silent_roles(std::vector<Warning>& warnings) const;
  std::vector<Warning> list_own_warnings() const;
  std::vector<Warning> get_warnings(const std::vector<Warning>& module_warnings) const;
  void query_module();
  void query_latest_fault();
  void notify_if_complete();
  void notify_waiters();

  ReplicaClient& replica_;
  WorkerPool& workers_;
  const FaultTracker& faults_;
  const RelayQueries& relays_;
  net::TlsContext& tls_;
  const NodeConfig& config_;
  const std::function<size_t()> get_connection_count_;  // Of the HTTPS server.
  std::vector<net::Callback> waiters_;
  net::Timer wait_timer_;
  SharedWarnings shared_warnings_;
  net::Timer tick_timer_;
  std::vector<MemoryCheck> memory_checks_;
  // Consecutive ticks with quorum, so that neither an outage nor a pause of this process counts.
  int controller_silence_count_ = 0;
  std::map<MemberId, int> gateway_silence_counts_;
  FlapDetector controller_flaps_;  // By the leader's id.
  FlapDetector gateway_flaps_;     // By member id.
  std::vector<Warning> module_warnings_;
  std::string module_warnings_version_;  // The epoch hash and the module hash.
  pb::ControllerWarnings controller_warnings_;
  net::Clock::time_point controller_warnings_time_;
  pb::MemberWarnings canary_warnings_;
  net::Clock::time_point canary_warnings_time_;
  pb::CommandResult latest_committed_fault_;
  bool is_querying_module_ = false;
  bool is_querying_faults_ = false;
};

}  // namespace clustermap::gateway
