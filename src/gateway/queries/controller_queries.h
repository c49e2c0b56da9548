#pragma once

#include <map>
#include <random>

#include "protocol/relay_control.pb.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Asks the leader's controller, which alone has the daemons' status reports.
class ControllerQueries {
 public:
  using AnswerHandler = std::function<void(Result<pb::ControllerAnswer>)>;

  ControllerQueries(net::EventLoop& loop, ReplicaClient& replica) : loop_(loop), replica_(replica) {}

  // The answer is from this member's epoch or a later one. The errors are `overloaded` and `unavailable`.
  void start_query(pb::ControllerQuery query, AnswerHandler on_answer);
  void handle_answer(pb::ControllerAnswer answer);

 private:
  struct Query {
    pb::DaemonNoticeBatch message;
    AnswerHandler on_answer;
    net::Timer timer;
    net::Clock::time_point deadline;

    explicit Query(net::EventLoop& loop) : timer(loop) {}
  };

  void repeat_query(uint64_t id, net::Clock::duration interval);
  void finish_query(uint64_t id, Result<pb::ControllerAnswer> answer);

  net::EventLoop& loop_;
  ReplicaClient& replica_;
  std::map<uint64_t, Query> queries_;
  // The controller tells queries apart by their ids alone, also those of other and earlier gateways.
  uint64_t next_query_id_ = uint64_t{std::random_device()()} << 32 | std::random_device()();
};

}  // namespace clustermap::gateway
