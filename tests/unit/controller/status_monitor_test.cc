#include "controller/status_monitor.h"

#include <gtest/gtest.h>

namespace clustermap::controller {
namespace {

// A gateway repeats a query until it has the answer, and each examination of a million PGs takes seconds.
TEST(StatusMonitorTest, AnswersTheRepetitionsOfAWaitingQueryOnce) {
  net::EventLoop loop;
  const EpochState state;
  StatusMonitor monitor(loop, state, state.records, [] { return SuspectDaemons(); }, /*send_request=*/{});
  monitor.advance_time({});
  std::vector<uint64_t> answered_ids;
  for (const uint64_t id : {1, 1, 1, 2, 3}) {
    pb::ControllerQuery query;
    query.set_query_id(id);
    monitor.answer_query(query, [&](const pb::ControllerAnswer& answer) {
      answered_ids.push_back(answer.query_id());
      if (answer.query_id() == 3) loop.stop();
    });
  }
  loop.run();
  EXPECT_EQ(answered_ids, (std::vector<uint64_t>{1, 2, 3}));
}

}  // namespace
}  // namespace clustermap::controller
