#pragma once

#include <set>

#include "controller/placement_table.h"
#include "controller/status_table.h"
#include "controller/usage_model.h"

// Compares the status reports with the placement of every PG.
// A PG's report counts if its current primary made it since its latest boot.
namespace clustermap::controller {

// With more PGs in all, none is examined, and all count as unreported.
inline constexpr uint64_t kMaxAnalyzedPgCount = 1 << 21;

struct PoolAnalysis {
  pb::PoolUsage usage;
  // The oldest epoch at which its PGs were reported, if all are clean where their data belongs. Otherwise 0.
  EpochNumber clean_epoch = 0;
};

struct PgAnalysis {
  std::map<PoolId, PoolAnalysis> pools{};
  std::vector<pb::DaemonUsage> daemons{};
  std::shared_ptr<const UsageModel> usage_model{};
  CommandBodies usage_updates{};                 // See list_usage_updates().
  std::vector<std::string> weight_mismatches{};  // See list_weight_mismatches().
  bool expects_reports = false;                  // Some daemon has reported, now or to an earlier leader.
  // The first epoch that a PG may need in order to peer. UINT64_MAX if all are clean, or if no reports are expected.
  EpochNumber oldest_needed_epoch = UINT64_MAX;

  bool are_all_pgs_active() const;
};

pb::ControllerAnswer make_usage_answer(const PgAnalysis& analysis, bool lists_pg_bytes = false);

// Keeps the state of every PG, and examines one again only if its placement, one of its daemons or its primary's
// report has changed. Does no I/O.
class PgAnalyzer {
 public:
  enum class State : uint8_t { kUnreported, kInactive, kDegraded, kClean };
  struct PgSummary {
    uint64_t byte_count = 0;
    EpochNumber epoch = 0;  // That of the report if the PG is clean, and otherwise the last in which it was.
    uint64_t mapping_hash = 0;
    EpochNumber min_interval_epoch = 0;  // The current interval did not start before it.
    int64_t since_ms = 0;                // The Unix time of the last change of `state` or `is_below_min_size`.
    DaemonId primary_id = map::kNoDaemon;
    State state = State::kUnreported;
    bool is_below_min_size = false;
  };
  struct Pool {
    const fb::Pool* record = nullptr;
    bool is_unused = false;   // No current or retired disk that it has ever been able to use may hold data.
    bool was_unused = false;  // These two are as of `pgs`.
    uint32_t min_size = 0;
    std::vector<PgSummary> pgs{};

    bool is_unplaced(const PgSummary& pg) const { return is_unused && pg.primary_id == map::kNoDaemon; }
  };

  // Takes time in proportion to the number of daemons. `epoch` is that of `records`. `failed_ids` are the daemons that
  // have failed but are still up in them.
  void set_inputs(RecordSet records, StatusTable table, EpochNumber epoch = 0, std::set<DaemonId> failed_ids = {});
  // Brings get_placements() and Pool::pgs up to date with the inputs. Returns false if there are too many PGs.
  bool try_update_pgs();
  // With `are_reports_pending`, a missing report may only be on its way.
  PgAnalysis compute_analysis(bool are_reports_pending = false);

  const RecordSet& get_records() const { return records_; }
  const PlacementTable& get_placements() const { return placements_; }
  const std::map<PoolId, Pool>& get_pools() const { return pools_; }
  const StatusTable& get_table() const { return table_; }
  bool has_reports() const { return !table_.get_reports().empty(); }
  // Whether the map shows that a daemon has reported.
  bool has_recorded_reports() const { return has_recorded_reports_; }
  bool expects_reports() const { return has_reports() || has_recorded_reports_; }
  bool has_peering_daemon() const { return has_peering_daemon_; }

  bool is_mark_down_due(std::optional<DaemonId> id) const { return id && failed_ids_.contains(*id); }
  const fb::Daemon* find_daemon(std::optional<DaemonId> id) const;
  // Returns null unless the daemon has reported since its latest boot.
  const DaemonReport* find_daemon_report(std::optional<DaemonId> id) const;
  const PgReport* find_report(PoolId pool_id, const map::Placement& placement) const;
  // Whether `id` has all data of the PG. A daemon that has booted since the report may have missed writes.
  bool is_complete(const PgReport& report, std::optional<DaemonId> id) const;

 private:
  // What the examination of a PG reads, so that it touches no record.
  struct Daemon {
    const fb::Daemon* record;
    EpochNumber up_from_epoch;
    const DaemonReport* report = nullptr;  // Of its latest boot.
  };

  const Daemon* find_entry(std::optional<DaemonId> id) const;
  bool has_failed(std::optional<DaemonId> id) const;
  DaemonFilter find_changed_reports() const;
  PgSummary summarize_pg(const fb::Pool& pool, const map::Placement& placement, const PgSummary& previous) const;
  std::vector<pb::DaemonUsage> list_daemon_usage() const;
  void update_usage_model(bool examines_pgs, bool are_reports_pending);

  RecordSet records_;
  StatusTable table_;
  EpochNumber epoch_ = 0;
  std::set<DaemonId> failed_ids_;
  absl::flat_hash_map<DaemonId, Daemon> daemons_;
  std::map<PoolId, Pool> pools_;
  bool has_recorded_reports_ = false;
  bool has_failed_daemon_ = false;
  bool has_peering_daemon_ = false;

  PlacementTable placements_;
  std::shared_ptr<const UsageModel> usage_model_;  // Of the last compute_analysis().
  // As of the last try_update_pgs().
  StatusTable examined_table_;
  EpochNumber examined_epoch_ = 0;
  std::set<DaemonId> examined_failed_ids_;
  bool is_up_to_date_ = false;
};

}  // namespace clustermap::controller
