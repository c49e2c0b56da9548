#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <list>

#include "client/past/map_rewinder.h"
#include "client/trial/trial_queue.h"
#include "clustermap/pg_history.h"
#include "protocol/past_epoch.h"

namespace clustermap::client {

// The message is short enough to need no allocation.
inline Error make_memory_error() { return {ErrorCode::kIoError, "out of memory"}; }

// Rebuilds past maps from the cluster's history: by deltas from a checkpoint shortly before the epoch, and otherwise
// by a MapRewinder. It indexes only the maps that are requested, and never a record that a member has quarantined.
// Requests proceed concurrently. Not thread-safe.
class PastMaps {
 public:
  struct Request {
    EpochNumber epoch = 0;  // Must not exceed the last recorded epoch.
    ClusterMap base_map{};
    std::chrono::steady_clock::time_point deadline;       // After it, the request may be dropped without a result.
    std::function<void(Result<ClusterMap>)> on_result{};  // Takes the map of `epoch`, or an error.
    // If set, it first takes the maps from `first_visited_epoch` through `epoch`, in order. Their indexes omit the
    // records with `quarantined_keys`, and those for which `is_skipped` holds.
    std::function<void(const ClusterMap&, const std::vector<std::string>& quarantined_keys)> visit_map{};
    RecordFilter is_skipped{};
    std::vector<PgId> placed_pgs{};  // Those whose intervals `visit_map` computes.
    EpochNumber first_visited_epoch = 0;
    uint32_t max_visits_per_page = UINT32_MAX;  // Bounds the time for which a page occupies the event loop.
    SectionMask sections = kPublishedSections;  // The maps have no records of the others.
  };
  using QuerySender = std::function<void(const pb::HistoryQuery&)>;

  // A call of `send_query` must lead to a later call of handle_page(). One page may answer several equal queries.
  // Unless `trials` is null, a helper process first indexes each map, and places `placed_pgs` in it.
  explicit PastMaps(QuerySender send_query, TrialQueue* trials = nullptr)
      : send_query_(std::move(send_query)), trials_(trials) {}

  // The delay between a page that postpones a request and retry_requests().
  static constexpr std::chrono::milliseconds kRetryDelay{100};

  // Takes every map in ascending order, starting with that of epoch 0.
  void record_map(const ClusterMap& map);
  // After an exception, `request` has not been added.
  void add_request(Request request);
  // This code has already indexed `safe_epochs`, so only a placement in them needs a trial.
  // `page` has at most `permitted_sections`. A request that needs more restarts from `newest_map`, once that has no
  // more either.
  void handle_page(const pb::HistoryPage& page, EpochRange safe_epochs = {},
                   SectionMask permitted_sections = kPublishedSections, const ClusterMap& newest_map = {});
  // A request is postponed, until shortly before its deadline, while its relay lags or has no upstream.
  bool has_postponed_requests() const { return !postponed_queries_.empty(); }
  void retry_requests();
  // Call this after an exception from a member function or from the trials, before the next page. It cancels the
  // trials, and starts each request again at the first epoch that it has not visited.
  void restart_requests();

 private:
  class Reconstruction {
   public:
    Reconstruction(Request request, const std::deque<ClusterMap>& checkpoints);

    const Request& get_request() const { return request_; }
    EpochNumber get_next_epoch() const { return next_epoch_; }
    bool is_done() const { return !is_rewinding_ && map_.get_epoch() == request_.epoch; }
    const ClusterMap& get_map() const { return map_; }
    Request make_remaining_request() const;
    pb::HistoryQuery make_query() const;
    // Verifies the epochs of `page`, and interprets no record.
    Status handle_page(const pb::HistoryPage& page);
    // While this holds, only index_next_epoch() may follow.
    bool has_unindexed_epochs() const { return !unindexed_epochs_.empty(); }
    bool are_unindexed_epochs_in(EpochRange range) const {
      return range.first <= next_epoch_ && state_.epoch <= range.last;
    }
    // What the calls of index_next_epoch() will do.
    pb::TrialRequest make_trial_request() const;
    Status index_next_epoch();

   private:
    Status handle_rewind_page(const pb::HistoryPage& page);
    bool is_skipped(std::string_view key, std::string_view value) const;
    Status apply_deltas(const pb::HistoryPage& page);
    pb::HistoryQuery select_epochs() const;
    void add_epoch(VerifiedEpochPtr epoch);
    void set_map(ClusterMap map, const std::vector<std::string>& quarantined_keys);

    Request request_;
    EpochNumber next_epoch_;                         // The first that the request still needs.
    EpochState state_;                               // The newest that is known.
    ClusterMap map_;                                 // The newest that is indexed.
    std::deque<VerifiedEpochPtr> unindexed_epochs_;  // From `next_epoch_` through that of `state_`.
    QuarantinedRecords quarantined_;
    bool needs_rebuild_ = false;  // `quarantined_` has grown since `map_` was indexed.
    ClusterMap later_map_;
    bool is_rewinding_ = false;
    bool has_tried_rewind_ = false;
    std::optional<MapRewinder> rewinder_;  // Once the delta of `next_epoch_` has arrived.
  };

  using Position = std::list<Reconstruction>::iterator;

  Status restart_request(Reconstruction& reconstruction, SectionMask permitted_sections, const ClusterMap& newest_map);
  void index_epochs(Position reconstruction, EpochRange safe_epochs);
  // Sends the next query, or ends and erases the request.
  void continue_request(Position reconstruction, const Status& status);

  QuerySender send_query_;
  TrialQueue* trials_;
  std::deque<ClusterMap> checkpoints_;  // The first is epoch 0 and the last is the newest map.
  std::list<Reconstruction> reconstructions_;
  HistoryQuerySet postponed_queries_;
};

}  // namespace clustermap::client
