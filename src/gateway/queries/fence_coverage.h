#pragma once

#include <map>
#include <set>
#include <string>

#include "map/record_codec.h"
#include "protocol/relay_control.pb.h"
#include "records/record_set.h"

namespace clustermap::gateway {

// Judges whether the fence of a host or a site denies every instance that ran there. Does no I/O.
//
// A fence denies only the instances that were assigned there, so only a map that locates every writer proves that. No
// list of sessions does, because an instance may write without one. Sessions name the instances that a fence misses.
class FenceCoverage {
 public:
  struct Instance {
    std::string client;
    std::string instance_id;
    std::string host;

    auto operator<=>(const Instance&) const = default;
  };

  // Scans the clients, daemons and agents. `scope` is "host:NAME" or "site:NAME", and `records` must have its fence.
  FenceCoverage(RecordSet records, std::string scope);

  // The hosts of the scope that have an agent.
  const std::set<std::string>& get_agent_hosts() const { return agent_hosts_; }
  // The hosts and their addresses, from which a client may also connect without the agent.
  pb::RelayQuery::SessionOrigins get_origins() const;
  void add_address(std::string_view host, std::string_view address);
  void add_session(const pb::RelayAnswer::Session& session);

  // The instances that the map assigns to the scope, and that the fence denies.
  size_t get_fenced_count() const { return fenced_count_; }
  // False if no daemon, agent or assignment names the scope, as after a typing error.
  bool is_scope_known() const { return is_scope_known_; }
  // They are admitted, although they are connected from the scope, or assigned to one of its hosts under another site.
  const std::set<Instance>& get_unfenced_instances() const { return unfenced_instances_; }
  // The clients that may write through an instance without a host or, for a site, on a host that is in no site now.
  size_t get_unlocated_count() const { return unlocated_count_; }
  // The first kMaxListedCount of them.
  const std::vector<std::string>& get_unlocated_clients() const { return unlocated_clients_; }

  static constexpr size_t kMaxListedCount = 100;

 private:
  void scan_hosts();
  void check_client(const fb::Client& client);
  // Returns false if the instance is admitted, and may be in the scope for all that the map says.
  bool check_instance(const fb::Client& client, std::string_view instance_id);
  bool is_admitted(const fb::Client& client, std::string_view instance_id) const;

  RecordSet records_;
  std::string scope_;
  bool is_site_;
  std::string name_;
  uint64_t max_assignment_version_ = 0;
  std::set<std::string, std::less<>> hosts_;
  std::set<std::string, std::less<>> hosts_in_other_sites_;
  std::set<std::string> agent_hosts_;
  std::map<std::string, std::string> hosts_by_address_;
  bool is_scope_known_ = false;
  size_t fenced_count_ = 0;
  std::set<Instance> unfenced_instances_;
  size_t unlocated_count_ = 0;
  std::vector<std::string> unlocated_clients_;
};

}  // namespace clustermap::gateway
