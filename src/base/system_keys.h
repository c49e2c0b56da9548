#pragma once

#include <string_view>

// The key prefixes of the system section that a member also copies to a file beside its configuration.
namespace clustermap {

// A token is keyed by its hash, so authentication is one lookup.
inline constexpr std::string_view kTokenKeyPrefix = "s/token/";
// The pool ids that one restore skipped: the key ends in the last, and the value is the first, as key numbers.
inline constexpr std::string_view kLostPoolIdsKeyPrefix = "s/lost_pool_ids/";
// The last command index of that restore's source, in decimal, under the same key number. Release 0.2 wrote none.
inline constexpr std::string_view kRestoreSourceKeyPrefix = "s/restore_source/";

}  // namespace clustermap
