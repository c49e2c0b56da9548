#pragma once

#include "base/token_bucket.h"
#include "gateway/barrier/daemon_processes.h"
#include "gateway/barrier/declaration_poller.h"
#include "gateway/commands/planner.h"
#include "gateway/commands/submitter.h"
#include "gateway/health/health.h"
#include "gateway/health/metrics.h"
#include "gateway/history/epoch_waiters.h"
#include "gateway/history/history_reader.h"
#include "gateway/history/pool_history.h"
#include "gateway/http/http_server.h"
#include "gateway/queries/controller_queries.h"
#include "gateway/queries/instance_table.h"
#include "gateway/queries/relay_queries.h"

namespace clustermap::gateway {

// The components of a running gateway, which the routes share.
struct Services {
  Services(net::EventLoop& event_loop, const NodeConfig& node_config, std::string_view wasm);

  // False before the first snapshot and while the replica's disk is suspect.
  bool has_records() const { return replica.get_state().epoch != 0 && !replica.get_status().suspect(); }

  net::EventLoop& loop;
  const NodeConfig& config;
  const std::string_view offered_wasm;
  const std::string offered_module;  // SHA-256 of `offered_wasm` in hexadecimal.
  const Settings settings;
  net::TlsContext tls;
  Metrics metrics;
  DaemonProcesses daemon_processes;
  ReplicaClient replica;
  WorkerPool workers;
  QuorumGate quorum_gate;
  Submitter submitter;
  FaultTracker faults;
  RelayQueries relays;
  DeclarationPoller declaration_poller{daemon_processes, relays};
  ControllerQueries controller;
  HealthMonitor health;
  EpochWaiters epoch_waiters;
  InstanceTable instances;
  size_t queued_instance_count = 0;
  TokenBucket authentication_log_bucket{1, 10};
  uint64_t unlogged_authentication_count = 0;
  net::BackgroundThread background;  // Must not wait for the disk, because /metrics needs it.
  net::BackgroundThread instance_thread;
  net::BackgroundThread backup_thread{loop};
  Planner planner;
  PoolHistory pool_history;
  HistoryReader history;
  std::unordered_map<std::string, size_t> open_request_counts;  // By principal; never 0.
  HttpServer server;
};

}  // namespace clustermap::gateway
