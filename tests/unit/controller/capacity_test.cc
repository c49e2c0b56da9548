#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "controller/capacity_guard.h"
#include "controller/pg_analysis.h"
#include "map/capacity_thresholds.h"
#include "unit/placement/map_builder.h"

namespace clustermap::controller {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = CapacityGuard::CommandKind;

pb::Write make_write(const auto& object) {
  pb::Write write;
  write.set_key(test::make_key(object));
  write.set_value(map::encode_record(object));
  return write;
}

// Six daemons of 1,000 bytes, each in a rack of its own. Overrides place every PG.
class CapacityTest : public testing::Test {
 protected:
  static constexpr DaemonId kDaemonCount = 6;
  struct Pg {
    uint64_t byte_count;
    std::vector<DaemonId> holder_ids;
  };

  CapacityTest() {
    for (DaemonId id = 0; id < kDaemonCount; ++id) test::put_object(state.records, make_daemon(id));
  }

  static fb::DaemonT make_daemon(DaemonId id, bool is_in = true) {
    fb::DaemonT daemon = test::make_daemon(id, 1, 1);
    daemon.fullness = fb::Fullness::Available;
    daemon.is_in = is_in;
    return daemon;
  }

  static pb::Write make_move(uint32_t pg, std::vector<DaemonId> ids, PoolId pool_id = 1) {
    return make_write(test::make_override(pool_id, pg, std::move(ids)));
  }

  void add_pool(std::vector<Pg> pgs, uint32_t erasure_k = 0) {
    const PoolId id = pools.size() + 1;
    test::put_object(state.records, test::make_pool(id, pgs.size(), pgs[0].holder_ids.size(), erasure_k));
    for (uint32_t pg = 0; pg < pgs.size(); ++pg) apply_write(make_move(pg, pgs[pg].holder_ids, id));
    pools[id] = std::move(pgs);
  }

  void apply_write(const pb::Write& write) {
    state.records.put_record(write.key(), write.value());
    guard.add_epoch(std::vector<std::string_view>{write.key()});
  }

  // The daemons that `used_bytes` omits send no report.
  PgAnalysis analyze_reports(const std::vector<uint64_t>& used_bytes, bool are_reports_pending = false) {
    StatusTable table;
    for (DaemonId id = 0; id < used_bytes.size(); ++id) {
      pb::DaemonNoticeBatch::Entry entry;
      entry.set_daemon_id(id);
      pb::DaemonNotice::StatusReport& report = *entry.mutable_notice()->mutable_status_report();
      report.set_epoch(state.epoch + 1);
      report.set_used_bytes(used_bytes[id]);
      report.set_capacity_bytes(1000);
      for (const auto& [pool_id, pgs] : pools) {
        for (uint32_t pg = 0; pg < pgs.size(); ++pg) {
          pb::DaemonNotice::PgStatus& status = *report.add_pgs();
          status.set_pool_id(pool_id);
          status.set_pg(pg);
          status.set_state(pb::DaemonNotice::PgStatus::CLEAN);
          status.set_byte_count(pgs[pg].byte_count);
          status.mutable_complete_daemon_ids()->Assign(pgs[pg].holder_ids.begin(), pgs[pg].holder_ids.end());
        }
      }
      table.add_notice(state.records, entry, now);
    }
    analyzer.set_inputs(state.records, table, state.epoch);
    PgAnalysis analysis = analyzer.compute_analysis(are_reports_pending);
    guard.advance_time(model = analysis.usage_model, now);
    return analysis;
  }

  // `risk` receives the answer, which is empty if the writes fit.
  void start_query(const std::vector<pb::Write>& writes, std::optional<std::string>& risk, bool is_preview = false,
                   const std::vector<pb::Write>& forced_writes = {}) {
    pb::ControllerQuery query;
    query.set_query_id(++query_count);
    query.set_is_preview(is_preview);
    query.mutable_writes()->Assign(writes.begin(), writes.end());
    query.mutable_forced_writes()->Assign(forced_writes.begin(), forced_writes.end());
    guard.answer_query(
        query, [&risk](const pb::ControllerAnswer& answer) { risk = answer.risks().empty() ? "" : answer.risks(0); });
  }

