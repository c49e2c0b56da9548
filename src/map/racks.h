#pragma once

#include <string_view>

#include "base/ids.h"
#include "base/record_reader.h"
#include "map/record_codec.h"

// The racks of relays and agents. `records` must include the topology section. An empty name means no rack.
namespace clustermap::map {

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

}  // namespace clustermap::map
