#pragma once

#include <cstddef>

namespace clustermap {

// Starts to load the cache lines of `byte_count` bytes at `address`. Never faults.
inline void prefetch_bytes(const void* address, size_t byte_count) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace clustermap