  void run_until(const std::function<bool()>& is_done) {
    net::Timer timer(loop);
    timer.start_periodic(1ms, [&] {
      if (is_done()) loop.stop();
    });
    loop.run();
  }

  std::string judge_writes(const std::vector<pb::Write>& writes, bool is_preview = true,
                           const std::vector<pb::Write>& forced_writes = {}) {
    std::optional<std::string> risk;
    start_query(writes, risk, is_preview, forced_writes);
    run_until([&] { return risk.has_value(); });
    return risk.value_or("no answer");
  }

  // Daemon 0 has 700 bytes, and daemons 1 to 5 have one PG of 150 each.
  void add_small_pgs() {
    add_pool({{700, {0}}, {150, {1}}, {150, {2}}, {150, {3}}, {150, {4}}, {150, {5}}});
    analyze_reports({700, 150, 150, 150, 150, 150});
  }

  net::EventLoop loop;
  EpochState state{.epoch = 10};
  CapacityGuard guard{loop, state};
  PgAnalyzer analyzer;
  std::shared_ptr<const UsageModel> model;
  std::map<PoolId, std::vector<Pg>> pools;
  ServiceTime now{};
  uint64_t query_count = 0;
};

TEST_F(CapacityTest, CountsEachPgWithItsOwnSize) {
  add_pool({{100, {1}}, {800, {0}}});
  add_pool({{1, {0}}, {1, {0}}, {48, {0}}, {50, {2}}});
  analyze_reports({850, 100, 50, 0, 0, 0});
  EXPECT_EQ(judge_writes({make_move(3, {0}, 2)}), "");
  EXPECT_EQ(judge_writes({make_move(0, {0}), make_move(0, {3}, 2), make_move(1, {3}, 2)}),
            "daemon 0 would be 95% full and exceed move_limit_percent 90");
}

TEST_F(CapacityTest, CountsAnErasureShardAsAFractionOfItsPg) {
  add_pool({{1400, {0, 1, 2}}, {400, {3, 4, 5}}, {200, {3, 4, 5}}}, /*erasure_k=*/2);
  analyze_reports({700, 700, 700, 300, 300, 300});
  EXPECT_EQ(judge_writes({make_move(1, {0, 4, 5})}), "");
  EXPECT_THAT(judge_writes({make_move(1, {0, 4, 5}), make_move(2, {0, 4, 5})}), HasSubstr("0 would be 100% full"));
}

TEST_F(CapacityTest, ScalesCopiesByTheOverheadButNotByOneDaemonsForeignData) {
  add_pool({{100, {0}}, {100, {1}}, {100, {2}}});
  analyze_reports({800, 200, 200, 0, 0, 0});
  EXPECT_THAT(judge_writes({make_move(1, {0})}), HasSubstr("0 would be 100% full"));
  EXPECT_EQ(judge_writes({make_move(0, {1}), make_move(2, {1})}), "");
}

TEST_F(CapacityTest, DerivesSizesFromTheDaemonsIfNoPgHasOne) {
  add_pool({{0, {0}}, {0, {1}}, {0, {2}}});
  analyze_reports({400, 400, 400, 0, 0, 0});
  EXPECT_EQ(judge_writes({make_move(1, {0})}), "");
  EXPECT_THAT(judge_writes({make_move(1, {0}), make_move(2, {0})}), HasSubstr("0 would be 120% full"));
}

TEST_F(CapacityTest, CountsAMoveInFlightOnceWhateverItsProgress) {
  add_pool({{500, {0}}, {200, {1}}, {150, {2}}, {150, {3}}, {100, {4}}});
  analyze_reports({550, 200, 150, 150, 100, 0});
  apply_write(make_move(1, {0}));
  for (const uint64_t received_bytes : {0, 100, 199}) {
    const PgAnalysis analysis = analyze_reports({550 + received_bytes, 200, 150, 150, 100, 0});
    EXPECT_EQ(analysis.daemons[0].projected_bytes(), 750);
    EXPECT_EQ(analysis.daemons[1].projected_bytes(), 0);
    EXPECT_EQ(judge_writes({make_move(2, {0})}), "");
    EXPECT_THAT(judge_writes({make_move(2, {0}), make_move(4, {0})}), HasSubstr("0 would be 100% full"));
  }
}

TEST_F(CapacityTest, PermitsWhatRelievesOrSparesAFullDaemon) {
  add_pool({{900, {0}}, {30, {0}}, {60, {0}}, {890, {1}}, {10, {2}}, {25, {3}}});
  analyze_reports({990, 890, 10, 25, 0, 0});
  EXPECT_EQ(judge_writes({make_move(4, {3})}), "");
  EXPECT_EQ(judge_writes({make_move(1, {1})}), "");
  EXPECT_THAT(judge_writes({make_move(2, {1})}), HasSubstr("1 would be 95% full"));
  EXPECT_THAT(judge_writes({make_move(5, {1})}), HasSubstr("1 would be 92% full"));
  EXPECT_THAT(judge_writes({make_move(4, {0})}), HasSubstr("0 would be 100% full"));
}

TEST_F(CapacityTest, UsesTheThresholdsOfTheMap) {
  add_small_pgs();
  state.records.put_record(map::kCapacityThresholdsKey,
                           map::encode_record(fb::CapacityThresholdsT{.move_limit_percent = 80}));
  EXPECT_EQ(judge_writes({make_move(1, {0})}), "daemon 0 would be 85% full and exceed move_limit_percent 80");
}

TEST_F(CapacityTest, DividesAPgAmongItsChildren) {
  add_pool({{400, {0}}, {400, {1}}, {300, {2}}});
  analyze_reports({400, 400, 300, 0, 0, 0});
  const auto get_sizes = [this](uint32_t pg_count) {
    const std::string value = map::encode_record(test::make_pool(1, pg_count, 1));
    std::vector<uint64_t> sizes(pg_count);
    for (uint32_t pg = 0; pg < pg_count; ++pg)
      sizes[pg] = model->get_copy_bytes(*map::decode_record<fb::Pool>(value), pg);
    return sizes;
  };
  EXPECT_THAT(get_sizes(4), ElementsAre(400, 200, 300, 200));
  EXPECT_THAT(get_sizes(6), ElementsAre(200, 100, 300, 200, 200, 100));
}

TEST_F(CapacityTest, SplitWhoseChildrenStayWithTheirParentFitsAFullDaemon) {
  add_pool({{999, {0}}});
  analyze_reports({999, 0, 0, 0, 0, 0});
  fb::PoolT pool = test::make_pool(1, 3, 1);
  pool.placement_pg_count = 1;
  EXPECT_EQ(judge_writes({make_write(pool)}), "");
}

TEST_F(CapacityTest, DuringAQuarantinePermitsOnlyTheRepairOfTheRecord) {
  add_small_pgs();
  state.records.put_record(map::make_daemon_key(5), "malformed");
  guard.set_suspended(true);
  EXPECT_THAT(judge_writes({make_move(1, {2})}), HasSubstr("quarantined"));
  EXPECT_EQ(judge_writes({make_write(make_daemon(5))}), "");
}

TEST_F(CapacityTest, DoesNotJudgeTheForcedWritesOfARequest) {
  add_small_pgs();
  const std::vector forced_writes{make_move(1, {0}), make_move(2, {0})};
  EXPECT_EQ(judge_writes({make_move(3, {4})}, true, forced_writes), "");
  EXPECT_THAT(judge_writes({make_move(3, {0})}, true, forced_writes), HasSubstr("0 would be 115% full"));
}

TEST_F(CapacityTest, PermitsOnlyOneOfConcurrentChangesThatDoNotFitTogether) {
  add_small_pgs();
  std::array<std::optional<std::string>, 4> risks;
  start_query({make_move(5, {4})}, risks[0]);
  for (const uint32_t pg : {1, 2, 3}) start_query({make_move(pg, {0})}, risks.at(pg));
  run_until([&] { return std::ranges::count(risks, std::optional<std::string>()) == 0; });
  const std::string risk = "daemon 0 would be 100% full and exceed move_limit_percent 90";
  EXPECT_THAT(risks, ElementsAre("", "", risk, risk));
}

TEST_F(CapacityTest, JudgesEachOfConcurrentChangesOfOneRecord) {
  add_pool({{800, {0}}, {150, {1}}, {150, {2}}});
  analyze_reports({800, 150, 150, 0, 0, 0});
  std::array<std::optional<std::string>, 3> risks;
  start_query({make_move(2, {4})}, risks[0]);
  start_query({make_move(1, {0})}, risks[1]);
  start_query({make_move(1, {3})}, risks[2]);
  run_until([&] { return std::ranges::count(risks, std::optional<std::string>()) == 0; });
  EXPECT_THAT(risks, ElementsAre("", "daemon 0 would be 95% full and exceed move_limit_percent 90", ""));
}

class BusyRecordTest : public CapacityTest {
 protected:
  // Sends 41 changes of one override and one weight at once. Returns the number of judgements that they take.
  size_t count_judgements(uint64_t last_daemon_bytes) {
    add_pool({{10, {0}}, {10, {1}}, {10, {2}}});
    analyze_reports({10, 10, 10, 0, 0, last_daemon_bytes});
    std::array<std::optional<std::string>, 41> risks;
    for (uint32_t index = 0; index < risks.size(); ++index) {
      fb::DaemonT daemon = make_daemon(3);
      daemon.weight += index;
      start_query({index % 2 == 0 ? make_move(1, {index % kDaemonCount}) : make_write(daemon)}, risks.at(index));
    }
    run_until([&] { return std::ranges::count(risks, std::optional<std::string>("")) == std::ssize(risks); });
    return guard.get_judgement_count();
  }
};

// The first request is judged alone.
TEST_F(BusyRecordTest, OneJudgementAnswersItsWaitingChanges) { EXPECT_EQ(count_judgements(0), 2); }

// Known issue K82: the bound for several values of a record needs a margin on every daemon.
TEST_F(BusyRecordTest, FewJudgementsAnswerItsWaitingChangesBesideANearlyFullDaemon) {
  const size_t judgement_count = count_judgements(850);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(judgement_count, 4), "judgement_count");
}

