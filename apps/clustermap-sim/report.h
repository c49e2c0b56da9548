#pragma once

#include "clustermap-sim/checks.h"
#include "clustermap-sim/control_protocol.h"

namespace clustermap::sim {

// The daemons' peering after one event.
struct WaveRecord {
  std::string name;
  size_t pg_count = 0;
  TimeNs start_time = 0;
  // The wave's epochs follow the first of these, up to the second.
  EpochNumber previous_epoch = 0;
  EpochNumber last_epoch = 0;
  size_t acting_request_count = 0;
  size_t confirmation_count = 0;
  TimeNs cause_duration = 0;  // The wave's latency starts after it: the time that the failure reports take.
};

// The failure of a site. Its daemons and its return are recorded like those of a rack.
struct SiteRecord {
  std::string instance_id;     // To which every client is assigned at first. Empty if no site fails.
  size_t client_count = 0;     // That the map assigns to the site.
  size_t connected_count = 0;  // Those of them that run.
  size_t denied_count = 0;     // After the return.
  TimeNs failure_time = 0;
  TimeNs recovery_time = 0;  // Its daemons are up again, and its instances are denied.
};

// Everything that one run observed. Times are on the coordinator's clock.
struct RunRecord {
  uint32_t subscriber_count = 0;
  size_t agent_count = 0;
  size_t relay_count = 0;
  size_t rack_fed_agent_count = 0;  // At the end of the load.
  size_t process_count = 0;
  bool supports_injection = false;
  TimeNs start_time = 0;  // Of the load.
  int64_t start_unix_ms = 0;
  TimeNs clock_error = 0;
  Commands commands;
  History history;
  Measurements measurements;
  std::map<std::string, Arrivals> machine_arrivals;  // By the host name of each machine that has joined.
  std::vector<DaemonId> rack_daemon_ids;             // The failed rack.
  std::vector<DaemonId> single_daemon_ids;           // Daemons that failed one at a time.
  TimeNs rack_return_time = 0;
  SiteRecord site;
  std::vector<WaveRecord> waves;
  std::map<DaemonId, TimeNs> restart_times;  // Of the daemons that restarted without being reported as failed.
  Violations violations;                     // Conditions that the run waited for in vain.
};

// Runs the checks and computes the figures.
nlohmann::ordered_json build_report(const Options& options, const RunRecord& run);
// The main figures of `report`, for a terminal.
std::string format_summary(const nlohmann::ordered_json& report);
// One CSV row for each applied command.
std::string format_samples(const RunRecord& run);

}  // namespace clustermap::sim
