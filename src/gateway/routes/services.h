#pragma once

#include "config/config.h"
#include "gateway/barrier/barrier_table.h"
#include "gateway/commands/offered_module.h"
#include "gateway/commands/planner.h"
#include "gateway/commands/submitter.h"
#include "gateway/health/health.h"
#include "gateway/health/metrics.h"
#include "gateway/health/shared_scrape.h"
#include "gateway/history/epoch_waiters.h"
#include "gateway/history/filtered_watches.h"
#include "gateway/history/history_reader.h"
#include "gateway/history/pool_history.h"
#include "gateway/http/http_server.h"
#include "gateway/http/router.h"
#include "gateway/queries/controller_queries.h"
#include "gateway/queries/coverage_scanner.h"
#include "gateway/queries/instance_registry.h"
#include "gateway/queries/relay_queries.h"

// The components that each group of routes may use. The route table keeps these structs for as long as the event loop
// runs, so a handler's callbacks may refer to its `services`.
namespace clustermap::gateway {

// For submit_command() and submit_if_permitted().
struct SubmitServices {
  ReplicaClient& replica;
  Submitter& submitter;
  Metrics& metrics;
  HistoryReader& history;
};

struct CommandServices : SubmitServices {
  net::EventLoop& loop;
  Router& router;
  QuorumGate& quorum_gate;
  WorkerPool& workers;
  FaultTracker& faults;
  RelayQueries& relays;
  ControllerQueries& controller;
};

struct OperationServices : SubmitServices {
  const OfferedModule& offered_module;
  HealthMonitor& health;
  RelayQueries& relays;
};

struct RestoreServices : SubmitServices {
  RelayQueries& relays;
};

struct QueryServices {
  ReplicaClient& replica;
  WorkerPool& workers;
  Metrics& metrics;
  FaultTracker& faults;
  RelayQueries& relays;
};

struct HistoryServices {
  ReplicaClient& replica;
  HistoryReader& history;
  PoolHistory& pool_history;
  EpochWaiters& epoch_waiters;
  FilteredWatches& watches;
};

struct FaultServices {
  const NodeConfig& config;
  const ReplicaClient& replica;
  HistoryReader& history;
  FaultTracker& faults;
};

struct BarrierServices {
  ReplicaClient& replica;
  BarrierTable& barriers;
};

struct UsageServices {
  const ReplicaClient& replica;
  ControllerQueries& controller;
  net::BackgroundThread& background;
};

struct StorageServices {
  const NodeConfig& config;
  const ReplicaClient& replica;
  ControllerQueries& controller;
  const RelayQueries& relays;
  net::TlsContext& tls;
  net::BackgroundThread& storage_thread;
};

struct PlanServices {
  const ReplicaClient& replica;
  Planner& planner;
  ControllerQueries& controller;
};

struct InstanceServices {
  const ReplicaClient& replica;
  InstanceRegistry& instances;
  CoverageScanner& coverage;
};

struct BackupServices {
  const NodeConfig& config;
  const ReplicaClient& replica;
  net::BackgroundThread& backup_thread;
};

struct SubscriberServices {
  const NodeConfig& config;
  const ReplicaClient& replica;
  RelayQueries& relays;
  net::BackgroundThread& background;
};

struct StatusServices : SubscriberServices {
  const OfferedModule& offered_module;
  HealthMonitor& health;
  Metrics& metrics;
  const WorkerPool& workers;
  const HttpServer& server;
  SharedScrape& scrape;
};

}  // namespace clustermap::gateway