TEST_F(CapacityTest, RefusesOnlyTheWeightsOfOneDaemonThatDoNotFit) {
  // Without overrides, the weights place these 256 PGs.
  test::put_object(state.records, test::make_pool(1, 256, 1, 0));
  analyze_reports({300, 300, 300, 300, 300, 300});
  const auto make_weight = [](uint32_t factor) {
    fb::DaemonT daemon = make_daemon(3);
    daemon.weight = daemon.weight / 10 * factor;
    return make_write(daemon);
  };
  for (const std::array<uint32_t, 4> factors :
       {std::array<uint32_t, 4>{11, 9, 500, 12}, {11, 500, 12, 9}, {11, 12, 9, 500}}) {
    std::array<std::optional<std::string>, 4> risks;
    for (size_t index = 0; index < risks.size(); ++index)
      start_query({make_weight(factors.at(index))}, risks.at(index));
    run_until([&] { return std::ranges::count(risks, std::optional<std::string>()) == 0; });
    for (size_t index = 0; index < risks.size(); ++index)
      EXPECT_EQ(risks.at(index) == "", factors.at(index) != 500) << index << ": " << risks.at(index).value_or("");
  }
}

TEST_F(CapacityTest, ReservationLastsUntilItsRecordChangesOrItsEvidenceExpires) {
  add_small_pgs();
  const auto is_reserved = [this] { return !judge_writes({make_move(2, {0})}).empty(); };
  EXPECT_EQ(judge_writes({make_move(1, {0})}), "");
  EXPECT_FALSE(is_reserved());
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(judge_writes({make_move(1, {0})}, false), "");
  EXPECT_TRUE(is_reserved());
  guard.advance_time(model, now += 10s);
  EXPECT_FALSE(is_reserved());

  EXPECT_EQ(judge_writes({make_move(1, {0})}, false), "");
  apply_write(make_move(1, {0}));
  EXPECT_TRUE(is_reserved());
  apply_write(make_move(1, {1}));
  EXPECT_FALSE(is_reserved());
}

