#pragma once

#include <deque>

#include "controller/pg_analysis.h"
#include "net/background_thread.h"

namespace clustermap::controller {

// Answers the queries for PG lists and for available space from the state that the latest analysis has left.
//
// Barriers and guarded commands use the same thread. So a query starts no analysis, and runs in slices of which only
// one is posted at a time: however many readers there are, other tasks wait for at most one slice.
class PgReader {
 public:
  using AnswerHandler = std::function<void(pb::ControllerAnswer)>;

  // Only the thread of `background` may use `analyzer`.
  PgReader(net::BackgroundThread& background, PgAnalyzer& analyzer) : background_(background), analyzer_(analyzer) {}

  static bool is_own_query(const pb::ControllerQuery& query) {
    return query.has_pg_selection() || query.estimates_available_bytes();
  }
  // Drops the repetition of a waiting query, and a query beyond the limit, which the gateway repeats.
  void add_query(const pb::ControllerQuery& query, AnswerHandler on_answer);
  // Call it after each analysis, with the epoch of its inputs. `analysis` must stay valid until clear_queries().
  void set_analysis(const PgAnalysis& analysis, EpochNumber epoch, double full_ratio);
  // Call it for each epoch of the map.
  void add_epoch(EpochNumber epoch, bool changes_placement);
  // Call it before the analyzer loses its inputs.
  void clear_queries();

 private:
  struct Job {
    pb::ControllerQuery query;
    AnswerHandler on_answer;
    // Until then it waits for an analysis that has the placements of the query's epoch.
    net::Clock::time_point wait_end_time;
    // A slice owns these while it runs.
    pb::ControllerAnswer answer{};
    uint64_t next_position = 0;
    std::map<std::string, uint64_t, std::less<>> available_bytes{};  // By pool name.
  };

  // The latest epoch whose placements are those of the analysis.
  EpochNumber get_placement_epoch() const { return placement_epoch_ <= analyzed_epoch_ ? epoch_ : analyzed_epoch_; }
  void start_slice();
  void finish_job(Job& job);
  // Both run on the thread of `background_`, and return true once `job` is complete.
  bool list_pgs(Job& job);
  bool estimate_next_pool(Job& job, double full_ratio);

  net::BackgroundThread& background_;
  PgAnalyzer& analyzer_;
  const PgAnalysis* analysis_ = nullptr;
  double full_ratio_ = 1;
  EpochNumber analyzed_epoch_ = 0;
  EpochNumber epoch_ = 0;
  EpochNumber placement_epoch_ = 0;  // The latest that may have changed a placement.
  std::deque<std::shared_ptr<Job>> jobs_;
  bool is_slice_running_ = false;
};

}  // namespace clustermap::controller
