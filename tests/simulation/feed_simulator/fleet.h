#pragma once

#include "feed_simulator/relay_host.h"

namespace clustermap::simulation::feeds {

struct FleetOptions {
  size_t member_count = 5;
  // The relays form a chain of this many levels, with two relays on each.
  size_t relay_level_count = 0;
  size_t silent_relay_count = 0;  // Listed in the map, and without power.
  size_t rack_count = 0;          // Each has two relays, which end `relay_hosts`. Agent N is in rack N modulo this.
  size_t client_count = 0;
  size_t daemon_count = 0;
  size_t agent_count = 0;
  size_t history_bytes = 8 << 20;
  double epochs_per_second = 50;
  size_t vm_count = 0;  // See Service.
};

// Members, relays and subscribers, all started.
class Fleet : public World {
 public:
  Fleet(uint64_t seed, const FleetOptions& options);
  ~Fleet();

  bool is_current() const;
  // Returns the time until every subscriber is current, or throws a Violation after `timeout`.
  Duration wait_until_current(Duration timeout);
  // Runs for `duration`, and returns the longest time for which a subscriber lacked an acknowledged epoch.
  Duration measure_max_lag(Duration duration);
  uint64_t count_events(std::string_view name) const;
  std::vector<Host*> list_hosts();
  // Stops the members, starts a new history at `first_epoch` from an earlier epoch, and starts them.
  void restore_service(EpochNumber first_epoch);

  std::deque<MemberHost> member_hosts;
  std::deque<ChainedRelayHost> relay_hosts;
  std::deque<SubscriberHost> subscriber_hosts;

 private:
  void add_relays(const FleetOptions& options);
  void list_relay(const std::string& name, const std::string& rack);
  void add_subscribers(const FleetOptions& options);

  std::deque<ChainedRelayHost> silent_relay_hosts_;
};

}  // namespace clustermap::simulation::feeds