TEST_F(CapacityTest, SpaceThatAnUnappliedChangeWouldFreeIsNotAvailable) {
  add_pool({{600, {0}}, {200, {0}}, {150, {1}}});
  analyze_reports({800, 150, 0, 0, 0, 0});
  EXPECT_NE(judge_writes({make_move(2, {0})}), "");
  EXPECT_EQ(judge_writes({make_move(1, {2})}, false), "");
  EXPECT_EQ(judge_writes({make_move(2, {0})}), "daemon 0 would be 95% full and exceed move_limit_percent 90");
  apply_write(make_move(1, {2}));
  EXPECT_EQ(judge_writes({make_move(2, {0})}), "");
}

TEST_F(CapacityTest, SpaceThatAnUnappliedForcedWriteWouldFreeIsAvailableOnlyToItsBatch) {
  add_pool({{600, {0}}, {200, {0}}, {150, {1}}, {10, {3}}});
  analyze_reports({800, 150, 0, 10, 0, 0});
  EXPECT_EQ(judge_writes({make_move(2, {0})}, true, {make_move(1, {2})}), "");
  EXPECT_EQ(judge_writes({make_move(3, {4})}, false, {make_move(1, {2})}), "");
  EXPECT_NE(judge_writes({make_move(2, {0})}), "");
}

