#pragma once

#include <optional>
#include <string>

#include "protocol/module_state.pb.h"
#include "protocol/relay_control.pb.h"

// Compares a map's budget with a member's memory. docs/limits.md has the measurements.
namespace clustermap::gateway {

// The member's processes inherit the same limits as the gateway.
pb::MemoryLimits read_memory_limits();

// Describes a limit that is too low for a map at `budget` and `connection_count` HTTPS connections. A field of `budget`
// that is 0 needs no memory.
std::optional<std::string> describe_memory_shortage(const pb::MemoryLimits& limits, const pb::MapBudget& budget,
                                                    size_t connection_count);

}  // namespace clustermap::gateway
