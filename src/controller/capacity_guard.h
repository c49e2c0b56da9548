#pragma once

#include <deque>

#include "controller/capacity_bound.h"
#include "controller/capacity_projection.h"
#include "controller/types.h"
#include "net/background_thread.h"
#include "protocol/relay_control.pb.h"
#include "records/epoch_state.h"

namespace clustermap::controller {

// Decides for the gateways and for the controller whether a change of placement fits the daemons' capacity, and issues
// the permits of map/capacity_state.h. Only the leader's is used.
//
// A change gets a shared permit if the CapacityBound has room for it. Otherwise the CapacityProjection judges it alone,
// and only that can refuse it. Each has a thread of its own, so that neither delays the other or a failure report.
//
// The module rejects a permit that another move has overtaken, so safety depends on no timing here. To make that rare,
// an exclusive permit has a *turn*, during which no other is issued: the guard waits until the earlier permits are
// applied, judges the change, and waits until that is applied.
class CapacityGuard {
 public:
  struct Answer {
    std::string risk{};        // Empty if the change fits.
    std::string evidence{};    // The permit, unless the request was a preview.
    uint64_t turn_number = 0;  // Of an exclusive permit that has a turn.
  };
  // Takes nullopt if the request has expired or the leadership has ended.
  using AnswerHandler = std::function<void(std::optional<Answer>)>;

  CapacityGuard(net::EventLoop& loop, const EpochState& state);
  ~CapacityGuard() { *is_cancelled_ = true; }

  // Call it for every epoch. `changed_keys` is absent after a snapshot.
  void add_epoch(const std::optional<std::vector<std::string_view>>& changed_keys);
  // Call it on every tick of a leader, with the model of the latest analysis or null.
  void advance_time(std::shared_ptr<const UsageModel> model, ServiceTime now, int64_t cluster_time_ms);
  // Call it on every tick of a follower.
  void clear_requests();
  // See StatusMonitor::set_suspended(). In between, nothing can be projected, so only a request that repairs or
  // deletes an undecodable record is permitted.
  void set_suspended(bool is_suspended) {
    is_suspended_ = is_suspended;
    clear_requests();
  }

  // For a gateway's query with `checks_capacity`. May not call `on_answer`, because the gateway repeats a query.
  void answer_query(const pb::ControllerQuery& query, std::function<void(pb::ControllerAnswer)> on_answer);
  // For a command of the controller, which gets an exclusive permit. `list_writes` is called when it is judged, and
  // returns what the command would write then.
  void judge_command(std::function<Writes()> list_writes, bool is_preview, AnswerHandler on_answer);
  // Call it once the log has rejected the command of that turn, so that no other waits for its writes.
  void end_turn(uint64_t turn_number);

  // False if every change is known to fit, because no reported pool has data.
  bool needs_verdicts() const;
  // Whether neither thread has a request or an input to process.
  bool is_idle() const { return !bound_task_start_ && !judgement_deadline_; }
  // Of the CapacityProjection.
  size_t get_judgement_count() const { return judgement_count_; }

 private:
  struct Request {
    pb::ControllerQuery query{};
    std::function<Writes()> list_writes{};  // In place of those of `query`.
    AnswerHandler on_answer;
    ServiceTime deadline;
    bool needs_reports = false;  // See CapacityProjection::Verdict.
  };
  using Queue = std::deque<Request>;
  // One write of a permit that has not been seen in the map.
  struct AwaitedWrite {
    std::optional<std::string> value;
    ServiceTime deadline;
  };
  enum class Turn : uint8_t { kNone, kAwaitingEarlierPermits, kJudging, kAwaitingOwnPermit };

  void add_request(Queue& queue, Request request);
  static void add_to_queue(Queue& queue, Request request);
  Queue::iterator find_ready_request(Queue& queue) const;
  bool has_ready_request(Queue& queue) const { return find_ready_request(queue) != queue.end(); }
  // Moves one to `exclusive_requests_` if the bound cannot answer it.
  void promote_shared_request(bool owns_generation);
  void start_work();
  void start_bound_task(bool takes_requests);
  void start_judgement(Queue& queue);
  void finish_judgement(Request request, const std::optional<CapacityProjection::Verdict>& verdict,
                        uint64_t move_index);
  std::string encode_exclusive_permit(uint64_t move_index) const;
  void await_writes(const Writes& writes);

  const EpochState& state_;
  map::CapacityState capacity_state_;  // Of `state_`.
  uint64_t guard_id_;                  // Random, and new whenever the bound forgets its permits.
  std::shared_ptr<const UsageModel> model_;
  ServiceTime now_{};
  int64_t cluster_time_ms_ = 0;
  bool is_suspended_ = false;

  Queue shared_requests_;
  Queue exclusive_requests_;
  Queue previews_;
  std::set<uint64_t> open_query_ids_;
  Turn turn_ = Turn::kNone;
  uint64_t turn_number_ = 0;               // Of the latest turn that has had its judgement.
  bool are_shared_requests_next_ = false;  // They and the turns alternate.
  bool is_preview_next_ = false;           // Likewise.
  std::map<std::string, std::vector<AwaitedWrite>, std::less<>> awaited_writes_;  // By key, oldest first.

  std::optional<std::vector<std::string>> changed_keys_;  // Since the last task of the bound, if known.
  bool has_new_inputs_ = false;                           // Likewise.
  std::optional<ServiceTime> bound_task_start_;
  bool has_bound_task_requests_ = false;
  bool is_projection_prepared_ = false;
  std::optional<ServiceTime> judgement_deadline_;  // While one runs.
  std::shared_ptr<std::atomic<bool>> is_cancelled_ = std::make_shared<std::atomic<bool>>();
  size_t judgement_count_ = 0;

  CapacityBound bound_;            // Used only by `bound_thread_`.
  CapacityProjection projection_;  // Used only by `projection_thread_`.
  net::BackgroundThread bound_thread_;
  net::BackgroundThread projection_thread_;
};

}  // namespace clustermap::controller
