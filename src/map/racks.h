#pragma once

#include <string_view>

#include "base/record_reader.h"
#include "map/record_codec.h"

// The racks of relays and agents. `records` must include the topology section. An empty name means no rack.
namespace clustermap::map {

// HOST:PORT for subscribers.
std::string_view get_relay_address(const fb::Relay& relay);
// Returns nullptr unless the map lists the relay `name`.
const fb::Relay* find_relay(const RecordReader& records, std::string_view name);
// The rack of the daemons of `host` or, if it has none, that of its agent. Scans the daemons.
std::string_view find_host_rack(const RecordReader& records, std::string_view host);

}  // namespace clustermap::map
