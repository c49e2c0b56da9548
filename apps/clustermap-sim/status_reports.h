#pragma once

#include <future>

#include "clustermap-sim/control_protocol.h"
#include "clustermap/status_report.h"
#include "records/epoch_state.h"

// What the simulated daemons report about their PGs.
namespace clustermap::sim {

inline constexpr TimeNs kStatusReportInterval = 4'000'000'000;

// Places every PG once per kStatusReportInterval, on threads of its own. One object does that for all daemons, because
// one machine cannot keep the PGs of each of thousands. A PG is clean while all its daemons are up, and its copies
// follow its placement at once.
class StatusPlanner {
 public:
  // The first reports choose the size of a copy so that the fullest disk has this usage.
  explicit StatusPlanner(uint32_t fullest_disk_percent) : fullest_disk_percent_(fullest_disk_percent) {}

  // Never blocks. Returns the reports, in the order of `primary_id`, of an earlier call's `state` once they are ready.
  std::optional<std::vector<PgReport>> poll_reports(const EpochState& state);

 private:
  std::vector<PgReport> compute_reports(const EpochState& state);

  const uint32_t fullest_disk_percent_;
  uint64_t copy_bytes_ = 0;                                       // With the overhead on the disk.
  std::map<PoolId, std::vector<EpochNumber>> last_clean_epochs_;  // By PG.
  TimeNs next_start_time_ = 0;
  std::future<std::vector<PgReport>> result_;
};

// Returns those of `reports` whose primary is one of `daemon_ids`. Both are ascending.
std::vector<PgReport> select_pg_reports(const std::vector<PgReport>& reports, const std::vector<DaemonId>& daemon_ids);
// Returns nullopt if `reports` is empty.
std::optional<StatusReport> make_status_report(const std::vector<PgReport>& reports, DaemonId daemon_id);

}  // namespace clustermap::sim
