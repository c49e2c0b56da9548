#pragma once

#include <set>

#include "controller/status_table.h"

// Compares the status reports with the placement of every PG, which takes about a microsecond per PG.
// A PG's report counts if its current primary made it since its latest boot.
namespace clustermap::controller {

// With more PGs in all, none is examined, and all count as unreported.
inline constexpr uint64_t kMaxSurveyedPgCount = 1 << 21;

struct PoolSurvey {
  pb::PoolUsage usage;
  // The oldest epoch at which its PGs were reported, if all are clean where their data belongs. Otherwise 0.
  EpochNumber clean_epoch = 0;
};

struct PgSurvey {
  std::map<PoolId, PoolSurvey> pools{};
  bool expects_reports = false;  // Some daemon has reported, now or to an earlier leader.
  // The first epoch that a PG may need in order to peer. UINT64_MAX if all are clean, or if no reports are expected.
  EpochNumber oldest_needed_epoch = UINT64_MAX;
};

PgSurvey survey_pgs(const RecordReader& records, const StatusTable& table);

// Returns why it is not safe to stop `stopped_ids` and to erase `destroyed_ids`, or nothing if it is.
// Every PG that one of them serves or holds must be active, and keep `min_size` complete copies on other up daemons.
// An erasure also needs every other PG to be active, because an inactive one may be waiting for any daemon.
// The copies on `reserved_ids`, which other commands are about to withdraw, do not count.
std::vector<std::string> list_risks(const RecordReader& records, const StatusTable& table,
                                    const std::set<DaemonId>& stopped_ids, const std::set<DaemonId>& destroyed_ids,
                                    const std::set<DaemonId>& reserved_ids);

}  // namespace clustermap::controller
