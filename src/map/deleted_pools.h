#pragma once

#include <vector>

#include "map/keys.h"
#include "map/record_codec.h"

// A daemon that is cut off may still serve a pool that the map no longer has, and its PGs never peer again.
// `pool.delete` therefore leaves an fb::DeletedPool, which barriers count until the controller has found that no daemon
// can serve it.
namespace clustermap::map {

inline constexpr std::string_view kDeletedPoolPrefix = "s/deleted-pool/";

// A forced `pool.create` can reuse an id.
inline std::string make_deleted_pool_key(PoolId id, EpochNumber epoch) {
  return join_parts({kDeletedPoolPrefix, format_key_number(id), "/", std::to_string(uint64_t{epoch})});
}

inline std::vector<fb::DeletedPoolT> list_deleted_pools(const RecordReader& records) {
  std::vector<fb::DeletedPoolT> pools;
  records.scan_records(kDeletedPoolPrefix, {}, [&pools](std::string_view, std::string_view value) {
    if (const auto* pool = decode_record<fb::DeletedPool>(value)) pools.push_back(unpack_record(*pool));
    return true;
  });
  return pools;
}

}  // namespace clustermap::map
