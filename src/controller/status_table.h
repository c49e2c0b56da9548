#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>

#include "base/ids.h"
#include "base/record_reader.h"
#include "controller/types.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::controller {

// One daemon's latest statement about one PG.
struct PgReport {
  pb::DaemonNotice::PgStatus::State state;
  absl::InlinedVector<DaemonId, 4> complete_ids;
  uint64_t byte_count;
  EpochNumber last_clean_epoch;
  EpochNumber epoch;  // Of the map by which the daemon judged the PG.
  ServiceTime time;
};

struct DaemonReport {
  EpochNumber up_from_epoch = 0;  // The boot that made it.
  uint64_t sequence = 0;
  EpochNumber epoch = 0;  // The daemon has held it.
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  ServiceTime time{};
  ServiceTime oldest_pg_time{};                                      // A lower bound of the times in `pgs`.
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, PgReport> pgs;  // By pool id and PG.
  // Likewise, for the few inactive PGs of `pgs` that name the daemons which they wait for.
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, std::vector<DaemonId>> blocker_ids;

  double get_used_ratio() const {
    return capacity_bytes == 0 ? 0 : static_cast<double>(used_bytes) / static_cast<double>(capacity_bytes);
  }
};

// The status reports that the leader has received. They are in no log, so a new leader starts without any.
// Each daemon writes only its own entry, and a reader decides whose statement about a PG counts.
// A copy shares the entries, is unaffected by later changes, and may be read on another thread.
class StatusTable {
 public:
  static constexpr std::chrono::seconds kReportLifetime{15};
  // A daemon reports at least every 5 s.
  static constexpr std::chrono::seconds kReportArrivalTime{6};
  // Further PGs count as unreported.
  static constexpr size_t kMaxPgReportCount = 1 << 21;
  static constexpr size_t kMaxPgReportsPerDaemon = 1 << 15;
  static constexpr int kMaxBlockerCount = 16;  // Of one PG.

  // Ignores a notice that is no status report, or is not from the process that `records` show as up.
  void add_notice(const RecordReader& records, const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now);
  // For a notice that is too old to count: removes its sender's earlier statements with another state or other copies.
  void remove_contradicted_reports(const RecordReader& records, const pb::DaemonNoticeBatch::Entry& entry);
  void remove_expired_reports(ServiceTime now);

  const std::map<DaemonId, std::shared_ptr<const DaemonReport>>& get_reports() const { return reports_; }

 private:
  DaemonReport& edit_report(DaemonId id);

  std::map<DaemonId, std::shared_ptr<const DaemonReport>> reports_;
  size_t pg_report_count_ = 0;
};

}  // namespace clustermap::controller
