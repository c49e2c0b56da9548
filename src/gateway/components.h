#pragma once

#include "gateway/barrier/barrier_table.h"
#include "gateway/routes/services.h"

namespace clustermap::gateway {

// Owns the components of a running gateway, and connects them to the replica and to each other. It has no logic or
// state of its own, and no component or route sees it: each receives references to what it uses.
struct Components {
  Components(net::EventLoop& event_loop, const NodeConfig& node_config, std::string_view wasm);

  net::EventLoop& loop;
  const NodeConfig& config;
  const OfferedModule offered_module;
  const Settings settings;
  net::TlsContext tls;
  Metrics metrics;
  ReplicaClient replica;
  WorkerPool workers;
  QuorumGate quorum_gate;
  Submitter submitter;
  FaultTracker faults;
  RelayQueries relays;
  ControllerQueries controller;
  BarrierTable barriers{loop, replica, controller};
  HealthMonitor health;
  EpochWaiters epoch_waiters;
  net::BackgroundThread background;  // Must not wait for the disk, because /metrics needs it.
  InstanceRegistry instances;
  CoverageScanner coverage{loop, replica.get_state()};
  net::BackgroundThread backup_thread{loop};
  net::BackgroundThread storage_thread{loop};  // Formats PG lists and metrics, so that no fence waits for that.
  Planner planner;
  PoolHistory pool_history;
  FilteredWatches watches{loop, replica, pool_history};
  HistoryReader history;
  SharedScrape scrape;
  Router router;
  HttpServer server;
};

// Defined in routes/route_table.cc. It only stores references, so `parts` may be under construction.
std::vector<Route> make_routes(Components& parts);

}  // namespace clustermap::gateway
