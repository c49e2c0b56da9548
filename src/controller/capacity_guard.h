#pragma once

#include <deque>

#include "controller/capacity_projection.h"
#include "controller/types.h"
#include "controller/write_group.h"
#include "net/background_thread.h"
#include "protocol/local.pb.h"
#include "records/epoch_state.h"

namespace clustermap::controller {

// Decides for the gateways and for the controller whether a change of placement fits the daemons' capacity. Only the
// leader's is used. It has a thread of its own, so that it delays no failure report, barrier or check of a mark-down.
//
// A permitted change is reserved: until it is in the map, or its evidence has expired, every other change is judged on
// top of it, but cannot use the space that it frees, because it may still fail. So concurrent changes cannot together
// fill a daemon, and none has to be repeated because of another.
class CapacityGuard {
 public:
  enum class CommandKind : uint8_t { kMarkOut, kPoolStep };

  CapacityGuard(net::EventLoop& loop, const EpochState& state) : state_(state), background_(loop) {}

  // Call it for every epoch. `changed_keys` is absent after a snapshot.
  void add_epoch(const std::optional<std::vector<std::string_view>>& changed_keys);
  // Call it on every tick of a leader, with the model of the latest analysis or null.
  void advance_time(std::shared_ptr<const UsageModel> model, ServiceTime now);
  // Call it on every tick of a follower.
  void clear_requests(ServiceTime now);
  // See StatusMonitor::set_suspended(). In between, nothing can be projected, so only a request that repairs or
  // deletes an undecodable record is permitted.
  void set_suspended(bool is_suspended) {
    is_suspended_ = is_suspended;
    clear_requests(now_);
  }
  void set_summary(const pb::UsageSummary& summary, ServiceTime now);
  // Returns a summary if one is due for the followers.
  std::optional<pb::UsageSummary> take_summary();

  // For a query with `checks_capacity`. May not call `on_answer`, because the gateway repeats a query.
  void answer_query(const pb::ControllerQuery& query, std::function<void(pb::ControllerAnswer)> on_answer);

  // `commands` are all those of `kind` that are due. Call it every second.
  void set_commands(CommandKind kind, const std::vector<PlannedCommand>& commands);
  CommandBodies list_permitted_commands(CommandKind kind) const;
  // Whether a command has been permitted since the last call.
  bool take_permission_change() { return std::exchange(has_new_permission_, false); }
  // Names the commands that do not fit.
  std::vector<pb::ReplicaStatus::Warning> list_warnings() const;
  size_t get_judgement_count() const { return judgement_count_; }

 private:
  struct Request {
    pb::ControllerQuery query{};
    std::function<void(const std::string& risk)> on_verdict;
    ServiceTime deadline{};      // Of a gateway's.
    bool is_separate = false;    // Otherwise it is judged together with the other requests of its queue.
    bool may_vary = true;        // It may join a group that writes its record. See WriteGroup.
    bool needs_reports = false;  // See CapacityProjection::Verdict.
    std::string body{};          // Of the controller's command.
  };
  using Queue = std::deque<Request>;
  struct Reservation {
    pb::Write write;
    std::optional<std::string> replaced_value;
    ServiceTime deadline;
    std::shared_ptr<const CapacityProjection::PlacedBytes> freed_bytes;  // By its whole judgement. May be null.
  };
  struct CommandState {
    std::string subject;
    std::optional<ServiceTime> verdict_time{};
    std::string risk{};
    bool is_queued = false;
  };
  struct Commands {
    CommandBodies bodies;
    std::map<std::string, CommandState> states;  // By body.
  };

  std::shared_ptr<const UsageModel> select_model() const;
  std::vector<Request> take_requests(Queue& queue, const UsageModel& model, WriteGroup& group) const;
  std::shared_ptr<const UsageModel> add_inherited_daemons(std::shared_ptr<const UsageModel> model);
  void prepare_projection();
  void start_judgement();
  void finish_judgement(Queue& queue, std::vector<Request> requests, const WriteGroup& group,
                        const CapacityProjection::Verdict& verdict);
  void reserve_writes(const Writes& writes, const CapacityProjection::Verdict& verdict);
  bool is_command_due(const CommandState& state) const;

  const EpochState& state_;
  std::shared_ptr<const UsageModel> analyzed_model_;
  std::shared_ptr<const UsageModel> model_;  // That with `inherited_daemons_`.
  // The daemons of the previous leader's summary that have not reported to this one.
  absl::flat_hash_map<DaemonId, UsageModel::Daemon> inherited_daemons_;
  std::shared_ptr<const UsageModel> summary_;
  ServiceTime summary_time_{};  // When a follower received one, or the leader sent one.
  ServiceTime now_{};
  Queue gateway_requests_;
  Queue command_requests_;
  std::set<uint64_t> open_query_ids_;
  std::map<std::string, Reservation, std::less<>> reservations_;  // By key.
  std::map<CommandKind, Commands> commands_;
  size_t judgement_count_ = 0;
  bool has_new_permission_ = false;
  bool is_suspended_ = false;
  bool is_prepared_ = false;
  bool is_judging_ = false;
  bool has_served_gateway_ = false;    // In the last judgement. The two queues alternate.
  ServiceTime command_resume_time_{};  // Before it, no command that does not fit is judged again.
  uint64_t term_ = 0;                  // Increases when the requests are cleared.
  CapacityProjection projection_;      // Used only by the thread of `background_`.
  net::BackgroundThread background_;
};

}  // namespace clustermap::controller
