#include "relay/settings.h"

#include <sys/resource.h>

#include <algorithm>

#include "os/cores.h"

namespace clustermap::relay {
namespace {

// A member leaves cores to its other roles.
int get_default_process_count(const NodeConfig& config) {
  const int core_count = os::count_usable_cores();
  return config.member_id == 0 ? std::clamp(core_count * 3 / 4, 1, 16) : std::clamp(core_count / 2, 1, 4);
}

int64_t get_connection_limit() {
  constexpr int64_t kReservedDescriptorCount = 32;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<int64_t>(std::clamp<rlim_t>(limit.rlim_max, 64, 1 << 20)) - kReservedDescriptorCount;
}

}  // namespace

Settings load_settings(const NodeConfig& config) {
  RoleSettings table = config.relay;
  const auto take_duration = [&](const std::string& name, int64_t default_ms, int64_t minimum_ms, int64_t maximum_ms) {
    return std::chrono::milliseconds(table.take_integer(name, default_ms, minimum_ms, maximum_ms));
  };
  const int64_t connection_limit = get_connection_limit();
  const int64_t max_handshakes =
      table.take_integer("max_handshakes", std::min<int64_t>(256, connection_limit / 2), 1, connection_limit / 2);
  const int64_t subscriber_limit = connection_limit - max_handshakes;

  Settings settings;
  settings.process_count =
      static_cast<int>(table.take_integer("process_count", get_default_process_count(config), 1, 64));
  feed::PublisherSettings& publisher = settings.publisher;
  const bool is_standalone = config.member_id == 0;
  publisher.cluster_id = config.cluster_id;
  for (const char* name : {"min_protocol_version", "write_time_percent", "min_idle_percent", "pacing_percent"}) {
    table.ignore_removed_setting(name);
  }
  publisher.max_subscribers = table.take_integer("max_subscribers", subscriber_limit, 1, subscriber_limit);
  publisher.history_bytes = table.take_integer("history_kib", 8 << 10, 1, 1 << 20) << 10;
  publisher.daemon_interval = take_duration("daemon_interval_ms", publisher.daemon_interval.count(), 0, 1000);
  publisher.client_interval =
      take_duration("client_interval_ms", is_standalone ? 50 : publisher.client_interval.count(), 0, 1000);
  publisher.filtered_interval = take_duration("filtered_interval_ms", publisher.filtered_interval.count(), 0, 80);
  publisher.catch_up_mib_per_second =
      table.take_integer("catch_up_mib_per_second", publisher.catch_up_mib_per_second, 1, 1 << 20);
  settings.max_handshakes = max_handshakes;
  settings.handshake_timeout = take_duration("handshake_timeout_ms", 10'000, 100, 600'000);
  settings.stall_timeout = take_duration("stall_timeout_ms", 30'000, 100, 3'600'000);
  table.reject_unknown_settings();
  return settings;
}

}  // namespace clustermap::relay
