#pragma once

#include <cstdint>
#include <string_view>

#include "base/distinct_number.h"

namespace clustermap {

// Number of a published map, from 1. 0 means "no map yet".
using EpochNumber = DistinctNumber<struct EpochTag>;
// Ordinal of a command in the log, from 1, independent of batching. The REST API calls it `log_index`.
using CommandIndex = DistinctNumber<struct CommandIndexTag>;
// From 1, never reused. 0 means "none".
using MemberId = uint32_t;
using DaemonId = uint32_t;
// From 1, never reused.
using PoolId = uint32_t;

// Principals without a token. A token name cannot contain '@'.
inline constexpr std::string_view kControllerPrincipal = "@controller";
// The controller, for its commands that get no reserve of the map's budget.
inline constexpr std::string_view kPeeringPrincipal = "@peering";
// A caller on a member's local socket; has the admin role.
inline constexpr std::string_view kLocalPrincipal = "@local";

}  // namespace clustermap
