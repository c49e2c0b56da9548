#include "os/memory_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace clustermap::os {
namespace {

uint64_t get_resource_limit(int resource) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

// Returns an empty path without control groups of version 2.
std::filesystem::path read_control_group() {
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("0::")) return line.substr(3);
  }
  return {};
}

}  // namespace

MemoryLimit read_memory_limit() {
  MemoryLimit limit{static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)), "the machine's memory"};
  const auto lower_limit = [&](uint64_t byte_count, const std::string& source) {
    if (byte_count < limit.byte_count) limit = {byte_count, source};
  };
  lower_limit(get_resource_limit(RLIMIT_DATA), "RLIMIT_DATA");
  std::filesystem::path directory = "/sys/fs/cgroup";
  for (const std::filesystem::path& name : read_control_group()) {
    directory /= name.relative_path();
    // The file has "max" if there is no limit.
    if (uint64_t byte_count = 0; std::ifstream(directory / "memory.max") >> byte_count) {
      lower_limit(byte_count, directory / "memory.max");
    }
  }
  return limit;
}

MemoryLimit read_address_space_limit() { return {get_resource_limit(RLIMIT_AS), "RLIMIT_AS"}; }

}  // namespace clustermap::os
