#include <random>

#include "base/encoding.h"
#include "base/features.h"
#include "protocol/subscriber_handshake.h"
#include "unit/client/error_code.h"
#include "unit/peering/fixture.h"

namespace clustermap::module_support {
namespace {

using namespace std::chrono_literals;
using std::nullopt;
using ActingSetTest = PeeringTest;

TEST_F(ActingSetTest, DrainedDaemonServesUntilTheSetIsCleared) {
  change_daemon("mark_out", 0);
  const PgMapping drained = get_map().get_pg_mapping(kVolumes, kPg);
  ASSERT_NE(drained.primary, 0);
  EXPECT_EQ(run_controller(request_acting_set(*drained.primary, DaemonList{0, 4, 8}), 20ms), 1);

  const PgMapping mapping = get_map().get_pg_mapping(kVolumes, kPg);
  EXPECT_EQ(mapping.acting, (DaemonList{0, 4, 8}));
  EXPECT_EQ(mapping.up, drained.up);
  EXPECT_TRUE(mapping.has_temporary_acting_set);
  EXPECT_EQ(get_map().locate_pg(kVolumes, kPg).primary, 0);
  EXPECT_THAT(map.run_query("/v1/placement?pool=volumes&pg=0"), has_members(R"({"acting": [0, 4, 8], "primary": 0})"));
  EXPECT_EQ(list_field("/v1/acting-sets?pool=volumes&daemon=0", "acting_sets"), R"([{"0": [0, 4, 8]}])"_json);
  EXPECT_EQ(list_field("/v1/acting-sets?daemon=1", "acting_sets"), json::array());
  EXPECT_TRUE(collect_notices().empty());

  EXPECT_EQ(run_controller(request_acting_set(0, nullopt)), 1);
  EXPECT_EQ(get_acting(), drained.up);
  EXPECT_EQ(list_field("/v1/acting-sets", "pool"), json::array());
  EXPECT_TRUE(collect_notices().empty());
}

TEST_F(ActingSetTest, ErasureShardsKeepTheirIndexes) {
  DaemonList daemons = get_acting(kArchive, 5);
  const DaemonId sender_id = *std::exchange(daemons[0], nullopt);
  run_controller(request_acting_set(sender_id, daemons, kArchive, 5));
  EXPECT_EQ(get_acting(kArchive, 5), daemons);
  change_daemon("mark_down", *std::exchange(daemons[1], nullopt));
  EXPECT_EQ(get_acting(kArchive, 5), daemons);
  EXPECT_EQ(get_map().locate_pg(kArchive, 5).primary, daemons[2]);
}

TEST_F(ActingSetTest, LibraryRefusesAnInvalidRequest) {
  const auto get_code = [this](DaemonId id, const DaemonList& daemons, PoolId pool_id = kVolumes, uint32_t pg = kPg) {
    return test::catch_error_code([&] { request_acting_set(id, daemons, pool_id, pg); });
  };
  change_daemon("mark_down", 23);
  EXPECT_EQ(get_code(1, {1}), "forbidden");
  for (const DaemonList& daemons : std::vector<DaemonList>{{}, {nullopt}, {4, 4}, {4, 99}, {23}, {0, 4, 8, 12}}) {
    EXPECT_EQ(get_code(0, daemons), "invalid_argument");
  }
  EXPECT_EQ(get_code(*get_map().locate_pg(kArchive, 0).primary, {1, 2}, kArchive), "invalid_argument");
  EXPECT_EQ(get_code(0, {4}, kVolumes, 64), "invalid_argument");
  EXPECT_EQ(get_code(0, {4}, 9), "not_found");
  map.records.delete_record(make_feature_key(Feature::kActingSets));
  EXPECT_EQ(get_code(0, {4}), "failed_precondition");
}

TEST_F(ActingSetTest, ControllerAcceptsOnlyTheBootedProcessOfADaemonOfThePg) {
  const Notices notices = request_acting_set(0, DaemonList{4, 8});
  get_library(1).confirm_alive(1);
  Notices other_daemon = {collect_notices().back()};
  ASSERT_EQ(other_daemon[0].daemon_id(), 1);
  *other_daemon[0].mutable_notice() = notices[0].notice();
  Notices other_instance = notices, other_key = notices, unknown_daemon = notices;
  other_instance[0].set_instance_id("other");
  other_key[0].set_public_key(other_daemon[0].public_key());
  unknown_daemon[0].mutable_notice()->mutable_peering()->mutable_acting_requests(0)->add_daemons(UINT32_MAX - 1);
  for (const Notices& refused : {other_daemon, other_instance, other_key, unknown_daemon}) {
    EXPECT_EQ(run_controller(refused), 0);
  }
  EXPECT_EQ(run_controller(notices), 1);
}

TEST_F(ActingSetTest, NeitherTheControllerNorTheModuleActsWithoutTheFeature) {
  const Notices notices = request_acting_set(0, DaemonList{4, 8});
  map.records.delete_record(make_feature_key(Feature::kActingSets));
  EXPECT_EQ(run_controller(notices), 0);
  EXPECT_EQ(apply_text(R"({"type": "pg.set_acting", "pool_id": 1, "changes": "0/0=4"})", kPeeringPrincipal),
            "failed_precondition type");
}

TEST_F(ActingSetTest, LateNoticeOrCommandUndoesNoLaterDecision) {
  const Notices set_notices = request_acting_set(0, DaemonList{4, 8});
  tracker.add_notice(set_notices[0], now);
  take_next_batch();
  const auto set_commands = take_next_batch();
  ASSERT_EQ(set_commands.size(), 1);
  apply_batch(set_commands);
  const Notices clear_notices = request_acting_set(4, nullopt);
  run_controller(clear_notices);

  // The PG has the mapping again on which the first request was decided.
  EXPECT_EQ(run_controller(set_notices), 0);
  apply_batch(set_commands);
  EXPECT_EQ(get_stored_set(), DaemonList());

  run_controller(request_acting_set(0, DaemonList{4, 8}));
  EXPECT_EQ(run_controller(clear_notices), 0);
  EXPECT_EQ(get_stored_set(), (DaemonList{4, 8}));
}

TEST_F(ActingSetTest, NoticeOrCommandThatIsLateBy256ChangesUndoesNoLaterDecision) {
  const Notices set_notices = request_acting_set(0, DaemonList{4, 8});
  tracker.add_notice(set_notices[0], now);
  take_next_batch();
  const auto set_commands = take_next_batch();
  apply_batch(set_commands);
  for (int count = 1; count < 256; ++count) {
    const auto daemons = count % 2 == 0 ? std::optional(DaemonList{4, 8}) : nullopt;
    for (const auto& notice : request_acting_set(4, daemons)) tracker.add_notice(notice, now);
    while (get_stored_set() != daemons.value_or(DaemonList())) run_controller({}, 10ms);
  }
  ASSERT_EQ(map::find_acting_set(map.records, kVolumes, kPg).sequence, 0);

  EXPECT_EQ(run_controller(set_notices), 0);
  run_controller({}, 20s);
  change_daemon("mark_out", 23);
  EXPECT_EQ(run_controller(set_notices), 0);
  apply_batch(set_commands);
  EXPECT_EQ(get_stored_set(), DaemonList());
}

TEST_F(ActingSetTest, LibraryDropsARequestThatWasDecided256ChangesAgo) {
  const client::ActingRequest request = client::make_acting_request(get_map(), 0, kVolumes, kPg, DaemonList{8});
  for (int count = 0; count < 256; ++count) {
    const auto daemons = count % 2 == 0 ? std::optional(DaemonList{4, 8}) : nullopt;
    for (const auto& notice : request_acting_set(4, daemons)) tracker.add_notice(notice, now);
    while (get_stored_set() != daemons.value_or(DaemonList())) run_controller({}, 10ms);
  }
  get_library(0).add_request(request);
  EXPECT_TRUE(collect_notices().empty());
  EXPECT_EQ(run_controller(request_acting_set(0, DaemonList{8})), 1);
}

TEST_F(ActingSetTest, RequestEndsWhenUpChangesAndReturns) {
  constexpr uint32_t kSelectedPg = 1;  // It has no override.
  const DaemonList up = get_acting(kVolumes, kSelectedPg);
  const Notices notices = request_acting_set(*up[0], DaemonList{up[0]}, kVolumes, kSelectedPg);
  change_daemon("mark_out", *up[2]);
  change_daemon("mark_in", *up[2]);
  ASSERT_EQ(get_acting(kVolumes, kSelectedPg), up);
  EXPECT_EQ(run_controller(notices), 0);
  // The library has seen neither epoch, and repeats the request for longer than the controller retains them.
  for (int count = 0; count < 30; ++count) {
    change_daemon("mark_in", 0);
    EXPECT_EQ(run_controller(collect_notices(), 1s), 0);
  }
  EXPECT_EQ(run_controller(request_acting_set(*up[0], DaemonList{up[0]}, kVolumes, kSelectedPg)), 1);
}

TEST_F(ActingSetTest, RequestOfAnOldLibraryEndsOnlyWithAChangeOfItsPg) {
  const auto remove_epoch = [](Notices notices) {
    notices.at(0).mutable_notice()->mutable_peering()->mutable_acting_requests(0)->clear_epoch();
    return notices;
  };
  const Notices late_notices = remove_epoch(request_acting_set(0, DaemonList{4, 8}));
  change_daemon("mark_out", 8);
  change_daemon("mark_in", 8);
  EXPECT_EQ(run_controller(late_notices), 0);
  const Notices notices = remove_epoch(collect_notices());
  change_daemon("mark_out", 23);
  change_daemon("mark_down", 22);
  EXPECT_EQ(run_controller(notices), 1);
}

TEST_F(ActingSetTest, LibraryThatMissedASetAndItsRemovalDropsItsRequest) {
  const client::ActingRequest request = client::make_acting_request(get_map(), 0, kVolumes, kPg, DaemonList{8});
  run_controller(request_acting_set(4, DaemonList{4, 8}));
  run_controller(request_acting_set(4, nullopt));
  get_library(0).add_request(request);
  EXPECT_TRUE(collect_notices().empty());
  EXPECT_FALSE(get_library(0).has_pending_requests());
}

TEST_F(ActingSetTest, RequestEndsWhenTheMappingChanges) {
  const Notices notices = request_acting_set(0, DaemonList{4, 8});
  EXPECT_EQ(collect_notices().size(), 1);
  change_daemon("mark_down", 8);
  EXPECT_EQ(run_controller(notices), 0);
  EXPECT_TRUE(collect_notices().empty());
}

TEST_F(ActingSetTest, RequestSurvivesARemovalThatItsDaemonCannotSee) {
  change_daemon("mark_out", 0);
  run_controller(request_acting_set(4, DaemonList{0, 4, 8}));
  change_daemon("mark_in", 0);
  const Notices notices = request_acting_set(0, DaemonList{4, 8});
  EXPECT_EQ(run_controller(), 1);
  EXPECT_EQ(run_controller(notices), 0);
  run_controller(collect_notices());
  EXPECT_EQ(get_stored_set(), (DaemonList{4, 8}));
}

// One daemon changes its decision repeatedly, while the network delays, reorders, repeats and loses its notices.
TEST_F(ActingSetTest, LastDecisionWinsUnlessTheMappingChangesForAnotherReason) {
  const std::vector<std::optional<DaemonList>> decisions = {nullopt, DaemonList{4}, DaemonList{8, 4}, DaemonList{4, 0}};
  std::mt19937 engine(1);
  Notices network;
  for (int round = 0; round < 200; ++round) {
    std::optional<DaemonList> decision;
    for (uint32_t count = 1 + engine() % 3; count > 0; --count) {
      decision = decisions[engine() % decisions.size()];
      std::ranges::copy(request_acting_set(0, decision), std::back_inserter(network));
      if (!network.empty())
        run_controller({network[network.size() - 1 - engine() % std::min<size_t>(network.size(), 4)]}, 50ms);
    }
    for (Notices notices; !(notices = collect_notices()).empty();) {
      std::ranges::copy(notices, std::back_inserter(network));
      run_controller({network[network.size() - 1 - engine() % std::min<size_t>(network.size(), 3)]}, 50ms);
    }
    for (size_t age = 1; age <= std::min<size_t>(network.size(), 8); ++age)
      run_controller({network[network.size() - age]}, 50ms);
    ASSERT_EQ(get_stored_set(), decision.value_or(DaemonList())) << "round " << round;
  }
}

TEST_F(ActingSetTest, SetIsRemovedOnceNoneOfItsDaemonsIsUp) {
  run_controller(request_acting_set(0, DaemonList{12, 16}));
  change_daemon("mark_down", 12);
  EXPECT_EQ(run_controller(), 0);
  EXPECT_EQ(get_acting(), (DaemonList{nullopt, 16}));
  change_daemon("remove", 16);
  EXPECT_EQ(get_acting(), (DaemonList{0, 4, 8}));
  EXPECT_EQ(run_controller(), 1);
  EXPECT_EQ(get_stored_set(), DaemonList());
}

TEST_F(ActingSetTest, DeletedPoolLeavesNoRecord) {
  run_controller(request_acting_set(0, DaemonList{4, 8}));
  const Notices notices = request_acting_set(0, DaemonList{4});
  apply_operator_command({{"type", "pool.delete"}, {"name", "volumes"}, {"confirm", "volumes"}, {"force", true}});
  EXPECT_FALSE(map.records.find_record(map::make_acting_group_key(kVolumes, kPg)));
  EXPECT_EQ(run_controller(notices), 0);
  EXPECT_TRUE(collect_notices().empty());
}

TEST_F(ActingSetTest, GuardKeepsMinSizeOfItsDaemonsUp) {
  for (const DaemonId id : {12, 16, 20}) change_daemon("mark_out", id);
  run_controller(request_acting_set(0, DaemonList{12, 16, 20}));
  const auto make_command = [](const std::string& verb, DaemonId id) {
    return json{{"type", "daemon." + verb}, {"id", id}};
  };
  EXPECT_EQ(apply_json(make_batch({make_command("mark_down", 12), make_command("mark_down", 16)})), "unsafe_change id");
  EXPECT_EQ(apply_json(make_command("mark_down", 12)), "applied");
  json replacement = make_command("replace", 16);
  replacement["public_key"] = make_public_key(99);
  EXPECT_EQ(apply_json(replacement), "unsafe_change id");
  expect_force_required(make_command("mark_down", 16), "id");
  expect_force_required(make_command("remove", 12), "id");
}

TEST_F(ActingSetTest, RejectedSetsDelayNeitherRemovalsNorConfirmations) {
  run_controller(request_acting_set(0, DaemonList{4, 8}));
  const DaemonId primary_id = *get_map().locate_pg(kVolumes, 1).primary;
  tracker.add_notice(request_acting_set(primary_id, DaemonList{primary_id}, kVolumes, 1)[0], now);
  while (take_next_batch().empty()) continue;
  google::protobuf::RepeatedPtrField<pb::SubmitAnswer> answers;
  answers.Add()->mutable_result()->mutable_error()->set_code("limit_exceeded");
  answers[0].mutable_result()->mutable_error()->set_message("over the budget");
  tracker.handle_answers(answers, now);
  EXPECT_THAT(tracker.list_warnings(now).at(0).message(), testing::HasSubstr("over the budget"));

  get_library(4).confirm_alive(get_epoch());
  run_controller(request_acting_set(4, nullopt));
  EXPECT_EQ(get_stored_set(), DaemonList());
  EXPECT_GT(get_map().find_daemon_details(4)->alive_through_epoch, 0);
  EXPECT_EQ(get_stored_set(kVolumes, 1), DaemonList());
  run_controller({}, 10s);
  run_controller(collect_notices());
  EXPECT_EQ(get_stored_set(kVolumes, 1), DaemonList{primary_id});
  EXPECT_TRUE(tracker.list_warnings(now).empty());
}

TEST_F(ActingSetTest, SetIsShortenedToALowerSizeAndKeepsItsCompleteCopies) {
  const auto send_report = [this](EpochNumber epoch) {
    pb::DaemonNoticeBatch::Entry entry;
    entry.set_daemon_id(12);
    entry.set_instance_id("boot-1");
    entry.set_public_key(*decode_base64(make_public_key(12)));
    entry.mutable_notice()->mutable_status_report()->set_epoch(epoch);
    pb::DaemonNotice::PgStatus& pg = *entry.mutable_notice()->mutable_status_report()->add_pgs();
    pg.set_pool_id(kVolumes);
    pg.set_state(pb::DaemonNotice::PgStatus::DEGRADED);
    pg.add_complete_daemon_ids(20);
    reports.add_notice(map.records, entry, now);
  };
  run_controller(request_acting_set(0, DaemonList{12, 16, 20}));
  send_report(get_epoch());
  apply_operator_command({{"type", "pool.update"}, {"name", "volumes"}, {"size", 2}, {"force", true}});
  run_controller();
  EXPECT_EQ(get_stored_set(), (DaemonList{12, 16, 20})) << "the report is of an earlier interval";
  send_report(get_epoch());
  run_controller();
  EXPECT_EQ(get_stored_set(), (DaemonList{20, 12}));
}

TEST_F(ActingSetTest, WaveOfRequestsTakesFewEpochs) {
  constexpr uint32_t kPgCount = 19'000;
  constexpr PoolId kPoolId = 3;
  apply_operator_command({{"type", "pool.create"}, {"name", "large"}, {"pg_count", kPgCount}, {"size", 3}});
  const ClusterMap previous_map = get_map();
  for (uint32_t pg = 0; pg < kPgCount; ++pg) {
    const DaemonList up = previous_map.locate_pg(kPoolId, pg).up;
    get_library(*up[0]).add_request(
        client::make_acting_request(previous_map, *up[0], kPoolId, pg, DaemonList{up[1], up[2]}));
  }
  int batch_count = 0;
  const Notices notices = collect_notices();
  for (size_t index = 0; index < notices.size(); ++index) {
    EXPECT_LT(notices[index].notice().ByteSizeLong() + 16, kMaxSubscriberRequestBytes);
    batch_count += run_controller({notices[index]}, index % 5 == 0 ? 10ms : 0ms);
  }
  EXPECT_LE(batch_count + run_controller({}, 1500ms), 5);
  const ClusterMap current_map = get_map();
  for (uint32_t pg = 0; pg < kPgCount; ++pg) {
    const PgMapping mapping = current_map.get_pg_mapping(kPoolId, pg);
    ASSERT_EQ(mapping.acting, (DaemonList{mapping.up[1], mapping.up[2]}));
  }
}

}  // namespace
}  // namespace clustermap::module_support
