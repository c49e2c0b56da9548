#pragma once

#include <deque>

#include "controller/pg_analysis.h"
#include "controller/pg_reader.h"
#include "controller/placement_history.h"
#include "controller/unpeered_pgs.h"
#include "map/records_generated.h"
#include "net/background_thread.h"
#include "records/epoch_state.h"

namespace clustermap::controller {

// Turns the daemons' status reports into full flags, health warnings and answers. Only the leader's is used.
// Whatever examines every PG runs on a thread of its own, so that it delays no failure report.
class StatusMonitor {
 public:
  // See LivenessTracker::list_suspect_daemons().
  using SuspectSource = std::function<SuspectDaemons()>;

  // `records` are those of `state`.
  StatusMonitor(net::EventLoop& loop, const EpochState& state, const RecordReader& records, SuspectSource list_suspects,
                ActingSetReader::RequestSender send_request)
      : state_(state),
        records_(records),
        list_suspects_(std::move(list_suspects)),
        background_(loop),
        acting_set_reader_(background_, std::move(send_request)) {}

  // Call it for every epoch, also while another member leads. See PlacementHistory::add_epoch().
  void add_epoch(const std::optional<std::vector<std::string_view>>& changed_keys, ServiceTime now) {
    if (!changed_keys) snapshot_time_ = now;
    history_.add_epoch(state_.records, state_.epoch, changed_keys, now);
    pg_reader_.add_epoch(state_.epoch, !changed_keys || std::ranges::any_of(*changed_keys, is_placement_key));
  }
  void add_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now) {
    table_.add_notice(records_, entry, now);
  }
  void remove_contradicted_reports(const pb::DaemonNoticeBatch::Entry& entry) {
    table_.remove_contradicted_reports(records_, entry);
  }
  void clear_notices();
  // Call it when placements begin or cease to lack a quarantined record. In between, no PG is examined.
  void set_suspended(bool is_suspended) {
    is_suspended_ = is_suspended;
    clear_notices();
  }
  // Call it every second.
  void scan_reports(ServiceTime now);
  // Call it on every tick. Starts an analysis if one is due.
  void advance_time(ServiceTime now);

  const StatusTable& get_table() const { return table_; }
  const PgAnalysis& get_analysis() const { return analysis_; }
  // Null before the first analysis.
  const std::shared_ptr<const UsageModel>& get_usage_model() const { return analysis_.usage_model; }
  // Whether every PG of the pool was reported clean, where its data belongs, at `min_epoch` or later.
  bool is_pool_clean(PoolId pool_id, EpochNumber min_epoch) const;
  // See PgAnalysis. Absent until the reports can have arrived.
  std::optional<EpochNumber> get_oldest_needed_epoch() const;
  CommandBodies list_fullness_changes() const;
  // The commands that delete the records of map/deleted_pools.h.
  CommandBodies list_forgettable_pools() const;
  std::vector<pb::ReplicaStatus::Warning> list_warnings() const;
  // May not call `on_answer`, because the gateway repeats a query: if too many are waiting, for the repetition of one
  // that is waiting, and as check_copies() describes.
  void answer_query(const pb::ControllerQuery& query, std::function<void(pb::ControllerAnswer)> on_answer);

 private:
  struct Query {
    pb::ControllerQuery message;
    std::function<void(pb::ControllerAnswer)> on_answer;
  };

  // Until then, a missing report may only be on its way.
  bool has_listened_long_enough() const { return analysis_listening_time_ >= StatusTable::kReportLifetime; }
  void start_analysis();
  void answer_usage_query(uint64_t query_id, bool lists_pg_bytes);
  // Runs on the thread of `background_`, after the analyzer has its inputs.
  void track_unpeered_pgs(std::span<const PlacementVersion> versions);
  void check_deleted_pools();
  void answer_peering_query(const pb::ControllerQuery& query, std::function<void(pb::ControllerAnswer)> on_answer);
  void read_histories(std::map<PoolId, std::vector<PgSinceEpoch>> pgs);
  void send_answer(uint64_t query_id, std::optional<pb::ControllerAnswer> answer);
  std::optional<bool> evaluate_pool_fullness(const fb::Pool& pool, const pb::PoolUsage& usage) const;

  const EpochState& state_;
  const RecordReader& records_;
  SuspectSource list_suspects_;
  // The map of a report may be as old again as the report.
  PlacementHistory history_{2 * StatusTable::kReportLifetime};
  StatusTable table_;
  PgAnalysis analysis_;
  ServiceTime analysis_listening_time_{};
  std::optional<ServiceTime> listening_start_;
  ServiceTime now_{};
  ServiceTime snapshot_time_{};  // When `history_` last lost its versions.
  int peering_query_count_ = 0;  // In progress.
  std::vector<fb::DeletedPoolT> stopped_pools_;
  bool is_checking_deleted_pools_ = false;
  bool is_suspended_ = false;
  bool is_analysis_due_ = false;
  bool is_analysis_running_ = false;
  ServiceTime resume_time_{};       // Before it, only a command's query starts an analysis.
  uint64_t term_ = 0;               // Increases when the reports are cleared.
  std::deque<Query> queries_;       // In the order of arrival, until they are answered.
  PgAnalyzer analyzer_;             // Used only by the thread of `background_`.
  UnpeeredPgTracker unpeered_pgs_;  // Likewise.
  net::BackgroundThread background_;
  PgReader pg_reader_{background_, analyzer_};
  ActingSetReader acting_set_reader_;
  ServiceTime next_read_time_{};  // Of `acting_set_reader_`. The maximum while it reads.
};

}  // namespace clustermap::controller
