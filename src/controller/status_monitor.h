#pragma once

#include "controller/pg_survey.h"
#include "controller/status_queries.h"
#include "map/records_generated.h"
#include "net/background_thread.h"
#include "records/epoch_state.h"

namespace clustermap::controller {

// Turns the daemons' status reports into full flags, health warnings and answers. Only the leader's is used.
// Whatever examines every PG runs on a thread of its own, so that it delays no failure report.
class StatusMonitor {
 public:
  static constexpr double kNearlyFullRatio = 0.85;
  static constexpr double kFullRatio = 0.95;
  // A full daemon stays full down to this ratio.
  static constexpr double kAvailableRatio = 0.93;

  // `records` are those of `state`.
  StatusMonitor(net::EventLoop& loop, const EpochState& state, const RecordReader& records)
      : state_(state), records_(records), background_(loop) {}

  void add_notice(const pb::DaemonNoticeBatch::Entry& entry, ServiceTime now) {
    table_.add_notice(records_, entry, now);
  }
  void clear_notices();
  // Call it every second. Starts a survey if one is due.
  void scan_reports(ServiceTime now);

  // Whether every PG of the pool was reported clean, where its data belongs, at `min_epoch` or later.
  bool is_pool_clean(PoolId pool_id, EpochNumber min_epoch) const;
  // See PgSurvey. Absent until the reports can have arrived.
  std::optional<EpochNumber> get_oldest_needed_epoch() const;
  CommandBodies list_fullness_changes() const;
  std::vector<pb::ReplicaStatus::Warning> list_warnings() const;
  // Does not call `on_answer` while the map is before the query's epoch, or too many queries are waiting, nor for the
  // repetition of one that is waiting, nor for one that reserves daemons while an earlier leader's reservations last.
  void answer_query(const pb::ControllerQuery& query, std::function<void(pb::ControllerAnswer)> on_answer);

 private:
  // Until then, a missing report may only be on its way.
  bool has_listened_long_enough() const { return survey_listening_time_ >= StatusTable::kReportLifetime; }
  // The first call after clear_notices() starts the interval in which an earlier controller's reservations may last.
  void start_reservation_wait();
  std::optional<bool> judge_pool_fullness(const fb::Pool& pool, const pb::PoolUsage& usage) const;

  const EpochState& state_;
  const RecordReader& records_;
  StatusTable table_;
  PgSurvey survey_;
  ServiceTime survey_listening_time_{};
  std::optional<ServiceTime> listening_start_;
  ServiceTime next_survey_time_{};
  std::optional<net::Clock::time_point> reservation_wait_end_;
  uint64_t term_ = 0;  // Increases when the reports are cleared.
  std::set<uint64_t> waiting_query_ids_;
  StatusQueries queries_;  // Used only by the thread of `background_`.
  net::BackgroundThread background_;
};

}  // namespace clustermap::controller
