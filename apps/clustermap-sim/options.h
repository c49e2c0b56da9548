#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace clustermap::sim {

// Nanoseconds of the monotonic clock of one machine.
using TimeNs = int64_t;

inline TimeNs get_time_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
inline TimeNs to_nanoseconds(double seconds) { return static_cast<TimeNs>(seconds * 1e9); }
// Rounds to a microsecond.
inline double to_milliseconds(TimeNs duration) {
  const TimeNs microseconds = duration / 1000;
  return static_cast<double>(microseconds) / 1000;
}

struct CommandMix {
  double malformed_percent = 5;
  double poison_percent = 1;
  // Every kind of bug inside the module.
  std::vector<std::string> poison_kinds{
      "throw",         "abort",          "null_dereference", "out_of_bounds_write",  "divide_by_zero",
      "infinite_loop", "deep_recursion", "invalid_map",      "unbounded_allocation", "oversized_output"};
};

// Up to this usage of the fullest disk, every change of the workload fits.
inline constexpr uint32_t kDefaultFullestDiskPercent = 70;

// The command line. --help describes each option.
struct Options {
  std::filesystem::path config_file;
  std::filesystem::path report_file;
  std::filesystem::path samples_file;
  uint32_t daemon_count = 400;
  uint32_t client_count = 2000;
  uint32_t max_identity_count = UINT32_MAX;  // Further clients are instances of the same identities.
  uint32_t map_scale = 1;
  uint32_t map_daemon_count = 0;  // The map has at least these, whether or not they connect.
  uint32_t map_client_count = 0;
  uint32_t site_count = 0;
  bool has_placement_clients = false;
  bool sends_status_reports = false;
  uint32_t fullest_disk_percent = kDefaultFullestDiskPercent;
  uint32_t stalled_count = 0;
  uint32_t cacheless_count = 0;
  bool uses_agents = false;
  bool uses_rack_relays = false;
  bool has_relays_beside_agents = false;
  uint32_t standalone_relay_count = 0;
  bool has_peering = false;
  bool is_load_only = false;
  double rate = 200;
  double burst_rate = 0;
  std::optional<double> burst_start_seconds;  // Without it, the burst lasts as long as the load.
  double burst_duration_seconds = 10;
  uint32_t burst_batch_size = 1;
  uint32_t writer_count = 0;
  CommandMix mix;
  double duration_seconds = 60;
  bool is_interactive = false;
  double timeout_seconds = 60;
  std::optional<double> rack_failure_seconds;
  uint32_t failed_rack_count = 1;
  std::optional<double> site_failure_seconds;
  std::optional<double> rack_partition_seconds;
  bool do_pg_peers_report = false;
  std::optional<double> mass_reweight_seconds;
  uint64_t seed = 1;
  uint32_t process_count = 0;  // 0 derives it from the subscriber count and the core count.
  std::string listen_address;
  bool has_joined = false;                  // Of a subscriber process on a machine of its own.
  std::filesystem::path scratch_directory;  // Of a subscriber process, for its agents and relays.
};

}  // namespace clustermap::sim
