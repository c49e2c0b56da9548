#include "gateway/settings.h"

#include <sys/resource.h>

#include <algorithm>

namespace clustermap::gateway {
namespace {

// Each long poll and each waiting barrier occupies a connection, and one principal may have three quarters of them.
int64_t get_default_connection_limit() {
  constexpr rlim_t kReservedDescriptorCount = 1024;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlim_t count = limit.rlim_max - std::min(limit.rlim_max, kReservedDescriptorCount);
  return static_cast<int64_t>(std::clamp<rlim_t>(count, 4096, 16'384));
}

}  // namespace

Settings load_settings(RoleSettings table) {
  using std::chrono::milliseconds;
  const Settings settings{
      .worker_count = static_cast<size_t>(table.take_integer("worker_count", 3, 2, 64)),
      .max_connections =
          static_cast<size_t>(table.take_integer("max_connections", get_default_connection_limit(), 8, 1'000'000)),
      .request_timeout = milliseconds(table.take_integer("request_timeout_ms", 10'000, 100, 600'000)),
      .idle_timeout = milliseconds(table.take_integer("idle_timeout_ms", 300'000, 100, 86'400'000)),
  };
  table.take_integer("fault_burst", 1, 1, 1'000'000'000);  // The replica enforces it.
  table.ignore_removed_setting("relay_capacity");
  table.reject_unknown_settings();
  return settings;
}

}  // namespace clustermap::gateway
