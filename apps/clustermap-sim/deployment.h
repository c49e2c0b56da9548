#pragma once

#include "clustermap-sim/fleet.h"
#include "clustermap-sim/subscriber.h"

namespace clustermap::sim {

struct SubscriberPlan {
  client::SessionOptions options;  // The identity.
  SubscriberState state;
  uint32_t host_index = 0;
  bool is_stalled = false;
  bool uses_callbacks = false;
  bool drops_cache = false;
  SectionMask sections = kPublishedSections;  // Only with an agent.
};

// How the subscribers of one process receive the map. It must outlive them.
class Deployment {
 public:
  virtual ~Deployment() = default;

  // Never blocks.
  virtual void process_events(bool skips_stalled_subscribers) = 0;
  // Gives the recorder the counts that it has not received yet.
  virtual void flush_counts() {}
  // The agents that a relay of their own rack feeds.
  virtual size_t count_rack_fed_agents(const RackRelayAddresses& /*addresses*/) const { return 0; }
  // Pauses the agent of the host, if it has one, so that its connections neither answer nor close.
  virtual void silence_host(uint32_t /*host_index*/) {}
  // Restarts the paused agents on their caches. They keep running without a subscriber.
  virtual void restart_silent_hosts() {}
  // How many subscribers may be starting at once; 0 while the deployment itself starts.
  virtual size_t get_start_limit() const = 0;
  virtual std::unique_ptr<Subscriber> create_subscriber(SubscriberPlan plan) = 0;
};

// Each subscriber has a connection to a relay.
std::unique_ptr<Deployment> create_direct_deployment(Recorder& recorder, const std::filesystem::path& config_file,
                                                     const ClusterAccess& access, const Assignment& assignment);
// Each host has an agent process, which runs while the host has a subscriber.
std::unique_ptr<Deployment> create_agent_deployment(Recorder& recorder, const Options& options,
                                                    const ClusterAccess& access);

}  // namespace clustermap::sim
