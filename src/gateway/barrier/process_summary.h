#pragma once

#include "gateway/barrier/daemon_processes.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::gateway {

// DaemonProcesses at one moment, in groups that no barrier tells apart. It takes one pass over the daemons, and a
// barrier then compares its epoch with a few groups.
struct ProcessSummary {
  // Up processes that hold the same epoch.
  struct UpGroup {
    EpochNumber min_boot_epoch = UINT64_MAX;
    std::vector<std::pair<DaemonId, EpochNumber>> boot_epochs;
  };

  // The latest processes that are down, may serve a stale map and hold the same epoch.
  struct StaleGroup {
    uint64_t hash_sum = 0;
    EpochNumber min_serving_epoch = UINT64_MAX;
    EpochNumber max_down_epoch = 0;
    std::vector<DaemonId> ids;
  };

  // The fields of DaemonProcesses::Process that decide when it has stopped.
  struct Stop {
    EpochNumber held_epoch;
    EpochNumber down_epoch;
    EpochNumber declaration_epoch;
    feed::TimePoint down_time;
    bool may_serve_stale_map;

    auto operator<=>(const Stop&) const = default;
  };
  using StopGroups = std::map<Stop, std::vector<DaemonId>>;

  // The down processes that may serve a map without a barrier's epoch.
  struct Unconfirmed {
    uint64_t hash_sum = 0;  // Identifies the set. 0 for the empty one.
    EpochNumber min_serving_epoch = UINT64_MAX;
  };

  explicit ProcessSummary(const DaemonProcesses& processes);

  Unconfirmed find_unconfirmed(EpochNumber barrier_epoch) const;
  // Has no pools. Requires that every up daemon holds `barrier_epoch`, or has booted after it.
  pb::ControllerQuery::Peering make_peering_query(EpochNumber barrier_epoch) const;
  // The pools that daemons which serve by peering may have served.
  std::vector<PoolId> list_peering_pools(const RecordReader& records) const;
  // The deleted pools that are in a map which an unconfirmed process may serve.
  std::vector<PoolId> list_deleted_pools(const RecordReader& records, EpochNumber barrier_epoch) const;

  const DaemonProcesses& processes;
  uint64_t version;                          // Of `processes`.
  std::map<EpochNumber, UpGroup> up_groups;  // By the held epoch.
  std::map<EpochNumber, StaleGroup> stale_groups;
  StopGroups recently_down;
  StopGroups declared;  // Those whose declaration is pending.
};

}  // namespace clustermap::gateway
