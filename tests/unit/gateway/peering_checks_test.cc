#include "gateway/barrier/peering_checks.h"

#include <gmock/gmock.h>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Daemon 0 is down and may serve a stale map, and daemon 1 is up.
class PeeringChecksTest : public testing::Test {
 protected:
  struct Waiter {
    BarrierScope scope;
    PeeringChecks::Check check{};
  };

  PeeringChecksTest() {
    for (const PoolId id : {1, 2, 3}) {
      fb::PoolT pool;
      pool.id = id;
      pool.name = "pool";
      state.records.put_record(map::make_pool_key(id), map::encode_record(pool));
    }
    set_daemon(0, /*is_up=*/false);
    set_daemon(1, /*is_up=*/true);
  }

  void set_daemon(DaemonId id, bool is_up) {
    fb::DaemonT daemon;
    daemon.id = id;
    daemon.host = daemon.rack = daemon.instance_id = "a";
    daemon.up = is_up;
    daemon.up_from_epoch = 1;
    daemon.serves_by_peering = true;
    state.records.put_record(map::make_daemon_key(id), map::encode_record(daemon));
    ++state.epoch;
    processes.handle_snapshot(state, now);
  }

  void update_checks() {
    const ProcessSummary summary(processes);
    now += 1s;
    for (Waiter& waiter : waiters) checks.update_check(waiter.check, barrier, waiter.scope, summary, now);
    checks.send_queries(summary, state.records);
  }

  void answer_query(size_t index, PoolId blocked_pool_id, bool lists_pools = true) {
    pb::ControllerAnswer answer;
    PeeringChecks::UnpeeredPgs& pgs = *answer.mutable_unpeered_pgs();
    for (const PoolId id : queries.at(index).first.peering().pool_ids()) {
      if (lists_pools) (*pgs.mutable_pools())[id].set_count(id == blocked_pool_id ? 1 : 0);
      if (id == blocked_pool_id) pgs.set_count(1);
    }
    queries.at(index).second(answer);
    update_checks();
  }

  std::vector<bool> list_outcomes() const {
    std::vector<bool> outcomes;
    outcomes.reserve(waiters.size());
    for (const Waiter& waiter : waiters) outcomes.push_back(waiter.check.result && waiter.check.result->count() == 0);
    return outcomes;
  }

  feed::TimePoint now{1h};
  EpochState state;
  DaemonProcesses processes;
  GrantHistory grants{nullptr};
  std::vector<std::pair<pb::ControllerQuery, PeeringChecks::AnswerHandler>> queries;
  PeeringChecks checks{
      grants, [this](const auto& query, const auto& on_answer) { queries.emplace_back(query, on_answer); }, [] {}};
  Barrier barrier{2, 2, now};
  std::vector<Waiter> waiters{{{.pool_ids = {1}}}, {{.pool_ids = {2}}}};
};

TEST_F(PeeringChecksTest, BarriersShareAQueryAndEachTakesOnlyItsPools) {
  update_checks();
  ASSERT_EQ(queries.size(), 1);
  EXPECT_THAT(queries[0].first.peering().pool_ids(), ElementsAre(1, 2));
  EXPECT_THAT(queries[0].first.peering().unconfirmed_ids(), ElementsAre(0));
  EXPECT_THAT(queries[0].first.peering().confirmed_ids(), ElementsAre(1));
  answer_query(0, /*blocked_pool_id=*/2);
  EXPECT_THAT(list_outcomes(), ElementsAre(true, false));
  update_checks();
  ASSERT_EQ(queries.size(), 2);
  EXPECT_THAT(queries[1].first.peering().pool_ids(), ElementsAre(2));
}

TEST_F(PeeringChecksTest, BarrierTakesNoAnswerToAQueryThatPrecedesIt) {
  update_checks();
  waiters.push_back({{.pool_ids = {3}}});
  update_checks();
  answer_query(0, /*blocked_pool_id=*/3);
  EXPECT_THAT(list_outcomes(), ElementsAre(true, true, false));
}

TEST_F(PeeringChecksTest, FurtherUnconfirmedProcessInvalidatesTheAnswer) {
  update_checks();
  answer_query(0, /*blocked_pool_id=*/3);
  set_daemon(1, /*is_up=*/false);
  update_checks();
  EXPECT_THAT(list_outcomes(), ElementsAre(false, false));
  EXPECT_THAT(queries.back().first.peering().unconfirmed_ids(), ElementsAre(0, 1));
}

TEST_F(PeeringChecksTest, ErrorOrTotalsWithAnUnpeeredPgEndNoWait) {
  update_checks();
  queries.at(0).second(Error{ErrorCode::kUnavailable, "timeout"});
  update_checks();
  EXPECT_THAT(list_outcomes(), ElementsAre(false, false));
  update_checks();
  answer_query(1, /*blocked_pool_id=*/2, /*lists_pools=*/false);
  EXPECT_THAT(list_outcomes(), ElementsAre(false, false));
}

}  // namespace
}  // namespace clustermap::gateway
