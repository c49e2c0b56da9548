#pragma once

#include "map/keys.h"

// A command on a pool takes a bounded time, so it may leave some of the pool's overrides and grants for the
// controller's `pool.clean_up`. The pool has an fb::PoolCleanup until that is done.
namespace clustermap::map {

inline constexpr std::string_view kPoolCleanupPrefix = "p/cleanup/";

inline std::string make_pool_cleanup_key(PoolId id) { return join_parts({kPoolCleanupPrefix, format_key_number(id)}); }

}  // namespace clustermap::map
