#pragma once

#include <cstdint>
#include <string>

namespace clustermap::os {

struct MemoryLimit {
  uint64_t byte_count = UINT64_MAX;
  std::string source{};  // For a message, such as "RLIMIT_DATA".
};

// The least of the machine's memory, RLIMIT_DATA, and `memory.max` of this process's control group and its ancestors.
MemoryLimit read_memory_limit();
MemoryLimit read_address_space_limit();

}  // namespace clustermap::os
