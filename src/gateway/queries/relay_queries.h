#pragma once

#include <map>
#include <set>

#include "gateway/health/fleet_monitor.h"
#include "gateway/health/propagation_monitor.h"
#include "protocol/relay_control.pb.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Sends queries to every relay process of the cluster. Polls their metrics once per second, which also tells which
// processes exist.
class RelayQueries {
 public:
  using ProcessId = std::pair<MemberId, uint64_t>;  // The member that feeds the relay, and its connection there.

  // One request that needs answers from relays. Each method returns true once it has responded, which destroys it.
  class Collector {
   public:
    virtual ~Collector() = default;
    virtual bool add_answer(const ProcessId& process_id, const pb::RelayAnswer& answer) = 0;
    // Called before each transmission of the query: at once, then at intervals from 5 to 160 ms.
    virtual bool check_completion(net::Clock::duration elapsed_time) = 0;
    // Called after check_completion(), to change `query` for the next transmission.
    virtual void update_query(pb::RelayQuery& /*query*/) {}
  };

  RelayQueries(net::EventLoop& loop, ReplicaClient& replica);

  // Returns `overloaded` if too many queries are in progress. Those of others cannot take all slots of `principal`.
  Status start_query(const std::string& principal, pb::RelayQuery query, std::unique_ptr<Collector> collector);
  bool can_start_query(const std::string& principal) const;
  void handle_answer(const pb::RoutedMessage::Address& source, const pb::RelayAnswer& answer);

  // The processes that answered a recent poll.
  std::set<ProcessId> get_processes() const;
  // Omits a member whose relay process has been silent for so long that its subscribers have closed their connections.
  std::set<MemberId> list_feeding_members() const;
  // Summed over the processes that `member_id` feeds. A counter includes those that it has fed, and never falls.
  std::map<std::string, double> get_metrics(MemberId member_id) const;
  const PropagationMonitor& get_propagation() const { return propagation_; }
  const FleetMonitor& get_fleet() const { return fleet_; }
  // Those about relays, agents and diverged subscribers.
  void append_warnings(std::vector<Warning>& warnings) const;

 private:
  struct Query {
    explicit Query(net::EventLoop& loop) : timer(loop) {}

    std::string principal;
    pb::RelayQuery message;
    std::unique_ptr<Collector> collector;
    net::Timer timer;
    net::Clock::time_point start_time = net::Clock::now();
  };
  struct Process {
    pb::RelayAnswer metrics_answer;
    net::Clock::time_point answer_time;

    std::optional<double> find_metric(const std::string& name) const;
  };

  struct Counters {
    std::map<std::string, double> values;
    net::Clock::time_point answer_time;
  };

  std::optional<Warning> find_divergence_warning() const;
  void add_counter_increases(const ProcessId& process_id, const pb::RelayAnswer& answer);
  void repeat_query(Query& query, net::Clock::duration interval);
  void send_query(const pb::RelayQuery& query);
  void poll_metrics();

  net::EventLoop& loop_;
  ReplicaClient& replica_;
  net::Timer poll_timer_;
  std::map<uint64_t, Query> queries_;
  uint64_t next_query_id_ = 1;  // The metrics poll has id 0.
  std::map<ProcessId, Process> processes_;
  // By member: the consecutive polls with quorum that one of its processes has not answered.
  std::map<MemberId, uint64_t> silent_poll_counts_;
  std::map<uint64_t, Counters> process_counters_;
  std::map<MemberId, std::map<std::string, double>> counter_totals_;
  FleetMonitor fleet_;
  PropagationMonitor propagation_;
};

}  // namespace clustermap::gateway