TEST_F(CapacityTest, ConcurrentChangeCannotUseTheSpaceThatAnotherOfItsGroupFrees) {
  add_pool({{600, {0}}, {200, {0}}, {150, {1}}, {10, {3}}});
  analyze_reports({800, 150, 0, 10, 0, 0});
  std::array<std::optional<std::string>, 3> risks;
  start_query({make_move(3, {4})}, risks[0]);
  start_query({make_move(1, {2})}, risks[1]);
  start_query({make_move(2, {0})}, risks[2]);
  run_until([&] { return std::ranges::count(risks, std::optional<std::string>()) == 0; });
  EXPECT_THAT(risks, ElementsAre("", "", "daemon 0 would be 95% full and exceed move_limit_percent 90"));
}

TEST_F(CapacityTest, NewLeadersKeepTheLimitOfADaemonThatHasNotReportedToThem) {
  add_pool({{300, {0}}, {300, {1}}});
  analyze_reports({300, 300, 0, 0, 0, 700});
  for (int leadership = 0; leadership < 2; ++leadership) {
    guard.clear_requests(now += 1min);
    analyzer = {};
    analyze_reports({300, 300, 0, 0, 0});
    ASSERT_FALSE(model->daemons.contains(5));
    EXPECT_THAT(judge_writes({make_move(1, {5})}), HasSubstr("daemon 5 would be 100% full"));
  }
  fb::DaemonT replaced_daemon = make_daemon(5);
  replaced_daemon.fullness = fb::Fullness::Unreported;
  apply_write(make_write(replaced_daemon));
  analyze_reports({300, 300, 0, 0, 0});
  EXPECT_EQ(judge_writes({make_move(1, {5})}), "");
}

// Known issue K83: a record has one reservation, and the leader does not learn which command has written it.
TEST_F(CapacityTest, EachOfTwoPermittedChangesOfOneRecordIsReserved) {
  add_small_pgs();
  EXPECT_EQ(judge_writes({make_move(1, {4})}, false), "");
  EXPECT_EQ(judge_writes({make_move(1, {0})}, false), "");
  EXPECT_NE(judge_writes({make_move(2, {0})}), "");
  apply_write(make_move(1, {4}));
  const std::string risk = judge_writes({make_move(2, {0})});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(risk, ""), "risk");
}

