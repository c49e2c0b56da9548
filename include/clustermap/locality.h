#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "clustermap/cluster_map.h"

// Where hosts and daemons are, and which copy of a PG is nearest. Each function needs the topology section.
namespace clustermap::inline v1 {

// An empty name is unknown.
struct Locality {
  std::string host;
  std::string rack;
  std::string site;
};

// Returns nullopt if the map has no such daemon.
std::optional<Locality> find_daemon_locality(const ClusterMap& map, DaemonId daemon_id);
// The rack is that of the host's daemons or, without any, of its agent. This scans the daemons, so keep the result.
Locality find_host_locality(const ClusterMap& map, std::string_view host);

// Returns the daemon of `mapping.acting` on the host of `origin`, or else in its rack, or else in its site, or else the
// primary. Among equals the first wins. Returns nullopt if none is up.
// Whether a daemon other than the primary may serve a read is a rule of the storage system.
std::optional<DaemonId> find_nearest_daemon(const ClusterMap& map, const PgMapping& mapping, const Locality& origin);

}  // namespace clustermap::inline v1
