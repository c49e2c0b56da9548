#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace clustermap::feed {

// Identifies a relay or an agent's host in a FleetStatus.
inline uint64_t hash_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

}  // namespace clustermap::feed
