#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/evidence.h"
#include "base/record_format.h"
#include "controller/guarded_commands.h"
#include "controller/pg_analysis.h"
#include "map/capacity_thresholds.h"
#include "map/pool_cleanup.h"
#include "unit/placement/map_builder.h"

namespace clustermap::controller {
namespace {

using namespace std::chrono_literals;
using abi::ClaimKind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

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
    std::vector<DaemonId> holder_ids;  // None while it peers.
  };

  CapacityTest() {
    for (DaemonId id = 0; id < kDaemonCount; ++id) test::put_object(state.records, make_daemon(id));
    state.records.put_record(kRecordFormat6Key, "1");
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
    fb::PoolT pool = test::make_pool(id, pgs.size(), pgs[0].holder_ids.size(), erasure_k);
    pool.placement_version = 2;
    apply_write(make_write(pool));
    for (uint32_t pg = 0; pg < pgs.size(); ++pg) apply_write(make_move(pg, pgs[pg].holder_ids, id));
    pools[id] = std::move(pgs);
  }

  // As the module does with a command that has the permit `evidence`, or is forced.
  void apply_write(const pb::Write& write, std::string_view evidence = {}) {
    const abi::Claims permit(evidence);
    map::CapacityState capacity = map::read_capacity_state(state.records);
    ++capacity.move_index;
    capacity.move_time_ms = now.count();
    if (permit.contains(ClaimKind::kGuardId)) capacity.guard_id = permit.list_numbers(ClaimKind::kGuardId)[0];
    if (!permit.contains(ClaimKind::kDeadline)) capacity.generation = capacity.strict_generation = capacity.move_index;
    state.records.put_record(map::kCapacityStateKey, map::encode_capacity_state(capacity));
    state.records.put_record(write.key(), write.value());
    guard.add_epoch(std::vector<std::string_view>{write.key()});
  }

  // Applies one exclusive permit, so that the guard can issue shared ones.
  void start_generation() {
    const pb::Write write = make_write(make_daemon(kDaemonCount - 1));
    ASSERT_EQ(judge_writes({write}, /*is_preview=*/false), "");
    apply_write(write, last_evidence);
    run_until([this] { return guard.is_idle(); });
  }

  // The next leader has only what this one has stored.
  void replace_leader(const PgAnalysis& analysis) {
    for (const std::string& body : analysis.usage_updates) {
      const auto command = nlohmann::json::parse(body);
      state.records.put_record(std::string(map::kStoredUsagePrefix) + command["name"].get<std::string>(),
                               command["value"].get<std::string>());
    }
    guard.clear_requests();
    analyzer = {};
    now += 1min;
  }

  void advance_time(ServiceTime duration) {
    now += duration;
    guard.advance_time(model, now, now.count());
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
          status.set_state(pgs[pg].holder_ids.empty() ? pb::DaemonNotice::PgStatus::INACTIVE
                                                      : pb::DaemonNotice::PgStatus::CLEAN);
          status.set_byte_count(pgs[pg].byte_count);
          status.mutable_complete_daemon_ids()->Assign(pgs[pg].holder_ids.begin(), pgs[pg].holder_ids.end());
        }
      }
      table.add_notice(state.records, entry, now);
    }
    analyzer.set_inputs(state.records, table, state.epoch);
    PgAnalysis analysis = analyzer.compute_analysis(are_reports_pending);
    model = analysis.usage_model;
    advance_time(0s);
    return analysis;
  }

  // `risk` receives the answer, which is empty if the writes fit.
  void start_query(const std::vector<pb::Write>& writes, std::optional<std::string>& risk, bool is_preview = false,
                   const std::vector<pb::Write>& forced_writes = {}) {
    pb::ControllerQuery query;
    query.set_query_id(++query_count);
    writes_by_query[query_count] = writes[0];
    query.set_is_preview(is_preview);
    query.mutable_writes()->Assign(writes.begin(), writes.end());
    query.mutable_forced_writes()->Assign(forced_writes.begin(), forced_writes.end());
    guard.answer_query(query, [this, &risk](const pb::ControllerAnswer& answer) {
      risk = answer.risks().empty() ? "" : answer.risks(0);
      last_evidence = answer.evidence();
      if (applies_permits && !last_evidence.empty()) {
        loop.post([this, write = writes_by_query.at(answer.query_id()), evidence = last_evidence] {
          apply_write(write, evidence);
        });
      }
    });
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
  std::map<uint64_t, pb::Write> writes_by_query;
  std::string last_evidence;
  bool applies_permits = false;  // As soon as the guard issues them. Only for queries with one write.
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
    std::vector<uint64_t> sizes(pg_count);
    for (uint32_t pg = 0; pg < pg_count; ++pg) sizes[pg] = model->pools.at(1).get_copy_bytes(pg, pg_count);
    return sizes;
  };
  EXPECT_THAT(get_sizes(4), ElementsAre(400, 200, 300, 200));
  EXPECT_THAT(get_sizes(6), ElementsAre(200, 100, 300, 200, 200, 100));
}

