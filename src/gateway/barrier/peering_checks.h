#pragma once

#include "gateway/barrier/barrier.h"
#include "gateway/barrier/barrier_scope.h"

namespace clustermap::gateway {

// Asks the leader's controller for condition 3 of Barrier. The barriers that lack the confirmations of the same
// processes share one query at a time, whatever their pools.
class PeeringChecks {
 public:
  using UnpeeredPgs = pb::ControllerAnswer::UnpeeredPgs;
  using AnswerHandler = std::function<void(Result<pb::ControllerAnswer>)>;
  using QuerySender = std::function<void(pb::ControllerQuery, AnswerHandler)>;

  struct Query {
    EpochNumber barrier_epoch = 0;                                  // Of one of its barriers.
    std::optional<std::set<PoolId>> pool_ids = std::set<PoolId>();  // Nullopt stands for all.
    bool is_sent = false;
    bool is_finished = false;
    std::optional<UnpeeredPgs> answer{};
  };

  // The state of one barrier.
  struct Check {
    uint64_t hash_sum = 0;  // Of the unconfirmed processes to which the other fields refer.
    std::optional<std::set<PoolId>> pool_ids{};
    std::shared_ptr<Query> query{};
    feed::TimePoint retry_time{};
    std::optional<UnpeeredPgs> result = UnpeeredPgs();  // The latest answer for its pools.
  };

  // Calls `on_answer` after each answer.
  PeeringChecks(GrantHistory& grants, QuerySender send_query, std::function<void()> on_answer)
      : grants_(grants), send_query_(std::move(send_query)), on_answer_(std::move(on_answer)) {}

  // Requires condition 1. Updates `check.result`, and adds `check` to the next query unless all PGs have peered. An
  // earlier query would not do: a daemon that it counts as confirmed may have been replaced since.
  void update_check(Check& check, const Barrier& barrier, const BarrierScope& scope, const ProcessSummary& summary,
                    feed::TimePoint now);
  // Call it after update_check(), before `summary` changes.
  void send_queries(const ProcessSummary& summary, const RecordReader& records);

 private:
  GrantHistory& grants_;
  QuerySender send_query_;
  std::function<void()> on_answer_;
  std::map<uint64_t, std::shared_ptr<Query>> queries_;  // The unfinished ones, by Check::hash_sum.
};

}  // namespace clustermap::gateway
