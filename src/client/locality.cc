#include "clustermap/locality.h"

#include "client/index/map_state.h"
#include "map/keys.h"
#include "map/racks.h"

namespace clustermap::inline v1 {
namespace {

const RecordSet& get_topology_records(const ClusterMap& map) {
  map.has_flag("pause");  // Throws without the section.
  return map.get_state().contents.records;
}

// 0 on the host, 1 in the rack, 2 in the site and 3 elsewhere.
int compute_distance(const fb::Daemon& daemon, const Locality& origin) {
  if (map::to_view(daemon.host()) == origin.host) return 0;
  if (map::to_view(daemon.rack()) == origin.rack) return 1;
  return !origin.site.empty() && map::to_view(daemon.site()) == origin.site ? 2 : 3;
}

}  // namespace

std::optional<Locality> find_daemon_locality(const ClusterMap& map, DaemonId daemon_id) {
  const auto* daemon = map::find_decoded<fb::Daemon>(get_topology_records(map), map::make_daemon_key(daemon_id));
  if (daemon == nullptr) return std::nullopt;
  return Locality{daemon->host()->str(), daemon->rack()->str(), std::string(map::to_view(daemon->site()))};
}

Locality find_host_locality(const ClusterMap& map, std::string_view host) {
  const RecordSet& records = get_topology_records(map);
  const std::string_view rack = map::find_host_rack(records, host);
  return {std::string(host), std::string(rack), std::string(map::find_rack_site(records, rack))};
}

std::optional<DaemonId> find_nearest_daemon(const ClusterMap& map, const PgMapping& mapping, const Locality& origin) {
  const RecordSet& records = get_topology_records(map);
  std::optional<DaemonId> nearest_id;
  int least_distance = 0;
  for (const std::optional<DaemonId>& id : mapping.acting) {
    const auto* daemon = id ? map::find_decoded<fb::Daemon>(records, map::make_daemon_key(*id)) : nullptr;
    if (daemon == nullptr) continue;
    if (const int distance = compute_distance(*daemon, origin); !nearest_id || distance < least_distance) {
      nearest_id = id;
      least_distance = distance;
    }
  }
  return nearest_id;
}

}  // namespace clustermap::inline v1