TEST_F(CapacityTest, SplitWhoseChildrenStayWithTheirParentFitsAFullDaemon) {
  add_pool({{999, {0}}});
  analyze_reports({999, 0, 0, 0, 0, 0});
  fb::PoolT pool = test::make_pool(1, 3, 1);
  pool.placement_version = 2;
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
  applies_permits = true;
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
  applies_permits = true;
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
    applies_permits = true;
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
TEST_F(BusyRecordTest, OneJudgementAnswersItsWaitingChanges) { EXPECT_EQ(count_judgements(0), 1); }

TEST_F(BusyRecordTest, FewJudgementsAnswerItsWaitingChangesBesideANearlyFullDaemon) {
  EXPECT_EQ(count_judgements(850), 1);
}

TEST_F(CapacityTest, RefusesOnlyTheWeightsOfOneDaemonThatDoNotFit) {
  // Without overrides, the weights place these 256 PGs.
  fb::PoolT pool = test::make_pool(1, 256, 1, 0);
  pool.placement_version = 2;
  apply_write(make_write(pool));
  analyze_reports({300, 300, 300, 300, 300, 300});
  applies_permits = true;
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

class SharedPermitTest : public CapacityTest {
 protected:
  // Otherwise its permit is exclusive, and so invalidates all others, or is invalidated by them.
  bool is_shared(const pb::Write& write) {
    std::optional<std::string> risk;
    start_query({write}, risk);
    run_until([&] {
      if (!risk && guard.is_idle()) advance_time(10ms);
      return risk.has_value();
    });
    const bool is_exclusive = abi::Claims(last_evidence).contains(ClaimKind::kMoveIndex);
    if (is_exclusive) advance_time(200ms);
    return risk == "" && !is_exclusive;
  }
};

TEST_F(SharedPermitTest, CountsUntilAMoveAfterItsDeadlineOrANewGeneration) {
  add_small_pgs();
  start_generation();
  EXPECT_EQ(judge_writes({make_move(2, {0})}), "");
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_TRUE(is_shared(make_move(1, {0})));
  EXPECT_FALSE(is_shared(make_move(2, {0})));

  advance_time(11s);
  analyze_reports({700, 150, 150, 150, 150, 150});
  EXPECT_FALSE(is_shared(make_move(2, {0})));
  ASSERT_TRUE(is_shared(make_move(3, {4})));
  apply_write(make_move(3, {4}), last_evidence);
  analyze_reports({700, 150, 150, 150, 150, 150});
  EXPECT_TRUE(is_shared(make_move(2, {0})));

  EXPECT_FALSE(is_shared(make_move(1, {0})));
  apply_write(make_move(3, {3}));
  EXPECT_TRUE(is_shared(make_move(1, {0})));
}

TEST_F(SharedPermitTest, EachOfTwoPermittedChangesOfOneRecordCounts) {
  add_small_pgs();
  start_generation();
  ASSERT_TRUE(is_shared(make_move(1, {4})));
  const std::string first_evidence = last_evidence;
  ASSERT_TRUE(is_shared(make_move(1, {0})));
  EXPECT_FALSE(is_shared(make_move(2, {0})));
  apply_write(make_move(1, {4}), first_evidence);
  EXPECT_FALSE(is_shared(make_move(2, {0})));
}

TEST_F(SharedPermitTest, NewLeaderIssuesNoneInItsPredecessorsGeneration) {
  add_small_pgs();
  start_generation();
  ASSERT_TRUE(is_shared(make_move(1, {0})));
  replace_leader(analyze_reports({700, 150, 150, 150, 150, 150}));
  analyze_reports({700, 150, 150, 150, 150, 150});
  EXPECT_FALSE(is_shared(make_move(2, {0})));
}

TEST_F(CapacityTest, SpaceThatAnUnappliedChangeWouldFreeIsNotAvailable) {
  add_pool({{600, {0}}, {200, {0}}, {150, {1}}});
  analyze_reports({800, 150, 0, 0, 0, 0});
  EXPECT_NE(judge_writes({make_move(2, {0})}), "");
  EXPECT_EQ(judge_writes({make_move(1, {2})}, false), "");
  EXPECT_EQ(judge_writes({make_move(2, {0})}), "daemon 0 would be 95% full and exceed move_limit_percent 90");
  apply_write(make_move(1, {2}), last_evidence);
  EXPECT_EQ(judge_writes({make_move(2, {0})}), "");
}

TEST_F(CapacityTest, SpaceThatAnUnappliedForcedWriteWouldFreeIsAvailableOnlyToItsBatch) {
  add_pool({{600, {0}}, {200, {0}}, {150, {1}}, {10, {3}}});
  analyze_reports({800, 150, 0, 10, 0, 0});
  EXPECT_EQ(judge_writes({make_move(2, {0})}, true, {make_move(1, {2})}), "");
  EXPECT_EQ(judge_writes({make_move(3, {4})}, false, {make_move(1, {2})}), "");
  EXPECT_NE(judge_writes({make_move(2, {0})}), "");
}

TEST_F(SharedPermitTest, ChangeCannotUseTheSpaceThatAnotherPermitWouldFree) {
  add_pool({{600, {0}}, {200, {0}}, {150, {1}}, {10, {3}}});
  analyze_reports({800, 150, 0, 10, 0, 0});
  start_generation();
  EXPECT_TRUE(is_shared(make_move(1, {2})));
  EXPECT_FALSE(is_shared(make_move(2, {0})));
  EXPECT_THAT(last_evidence, IsEmpty());
}

TEST_F(CapacityTest, CopyThatArrivesBeforeAnotherLeavesMustNotFillTheDaemon) {
  add_pool({{300, {0}}, {400, {0}}, {300, {1}}, {200, {2}}});
  analyze_reports({700, 300, 200, 0, 0, 0});
  EXPECT_EQ(judge_writes({make_move(0, {3}), make_move(3, {0})}), "");
  EXPECT_EQ(judge_writes({make_move(0, {3}), make_move(2, {0})}),
            "until the copies that leave it have moved, daemon 0 would be 100% full and exceed full_percent 95");
  apply_write(make_move(0, {3}));
  EXPECT_THAT(judge_writes({make_move(2, {0})}), HasSubstr("daemon 0 would be 100% full"));
  pools[1][0].holder_ids = {3};
  analyze_reports({400, 300, 200, 300, 0, 0});
  EXPECT_EQ(judge_writes({make_move(2, {0})}), "");
}

TEST_F(CapacityTest, PeeringKeepsTheSizesTheOverheadAndTheOtherBytes) {
  add_pool({{100, {1}}, {100, {2}}, {100, {3}}, {100, {4}}});
  analyze_reports({300, 200, 200, 200, 200, 0});
  for (const uint32_t pg : {0, 1, 2}) {
    apply_write(make_move(pg, {pg == 2 ? 5U : 0U}));
    pools[1][pg] = {};
  }
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(analyze_reports({300, 200, 200, 200, 200, 0}).daemons[0].projected_bytes(), 700);
    EXPECT_THAT(judge_writes({make_move(2, {0}), make_move(3, {0})}), HasSubstr("daemon 0 would be 110% full"));
  }
}

TEST_F(CapacityTest, ReportFromAnEarlierTimeAsThePrimaryDoesNotLowerTheSize) {
  add_pool({{400, {0}}, {400, {2}}, {400, {3}}});
  analyze_reports({400, 0, 400, 400, 0, 0});
  state.epoch += 10;
  analyze_reports({400, 0, 400, 400, 0, 0});
  apply_write(make_move(0, {1}));
  pools[1][0] = {1, {1}};
  state.epoch = state.epoch - 10;
  EXPECT_EQ(analyze_reports({400, 0, 400, 400, 0, 0}).daemons[1].projected_bytes(), 400);
}

TEST_F(CapacityTest, NewLeadersKeepTheSizesOfADaemonAndAPgThatHaveNotReportedToThem) {
  add_pool({{300, {0}}, {300, {1}}, {650, {5}}, {300, {2}}});
  PgAnalysis analysis = analyze_reports({300, 300, 300, 0, 0, 700});
  for (int leadership = 0; leadership < 2; ++leadership) {
    replace_leader(analysis);
    analysis = analyze_reports({300, 300, 300, 0, 0});
    EXPECT_THAT(analysis.usage_updates, IsEmpty());
    EXPECT_THAT(judge_writes({make_move(1, {5})}), HasSubstr("daemon 5 would be 100% full"));
    EXPECT_THAT(judge_writes({make_move(2, {0})}), HasSubstr("daemon 0 would be 95% full"));
  }
  fb::DaemonT replaced_daemon = make_daemon(5);
  replaced_daemon.fullness = fb::Fullness::Unreported;
  apply_write(make_write(replaced_daemon));
  analyze_reports({300, 300, 300, 0, 0});
  EXPECT_EQ(judge_writes({make_move(1, {5})}), "");
}

TEST_F(CapacityTest, NewLeaderCountsAnIncompleteCopyOnce) {
  add_pool({{400, {0}}, {400, {1}}, {400, {2}}, {400, {3}}});
  const PgAnalysis analysis = analyze_reports({400, 400, 400, 400, 0, 0});
  apply_write(make_move(0, {5}));
  replace_leader(analysis);
  EXPECT_EQ(analyze_reports({400, 400, 400, 400, 0, 360}).daemons[5].projected_bytes(), 400);
  EXPECT_EQ(judge_writes({make_move(1, {5})}), "");
}

TEST_F(CapacityTest, NewLeaderPermitsByStoredSizesOnlyWhatFitsWithAMargin) {
  add_pool({{300, {0}}, {300, {1}}, {300, {2}}, {300, {3}}});
  replace_leader(analyze_reports({550, 300, 300, 300, 0, 0}));
  analyze_reports({550}, /*are_reports_pending=*/true);
  std::optional<std::string> risk;
  start_query({make_move(1, {0})}, risk);
  EXPECT_EQ(judge_writes({make_move(2, {3})}), "");
  run_until([this] { return guard.is_idle(); });
  EXPECT_EQ(risk, std::nullopt);
  analyze_reports({650, 300, 300, 300, 0, 0}, /*are_reports_pending=*/true);
  run_until([&] { return risk.has_value(); });
  EXPECT_EQ(risk, "daemon 0 would be 95% full and exceed move_limit_percent 90");
}

TEST_F(CapacityTest, BootUnderANewLeaderDelaysNoAnswer) {
  add_pool({{850, {0}}, {30, {1}}});
  analyze_reports({850, 30, 0, 0, 0, 0}, /*are_reports_pending=*/true);
  analyze_reports({850, 30, 0, 0, 0}, /*are_reports_pending=*/true);
  EXPECT_EQ(judge_writes({make_move(1, {0})}), "");
}

TEST_F(CapacityTest, WithoutStoredSizesWaitsForASilentDaemonAndThenTakesItsCapacityFromItsWeight) {
  add_pool({{500, {0}}, {500, {1}}});
  analyze_reports({500, 500}, /*are_reports_pending=*/true);
  EXPECT_FALSE(model->is_complete);
  analyze_reports({500, 500});
  EXPECT_EQ(judge_writes({make_move(1, {5})}), "");
  EXPECT_THAT(judge_writes({make_move(0, {5}), make_move(1, {5})}), HasSubstr("daemon 5 would be 100% full"));
}

TEST_F(CapacityTest, JudgesTheOverridesThatACleanupWillDelete) {
  add_pool({{500, {0}}, {500, {1}}});
  analyze_reports({500, 500, 0, 0, 0, 0});
  fb::DaemonT daemon = make_daemon(5);
  daemon.weight *= 100'000;
  apply_write(make_write(daemon));
  // Only daemon 5 is selected beside an override, and both PGs have an override of the previous size.
  fb::PoolT pool = test::make_pool(1, 2, 1);
  pool.placement_version = 2;
  state.records.put_record(map::make_override_key(1, 0), map::encode_record(test::make_override(1, 0, {0, 2})));
  state.records.put_record(map::make_override_key(1, 1), map::encode_record(test::make_override(1, 1, {1, 2})));
  pb::Write cleanup;
  cleanup.set_key(map::make_pool_cleanup_key(1));
  cleanup.set_value(map::encode_record(fb::PoolCleanupT{.pool_id = 1}));
  EXPECT_EQ(judge_writes({make_write(pool)}), "");
  EXPECT_THAT(judge_writes({make_write(pool), cleanup}), HasSubstr("daemon 5 would be 100% full"));
}

TEST_F(CapacityTest, PlacesNoPoolWithoutDataAndNoMorePgsThanTheLimit) {
  add_small_pgs();
  std::vector<pb::Write> pool_writes;
  for (PoolId id = 2; id < 1000; ++id) pool_writes.push_back(make_write(test::make_pool(id, 1 << 20, 32, 24)));
  EXPECT_EQ(judge_writes({make_move(1, {2})}, /*is_preview=*/true, pool_writes), "");
  for (const pb::Write& write : pool_writes) apply_write(write);
  analyze_reports({700, 150, 150, 150, 150, 150});
  EXPECT_EQ(judge_writes({make_move(1, {2})}), "capacity cannot be checked with more than 2097152 PGs");
  // Known issue A12: a change that fits is refused too.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(judge_writes({make_move(1, {2})}), ""), "2097152 PGs");
}

TEST_F(CapacityTest, CancelledJudgementLeavesTheNextOneRight) {
  add_small_pgs();
  CapacityProjection projection;
  fb::PoolT pool = test::make_pool(1, 1 << 20, 1);
  pool.placement_version = 2;
  const auto judge_write = [&](const pb::Write& write, int max_check_count) {
    Writes writes;
    *writes.Add() = write;
    return projection.judge_change(model, state.records, {}, writes, [&] { return max_check_count-- == 0; });
  };
  EXPECT_FALSE(judge_write(make_write(pool), 3).has_value());
  EXPECT_EQ(judge_write(make_move(1, {0}), -1).value().risk, "");
  EXPECT_THAT(judge_write(make_move(0, {1}), -1).value().risk, IsEmpty());
  apply_write(make_move(1, {0}));
  EXPECT_THAT(judge_write(make_move(2, {0}), -1).value().risk, HasSubstr("daemon 0 would be 100% full"));
}

class GuardedCommandsTest : public CapacityTest {
 protected:
  // Runs one round, in which the log applies each submission unless it names `rejected_id`.
  void run_round(GuardedCommands& commands, const std::vector<DaemonId>& ids) {
    std::vector<PlannedCommand> planned;
    for (const DaemonId id : ids) {
      const pb::Write write = make_write(make_daemon(id, /*is_in=*/false));
      planned.push_back({fmt::format(R"({{"id":{}}})", id), std::to_string(id), write.key(), write.value()});
    }
    const size_t judgement_count = guard.get_judgement_count();
    run_until([&] {
      if (guard.get_judgement_count() == judgement_count) EXPECT_THAT(commands.set_commands(planned, now), IsEmpty());
      if (guard.is_idle()) advance_time(200ms);
      return guard.get_judgement_count() > judgement_count && guard.is_idle();
    });
  }

  GuardedCommands make_commands(GuardedCommands::Kind kind) {
    return {kind, state, guard, [this, kind](const std::string& body, const std::string& permit, const auto& on_reply) {
              submitted_bodies.push_back(body);
              const auto document = nlohmann::json::parse(body);
              const auto commands = document.value("commands", nlohmann::json::array({document}));
              pb::ReplicaEvent reply;
              pb::CommandResult& result = *reply.mutable_submit_reply()->add_answers()->mutable_result();
              for (uint32_t index = 0; index < commands.size(); ++index) {
                if (commands[index]["id"] != rejected_id) continue;
                result.mutable_error()->set_code("unsafe_change");
                result.mutable_error()->set_command_index(index);
              }
              if (submitted_bodies.size() <= stale_submission_count) result.mutable_error()->set_code("stale_evidence");
              for (const auto& command : result.has_error() ? nlohmann::json::array() : commands)
                apply_write(make_write(make_daemon(command["id"], kind == GuardedCommands::Kind::kMarkIn)), permit);
              on_reply(reply);
            }};
  }

  std::vector<std::string> submitted_bodies;
  DaemonId rejected_id = map::kNoDaemon;
  size_t stale_submission_count = 0;
};

TEST_F(GuardedCommandsTest, HoldsOnlyTheCommandsThatDoNotFit) {
  add_pool({{950, {0}}, {10, {1}}, {10, {2}}});
  analyze_reports({950, 10, 10, 0, 0, 0});
  fb::DaemonT large_daemon = make_daemon(5);
  large_daemon.weight *= 100'000;
  apply_write(make_write(large_daemon));
  GuardedCommands commands = make_commands(GuardedCommands::Kind::kMarkOut);
  run_round(commands, {0, 3, 1, 2});
  EXPECT_THAT(submitted_bodies, ElementsAre(R"({"id":3})", R"({"type":"batch","commands":[{"id":1},{"id":2}]})"));
  ASSERT_EQ(commands.list_warnings(now).size(), 1);
  EXPECT_EQ(commands.list_warnings(now)[0].code(), "mark_out_held");
  EXPECT_THAT(commands.list_warnings(now)[0].message(),
              HasSubstr("daemons 0 is held back, because daemon 5 would be 95%"));

  pools[1][0].byte_count = 100;
  analyze_reports({100, 10, 10, 0, 0, 0});
  run_round(commands, {0});
  EXPECT_EQ(submitted_bodies.back(), R"({"id":0})");
  EXPECT_THAT(commands.list_warnings(now), IsEmpty());
  EXPECT_THAT(commands.set_commands({{"cleanup"}}, now), ElementsAre("cleanup"));
}

TEST_F(GuardedCommandsTest, RejectedCommandDelaysTheRestOfItsBatchOnlyOnce) {
  add_pool({{10, {0}}});
  analyze_reports({10, 0, 0, 0, 0, 0});
  GuardedCommands commands = make_commands(GuardedCommands::Kind::kMarkOut);
  rejected_id = 2;
  advance_time(1s);
  run_round(commands, {1, 2, 3});
  EXPECT_EQ(submitted_bodies.back(), R"({"id":1})");
  run_round(commands, {2, 3});
  EXPECT_EQ(submitted_bodies.back(), R"({"id":3})");
}

TEST_F(GuardedCommandsTest, RejectedCommandEndsItsTurnAtOnce) {
  add_pool({{10, {0}}});
  analyze_reports({10, 0, 0, 0, 0, 0});
  GuardedCommands commands = make_commands(GuardedCommands::Kind::kMarkOut);
  rejected_id = 1;
  const pb::Write write = make_write(make_daemon(1, /*is_in=*/false));
  commands.set_commands({{R"({"id":1})", "1", write.key(), write.value()}}, now);
  run_until([this] { return !submitted_bodies.empty(); });

  const size_t judgement_count = guard.get_judgement_count();
  guard.judge_command([] { return Writes(); }, /*is_preview=*/false, [](const auto&) {});
  EXPECT_EQ(guard.get_judgement_count(), judgement_count + 1);
  run_until([this] { return guard.is_idle(); });
}

TEST_F(GuardedCommandsTest, StalePermitIsRenewedInTheSameRoundAFewTimes) {
  add_pool({{10, {0}}});
  analyze_reports({10, 0, 0, 0, 0, 0});
  GuardedCommands commands = make_commands(GuardedCommands::Kind::kMarkOut);
  stale_submission_count = 6;
  run_round(commands, {1});
  EXPECT_EQ(submitted_bodies.size(), 5);
  run_round(commands, {1});
  EXPECT_EQ(submitted_bodies.size(), 7);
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
