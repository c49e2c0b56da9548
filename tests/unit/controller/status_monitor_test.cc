#include "controller/status_monitor.h"

#include <gtest/gtest.h>

#include "unit/placement/map_builder.h"

namespace clustermap::controller {
namespace {

using namespace std::chrono_literals;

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

// The leader of three daemons and one clean PG, whose replica has replaced some epochs by a snapshot.
class SkippedEpochsTest : public testing::Test {
 protected:
  SkippedEpochsTest() {
    for (DaemonId id = 0; id < 3; ++id) {
      fb::DaemonT daemon = test::make_daemon(id, 1, 1);
      daemon.fullness = fb::Fullness::Available;
      state.records.put_record(test::make_key(daemon), map::encode_record(daemon));
    }
    fb::PoolT pool = test::make_pool(1, 1, 3);
    pool.min_size = 2;
    state.records.put_record(test::make_key(pool), map::encode_record(pool));
    monitor.add_epoch(std::nullopt, now);
    monitor.advance_time(now);
    now += 1min;
    send_reports();
    state.epoch = 20;
    monitor.add_epoch(std::nullopt, now);
  }

  void send_reports() {
    pb::DaemonNoticeBatch::Entry entry;
    pb::DaemonNotice::StatusReport& report = *entry.mutable_notice()->mutable_status_report();
    report.set_epoch(state.epoch);
    pb::DaemonNotice::PgStatus& pg = *report.add_pgs();
    pg.set_pool_id(1);
    pg.set_state(pb::DaemonNotice::PgStatus::CLEAN);
    for (DaemonId id = 0; id < 3; ++id) pg.add_complete_daemon_ids(id);
    for (DaemonId id = 0; id < 3; ++id) {
      entry.set_daemon_id(id);
      monitor.add_notice(entry, now);
    }
  }

  // Returns the number of risks of a command that stops daemon 0, or nullopt if the command must ask again.
  std::optional<int> count_risks() {
    monitor.advance_time(now);
    std::optional<int> count;
    pb::ControllerQuery query;
    query.set_query_id(1);
    query.set_needs_evidence(true);
    query.add_stopped_ids(0);
    monitor.answer_query(query, [&](const pb::ControllerAnswer& answer) { count = answer.risks_size(); });
    pb::ControllerQuery later_query;
    later_query.set_query_id(2);
    monitor.answer_query(later_query, [this](const pb::ControllerAnswer&) { loop.stop(); });
    loop.run();
    return count;
  }

  net::EventLoop loop;
  EpochState state{.epoch = 10};
  StatusMonitor monitor{loop, state, state.records, [] { return SuspectDaemons(); }, /*send_request=*/{}};
  ServiceTime now{};
};

TEST_F(SkippedEpochsTest, GuardAwaitsTheNextReports) {
  EXPECT_EQ(count_risks(), std::nullopt);
  now += 5s;
  send_reports();
  EXPECT_EQ(count_risks(), 0);
}

TEST_F(SkippedEpochsTest, GuardRefusesIfNoReportFollows) {
  now += 6s;
  EXPECT_EQ(count_risks(), 1);
}

}  // namespace
}  // namespace clustermap::controller
