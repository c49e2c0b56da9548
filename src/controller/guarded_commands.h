#pragma once

#include "base/backoff.h"
#include "controller/capacity_guard.h"
#include "controller/rejected_commands.h"

namespace clustermap::controller {

// Returns the error in the result of a submission of one command. Its code is empty if there is none.
const pb::CommandError& get_command_error(const pb::ReplicaEvent& reply);

// Takes the controller's commands of one kind through the capacity guard, and holds those that do not fit.
//
// The daemons that are due together are judged and applied as one atomic batch, so they make one epoch, and a set that
// fits only as a whole is applied too. A batch that does not fit is halved.
class GuardedCommands {
 public:
  enum class Kind : uint8_t { kMarkOut, kMarkIn, kPoolStep };
  using ReplyHandler = std::function<void(const pb::ReplicaEvent&)>;
  using Submitter = std::function<void(std::string body, std::string evidence, ReplyHandler)>;

  GuardedCommands(Kind kind, const EpochState& state, CapacityGuard& guard, Submitter submit)
      : kind_(kind), state_(state), guard_(guard), submit_(std::move(submit)) {}

  // `commands` are all that are due. Returns those that need no permit, for the caller to submit with
  // get_unguarded_evidence(). Call it every second on the leader.
  CommandBodies set_commands(const std::vector<PlannedCommand>& commands, ServiceTime now);
  std::string get_unguarded_evidence() const;
  // Call it on every tick of a follower.
  void clear_commands() { entries_.clear(); }
  std::vector<pb::ReplicaStatus::Warning> list_warnings(ServiceTime now) const;

 private:
  struct Entry {
    PlannedCommand command;
    size_t order = 0;
    std::string risk{};  // Of the last judgement of this command alone.
    // After a rejection of this command, or of an earlier one in its batch.
    ServiceTime retry_time{};
    Backoff::Duration retry_delay{};
    ServiceTime rejection_time{};
  };

  void start_round();
  void judge_next_group();
  void judge_group(const CommandBodies& group, bool is_preview);
  Writes list_writes(const std::vector<PlannedCommand>& commands) const;
  void handle_verdict(const CommandBodies& group, bool is_preview, const std::optional<CapacityGuard::Answer>& answer);
  void handle_reply(const CommandBodies& group, const pb::ReplicaEvent& reply);

  const Kind kind_;
  const EpochState& state_;
  CapacityGuard& guard_;
  const Submitter submit_;
  ServiceTime now_{};
  std::map<std::string, Entry> entries_;  // By body.
  std::vector<CommandBodies> groups_;     // Of the current round. The last is judged next.
  bool is_busy_ = false;
  // A round that holds commands is followed by a pause, so that they use at most a quarter of the guard's time.
  net::Clock::time_point round_start_time_;
  net::Clock::time_point next_round_time_;
  bool has_held_command_ = false;
  int stale_permit_count_ = 0;  // Of the current round.
  RejectedCommands rejections_;
};

}  // namespace clustermap::controller
