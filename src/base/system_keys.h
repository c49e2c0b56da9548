#pragma once

#include <string_view>

// The key prefixes of the system section that code without the map library uses.
namespace clustermap {

// A token is keyed by its hash, so authentication is one lookup.
inline constexpr std::string_view kTokenKeyPrefix = "s/token/";
// The pool ids that one restore skipped: the key ends in the last, and the value is the first, as key numbers.
inline constexpr std::string_view kLostPoolIdsKeyPrefix = "s/lost_pool_ids/";
// Exists in a cluster that release 0.6 or a later one has created.
inline constexpr std::string_view kCreatedWithPlacementV2Key = "s/created_with_placement_v2";

}  // namespace clustermap
