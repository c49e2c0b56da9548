#pragma once

#include "balancer/balancer.h"
#include "controller/capacity_guard.h"
#include "controller/pg_analysis.h"
#include "controller/types.h"
#include "net/background_thread.h"
#include "protocol/local.pb.h"
#include "records/epoch_state.h"

namespace clustermap::controller {

// Runs the balancer on the leader while the flag `autobalance` is set. A step is one batch. It starts once every PG has
// been clean, and placement unchanged, for an interval, so a drain or a split that waits for the same recovery goes
// first. Plans have a thread of their own. Nothing is stored: a new leader plans from the map and the reports.
class AutoBalancer {
 public:
  struct Settings {
    std::chrono::seconds interval{60};
    uint32_t step_percent = 5;
  };

  // A batch delays the commands behind it, such as fences.
  static constexpr size_t kMaxStepChangeCount = 500;

  AutoBalancer(net::EventLoop& loop, const EpochState& state, Settings settings, CapacityGuard& guard)
      : state_(state), settings_(settings), guard_(guard), background_(loop) {}

  // Call it for every epoch. `changed_keys` is absent after a snapshot.
  void add_epoch(const std::optional<std::vector<std::string_view>>& changed_keys, ServiceTime now);
  // Call it on every tick of a follower.
  void restart_interval(ServiceTime now);
  // Call it every second on the leader. Starts a plan if one is due.
  void advance_time(const PgAnalysis& analysis, ServiceTime now);
  // Returns the step that the capacity guard has permitted, until placement changes or that verdict expires.
  CommandBodies list_steps() const;
  const std::string& get_step_permit() const { return step_permit_; }
  std::vector<pb::ReplicaStatus::Warning> list_warnings() const;

 private:
  struct Obstacle {
    std::string reason;
    std::string remedy;
  };
  struct Step {
    std::string body{};  // Empty if nothing needs to move.
    Writes writes{};
    std::optional<Obstacle> obstacle{};
  };

  static Step plan_step(const RecordReader& records, const UsageModel& model, uint32_t step_percent);
  std::optional<Obstacle> find_obstacle(const PgAnalysis& analysis) const;
  void check_step(Step step);

  const EpochState& state_;
  const Settings settings_;
  CapacityGuard& guard_;
  ServiceTime now_{};
  ServiceTime next_plan_time_{};
  EpochNumber placement_epoch_ = 0;  // The latest that changed an input of placement.
  uint64_t interval_number_ = 0;     // A plan or a verdict of an earlier interval is dropped.
  bool is_planning_ = false;
  std::optional<Obstacle> obstacle_;       // As of the last advance_time().
  std::optional<Obstacle> plan_obstacle_;  // Of the last plan or its verdict.
  // Since when changes of placement alone have kept a plan from starting or ending.
  std::optional<ServiceTime> postponement_start_;
  std::string step_body_;
  std::string step_permit_;
  ServiceTime step_deadline_{};
  net::BackgroundThread background_;
};

}  // namespace clustermap::controller
