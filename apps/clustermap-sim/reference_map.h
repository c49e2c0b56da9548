#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/record_reader.h"
#include "clustermap-sim/control_protocol.h"
#include "clustermap-sim/fleet.h"
#include "clustermap-sim/options.h"

// The reference map, scaled to the fleet, and the command bodies that write its records.
namespace clustermap::sim {

inline constexpr uint32_t kPoolCount = 16;
inline constexpr uint32_t kMinDaemonCount = 4;
// This daemon and those after it never boot. The workload changes them without affecting the fleet.
inline constexpr DaemonId kSpareDaemonId = 900'000;
inline constexpr std::string_view kSpareHostName = "sim-spare";

struct MapSize {
  uint32_t daemon_count;
  uint32_t client_count;
  uint32_t pgs_per_pool;
  uint32_t override_count;
  uint32_t blocklist_count;
  uint32_t site_count = 0;
};

MapSize compute_map_size(const Options& options);

using PoolIds = std::array<PoolId, kPoolCount>;
// The id of a pool that does not exist is 0.
PoolIds read_pool_ids(const RecordReader& records);
std::string make_pool_name(uint32_t pool_index);

struct BlocklistTarget {
  std::string key;
  std::string fields;  // The members of a JSON object.
};
// Even indexes are client instances and odd ones are addresses. None matches a subscriber.
BlocklistTarget make_blocklist_target(uint32_t index);

// Override `index` is in pool `index % kPoolCount`.
std::string make_indexed_override_key(const PoolIds& pool_ids, uint32_t index);
// The members of a JSON object that name the pool and the PG.
std::string format_override_fields(uint32_t index);
// Returns a daemon that, with the next two, is in distinct racks and sites. `number` is below `size.daemon_count` - 2.
DaemonId choose_override_daemon(const MapSize& size, uint32_t number);
// Selects three consecutive daemons.
std::string format_override_set(uint32_t index, DaemonId first_daemon_id);
std::string format_client_grant(std::string_view name, std::string_view public_key, uint32_t pool_index);
std::string format_client_assign(uint32_t client_index, std::string_view instance_id, uint32_t host_index);
std::string format_spare_daemon_create(DaemonId id);
std::string format_batch(const std::vector<std::string>& bodies);
// Joins `bodies` into batches of 500.
std::vector<std::string> format_batches(std::vector<std::string> bodies);

// These return the batches that add what `records` lacks. plan_daemons() also removes the daemons of an earlier, larger
// run. Each plan needs the result of the previous one.
std::vector<std::string> plan_daemons(const ClusterAccess& access, const MapSize& size, const RecordReader& records);
std::vector<std::string> plan_sites(const MapSize& size, const std::vector<uint32_t>& hosts);
std::vector<std::string> plan_pools(const MapSize& size, const RecordReader& records);
std::vector<std::string> plan_contents(const ClusterAccess& access, const MapSize& size, bool has_placement_clients,
                                       const RecordReader& records);
// Assigns every client to `instance_id` on its host. With an empty one, removes the assignments of an earlier run.
std::vector<std::string> plan_assignments(const MapSize& size, std::string_view instance_id,
                                          const RecordReader& records);
std::vector<std::string> plan_agents(const ClusterAccess& access, const std::vector<uint32_t>& hosts, bool uses_racks,
                                     const RecordReader& records);
// Also removes every other relay that a simulator has added.
std::vector<std::string> plan_relays(const RelayAddresses& addresses, const RecordReader& records);

}  // namespace clustermap::sim
