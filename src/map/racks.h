#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/record_reader.h"
#include "map/record_codec.h"

// The racks of relays and agents, and the sites of racks. `records` must include the topology section. An empty name
// means no rack or no site.
namespace clustermap::map {

inline constexpr std::string_view kRackPrefix = "t/rack/";
inline std::string make_rack_key(std::string_view name) { return std::string(kRackPrefix).append(name); }

// HOST:PORT for subscribers.
std::string_view get_relay_address(const fb::Relay& relay);
// Returns nullptr unless the map lists the relay `name`.
const fb::Relay* find_relay(const RecordReader& records, std::string_view name);
// Also empty if the map does not list the relay.
std::string_view find_relay_rack(const RecordReader& records, std::string_view name);
std::string_view find_daemon_rack(const RecordReader& records, DaemonId id);
// Returns any daemon of `host`, or nullptr.
const fb::Daemon* scan_for_host_daemon(const RecordReader& records, std::string_view host);
// The rack of the daemons of `host` or, if it has none, that of its agent. Scans the daemons.
std::string_view find_host_rack(const RecordReader& records, std::string_view host);
std::string_view find_rack_site(const RecordReader& records, std::string_view rack);
// The site of find_host_rack(), which scans the daemons.
std::string_view find_host_site(const RecordReader& records, std::string_view host);

using HostSites = std::map<std::string_view, std::string_view>;
// Returns find_host_site() of each host that has a daemon or an agent, after one scan.
HostSites collect_host_sites(const RecordReader& records);

}  // namespace clustermap::map
