#pragma once

#include "gateway/barrier/daemon_processes.h"
#include "gateway/queries/relay_queries.h"

namespace clustermap::gateway {

// Polls the relays until every up daemon holds the latest epoch that declares a process stopped. A later barrier then
// knows since when they do, and need not wait for the answers that they gave before.
class DeclarationPoller {
 public:
  DeclarationPoller(DaemonProcesses& processes, RelayQueries& relays) : processes_(processes), relays_(relays) {}

  // Call it after each change of `processes`. Does nothing if no declaration is pending, or its poll is in progress.
  void start_poll();

 private:
  class Collector;

  DaemonProcesses& processes_;
  RelayQueries& relays_;
  EpochNumber start_epoch_ = 0;  // For which the current poll started, or 0 if there is none.
};

}  // namespace clustermap::gateway