TEST_F(CapacityTest, HoldsOnlyTheCommandsThatDoNotFit) {
  add_small_pgs();
  const auto plan_move = [](uint32_t pg, DaemonId id) {
    const pb::Write write = make_move(pg, {id});
    return PlannedCommand{"body " + std::to_string(pg), std::to_string(pg), write.key(), write.value()};
  };
  const std::vector<PlannedCommand> commands{plan_move(1, 0), plan_move(2, 0), {"cleanup"}, plan_move(3, 4)};
  guard.set_commands(Kind::kPoolStep, commands);
  run_until([this] { return guard.list_permitted_commands(Kind::kPoolStep).size() == 3; });
  EXPECT_THAT(guard.list_permitted_commands(Kind::kPoolStep), ElementsAre("body 1", "cleanup", "body 3"));
  ASSERT_EQ(guard.list_warnings().size(), 1);
  EXPECT_EQ(guard.list_warnings()[0].code(), "pool_step_held");
  EXPECT_THAT(guard.list_warnings()[0].message(), HasSubstr("pools 2 is held back, because daemon 0 would be 100%"));

  pools[1][0].byte_count = 100;
  analyze_reports({100, 150, 150, 150, 150, 150});
  guard.set_commands(Kind::kPoolStep, commands);
  run_until([this] { return guard.list_permitted_commands(Kind::kPoolStep).size() == 4; });
  EXPECT_THAT(guard.list_warnings(), IsEmpty());
}

TEST_F(CapacityTest, NewLeaderPermitsBySummaryOnlyWhatFitsWithAMargin) {
  add_pool({{300, {0}}, {300, {1}}, {300, {2}}, {300, {3}}});
  analyze_reports({550, 300, 300, 300, 0, 0});
  const pb::UsageSummary summary = guard.take_summary().value_or(pb::UsageSummary());
  guard.clear_requests(now += 1min);
  guard.set_summary(summary, now);
  analyzer = {};
  analyze_reports({550}, /*are_reports_pending=*/true);
  std::optional<std::string> risk;
  start_query({make_move(1, {0})}, risk);
  EXPECT_EQ(judge_writes({make_move(2, {3})}), "");
  EXPECT_EQ(risk, std::nullopt);
  analyze_reports({650, 300, 300, 300, 0, 0}, /*are_reports_pending=*/true);
  run_until([&] { return risk.has_value(); });
  EXPECT_EQ(risk, "daemon 0 would be 95% full and exceed move_limit_percent 90");
}

TEST_F(CapacityTest, WithoutASummaryWaitsForASilentDaemonOnlyWhileReportsArePending) {
  add_pool({{300, {0}}, {300, {1}}});
  analyze_reports({300, 300}, /*are_reports_pending=*/true);
  EXPECT_FALSE(model->is_complete);
  analyze_reports({300, 300});
  EXPECT_EQ(judge_writes({make_move(1, {5})}), "");
}

TEST_F(CapacityTest, NamesWeightsThatContradictTheCapacity) {
  const auto set_weight = [this](DaemonId id, double factor, uint64_t peak_weight = 0) {
    fb::DaemonT daemon = make_daemon(id);
    daemon.weight = static_cast<uint64_t>(factor * test::kUnitWeight);
    daemon.peak_weight = peak_weight;
    apply_write(make_write(daemon));
  };
  const std::vector<uint64_t> used_bytes(kDaemonCount);
  set_weight(1, 1.1);
  set_weight(2, 0.3, test::kUnitWeight);
  EXPECT_THAT(analyze_reports(used_bytes).weight_mismatches, IsEmpty());
  set_weight(3, 0.25);
  set_weight(4, 2);
  EXPECT_THAT(analyze_reports(used_bytes).weight_mismatches,
              ElementsAre(HasSubstr("daemon 4 has weight 2 instead of 1 "), HasSubstr("daemon 3 has weight 0.25 ")));
}

}  // namespace
}  // namespace clustermap::controller
