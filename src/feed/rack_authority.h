#pragma once

#include "feed/admission.h"

// What a relay may do, by its record. The relay of a rack runs on an ordinary host, so everyone else limits it to that
// rack and none of these checks relies on it. See docs/relays.md.
namespace clustermap::feed {

// Returns `unauthenticated` unless `records` list the relay.
Status check_relay_listed(const RecordReader& records, std::string_view relay_name);
// For the relay `relay_name` itself: returns `unavailable` if `downstream` belongs elsewhere, so that it moves.
Status check_downstream_rack(const RecordReader& records, std::string_view relay_name, const Identity& downstream);

}  // namespace clustermap::feed
