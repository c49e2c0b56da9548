#include "controller/copy_guard.h"
#include "controller/deferred_mark_ins.h"
#include "gateway/commands/command_admission.h"
#include "gateway/commands/command_declarations.h"
#include "map/capacity_state.h"
#include "module/commands/table.h"
#include "unit/guards/storage_model.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using Admission = gateway::CommandAdmission;

// An override places PG 0 of "volumes" on the daemons 0, 4 and 8.
class EvidenceTest : public ModuleTest {
 protected:
  EvidenceTest() { map.adds_evidence = false; }

  void send_reports() {
    storage_.recover_pgs(map.records);
    for (const auto& report : storage_.make_reports(map.records, map.epoch)) table_.add_notice(map.records, report, {});
  }
  void record_reports() {
    send_reports();
    for (DaemonId id : {22, 23}) map.apply_valid_command(make_fullness_command(map.records, id), kControllerPrincipal);
  }

  void replace_and_boot(DaemonId id) {
    ++map.epoch;
    const json replacement = make_daemon_command("replace", id, /*is_forced=*/true);
    map.apply_valid_command(replacement);
    ++map.epoch;
    json boot = make_daemon_boot(id, get_boot_epoch(map.records, id));
    boot["public_key"] = replacement["public_key"];
    map.apply_valid_command(boot, kControllerPrincipal);
  }

  // Runs an admission up to its submission or its outcome. A query without an answer is returned too.
  Admission::Effect admit_command(const json& body) {
    Admission admission({.is_current = true}, {});
    return run_attempt(admission, admission.start(make_command(body.dump())));
  }
  Admission::Effect run_attempt(Admission& admission, Admission::Effect first_effect) {
    auto dry_run = std::get<Admission::RunDryRun>(std::move(first_effect));
    dry_run.invocation.set_timestamp_ms(map.timestamp_ms);
    pb::InvocationResult result = invoke_natively(map.records, abi::Operation::kAdmit, dry_run.invocation);
    Admission::Effect effect = admission.handle_dry_run(dry_run.invocation, &result);
    if (const auto* query = std::get_if<Admission::QueryController>(&effect)) {
      controller::PgAnalyzer analyzer;
      analyzer.set_inputs(map.records, table_);
      const auto answer = controller::check_copies(analyzer, query->query,
                                                   {.epoch = map.epoch,
                                                    .unconfirmed_ids = unconfirmed_ids,
                                                    .awaited_ids = awaited_ids,
                                                    .reported_epoch = reported_epoch});
      if (answer) return admission.handle_controller_answer(*answer);
    }
    return effect;
  }
  pb::Command get_admitted_command(const json& body) {
    return std::get<Admission::SubmitCommand>(admit_command(body)).command;
  }
  std::string get_refusal(const json& body) {
    return std::get<Admission::Finish>(admit_command(body)).answer.refused().message();
  }

  // Returns the result of `command` after `change`, which is then undone.
  std::string apply_after_change(const pb::Command& command, const json& change, std::string_view principal = "admin") {
    TestMap copy = map;
    ++copy.epoch;
    copy.adds_evidence = true;
    copy.apply_valid_command(change, principal);
    return describe_result(copy.run_operation(abi::Operation::kApply, command));
  }

  std::set<DaemonId> unconfirmed_ids;
  std::set<DaemonId> awaited_ids;
  EpochNumber reported_epoch = UINT64_MAX;

 private:
  StorageModel storage_;
  controller::StatusTable table_;
};

TEST_F(EvidenceTest, NoGuardedCommandPassesWithoutEvidence) {
  map.apply_valid_command(make_daemon_command("mark_out", 1));
  map.apply_valid_command(make_daemon_command("mark_down", 1, /*is_forced=*/true));
  for (json command :
       {make_daemon_command("mark_down", 0), make_daemon_command("replace", 0), make_daemon_command("remove", 1),
        R"({"type": "maintenance.enter", "scope": "rack:rack-3"})"_json,
        R"({"type": "feature.require", "feature": "acting_sets"})"_json,
        R"({"type": "client.assign", "name": "vm-0", "instance_ids": []})"_json,
        R"({"type": "pool.update", "name": "volumes", "pg_count": 128})"_json}) {
    EXPECT_EQ(apply_json(command), "stale_evidence") << command;
    command["force"] = true;
    EXPECT_EQ(TestMap(map).apply_command(command).error().message(), "") << command;
  }
}

TEST_F(EvidenceTest, LossOfACountedCopyMakesEvidenceStale) {
  record_reports();
  const pb::Command command = get_admitted_command(make_daemon_command("replace", 0));
  for (const json& change : {make_daemon_command("mark_down", 4, true), make_daemon_command("replace", 4, true),
                             make_daemon_command("remove", 4, true), make_daemon_command("mark_out", 4),
                             R"({"type": "daemon.reweight", "id": 4, "weight": 0})"_json,
                             R"({"type": "maintenance.enter", "scope": "rack:rack-1", "force": true})"_json,
                             R"({"type": "pool.update", "name": "volumes", "min_size": 3, "force": true})"_json}) {
    EXPECT_EQ(apply_after_change(command, change), "stale_evidence") << change;
  }
  for (const DaemonId id : {0, 4}) {
    EXPECT_EQ(apply_after_change(command, make_daemon_boot(id, get_boot_epoch(map.records, id)), kControllerPrincipal),
              "stale_evidence");
  }
}

TEST_F(EvidenceTest, LossOfACountedCopyOnAnOutDaemonMakesEvidenceStale) {
  map.apply_valid_command(R"({"type": "feature.require", "feature": "acting_sets", "force": true})"_json);
  map.apply_valid_command(make_daemon_command("mark_out", 4));
  map.apply_valid_command(R"({"type": "pg.set_acting", "pool_id": 1, "changes": "0/0=0,4,8"})"_json, kPeeringPrincipal);
  record_reports();
  const pb::Command command = get_admitted_command(make_daemon_command("mark_down", 0));
  EXPECT_EQ(apply_after_change(command, make_daemon_command("mark_down", 1, true)), "applied");
  const json maintenance = R"({"type": "maintenance.enter", "scope": "rack:rack-1", "force": true})"_json;
  EXPECT_EQ(apply_after_change(command, maintenance), "stale_evidence");
  EXPECT_EQ(apply_after_change(command, make_daemon_boot(4, get_boot_epoch(map.records, 4)), kControllerPrincipal),
            "stale_evidence");
}

TEST_F(EvidenceTest, ControllerDefersItsAnswerUntilTheFirstNoticeOfANeededDaemonIsOverdue) {
  record_reports();
  const json stop = make_daemon_command("mark_down", 0);
  unconfirmed_ids = awaited_ids = {4};
  EXPECT_TRUE(std::holds_alternative<Admission::QueryController>(admit_command(stop)));
  awaited_ids.clear();
  EXPECT_NE(get_refusal(stop).find("silent"), std::string::npos);
}

TEST_F(EvidenceTest, OrdinaryTrafficLeavesEvidenceValidUntilItsDeadline) {
  record_reports();
  const pb::Command command = get_admitted_command(make_daemon_command("replace", 0));
  // Daemon 1 is on the same host, and so shares no PG.
  for (const json& change : {make_daemon_command("mark_down", 1, true),
                             R"({"type": "flag.set", "flag": "noout", "scope": "rack:rack-1"})"_json,
                             R"({"type": "pool.update", "name": "volumes", "quota_bytes": 8})"_json}) {
    EXPECT_EQ(apply_after_change(command, change), "applied") << change;
  }
  map.timestamp_ms += abi::kEvidenceLifetime.count() + 1;
  EXPECT_EQ(describe_result(map.run_operation(abi::Operation::kApply, command)), "stale_evidence");
}

TEST_F(EvidenceTest, ChangeOfPlacementMakesEvidenceStale) {
  map.apply_valid_command(R"({"type": "feature.require", "feature": "acting_sets", "force": true})"_json);
  record_reports();
  for (const json& body : {make_daemon_command("replace", 0), make_daemon_command("mark_down", 0),
                           R"({"type": "maintenance.enter", "scope": "host:host-0"})"_json,
                           R"({"type": "pool.update", "name": "volumes", "min_size": 3})"_json}) {
    const pb::Command command = get_admitted_command(body);
    for (const json& change :
         {R"({"type": "daemon.reweight", "id": 4, "weight": 7})"_json, make_daemon_creation(30, 0, 0),
          R"({"type": "override.set", "pool": "volumes", "pg": 1, "daemons": [0, 13, 17]})"_json,
          R"({"type": "override.remove", "pool": "volumes", "pg": 0})"_json,
          R"({"type": "host.move", "host": "host-1", "rack": "rack-9"})"_json,
          R"({"type": "pool.update", "name": "archive", "pg_count": 65, "force": true})"_json,
          R"({"type": "pool.create", "name": "new", "pg_count": 8, "size": 3})"_json}) {
      EXPECT_EQ(apply_after_change(command, change), "stale_evidence") << body << change;
    }
    const json acting_change = R"({"type": "pg.set_acting", "pool_id": 1, "changes": "1/0=0,13,17"})"_json;
    EXPECT_EQ(apply_after_change(command, acting_change, kPeeringPrincipal), "stale_evidence") << body;
  }
}

TEST_F(EvidenceTest, ThirdAttemptOfAStopIsCheckedAgainAfterAPgHasMovedOntoItsDaemon) {
  record_reports();
  const json change = R"({"type": "override.set", "pool": "volumes", "pg": 1, "daemons": [0, 13, 17]})"_json;
  Admission admission({.is_current = true}, {});
  Admission::Effect effect = admission.start(make_command(make_daemon_command("mark_down", 0).dump()));
  const auto apply_attempt = [&] {
    return apply_after_change(std::get<Admission::SubmitCommand>(run_attempt(admission, effect)).command, change);
  };
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_EQ(apply_attempt(), "stale_evidence");
    pb::SubmitAnswer answer;
    answer.mutable_result()->mutable_error()->set_code("stale_evidence");
    admission.handle_submit_answer(answer, {});
    admission.handle_timer();
    effect = admission.handle_read_barrier({});
  }
  EXPECT_EQ(apply_attempt(), "stale_evidence");
}

TEST_F(EvidenceTest, CommandThatPassedWithoutReportsCannotFollowOneThatUsedThem) {
  const pb::Command early_command = get_admitted_command(make_daemon_command("mark_down", 0));
  send_reports();
  EXPECT_TRUE(std::holds_alternative<Admission::QueryController>(admit_command(make_daemon_command("mark_down", 4))));
  record_reports();
  EXPECT_EQ(describe_result(map.run_operation(abi::Operation::kApply, early_command)), "stale_evidence");
}

TEST_F(EvidenceTest, EveryUnforcedChangeOfPlacementNeedsACheckOfCapacityOnceADaemonHasReported) {
  const auto checks_capacity = [this](const json& body) {
    Admission admission({.is_current = true}, {});
    auto dry_run = std::get<Admission::RunDryRun>(admission.start(make_command(body.dump())));
    const pb::InvocationResult result = invoke_natively(map.records, abi::Operation::kAdmit, dry_run.invocation);
    EXPECT_FALSE(result.has_error()) << body << result.error().message();
    const Admission::Effect effect = admission.handle_dry_run(dry_run.invocation, &result);
    const auto* query = std::get_if<Admission::QueryController>(&effect);
    return query != nullptr && query->query.checks_capacity();
  };
  map.apply_valid_command(make_daemon_command("mark_out", 1));
  EXPECT_FALSE(checks_capacity(make_daemon_command("mark_in", 1)));
  record_reports();
  for (json change :
       {make_daemon_command("mark_out", 2), make_daemon_command("mark_in", 1),
        R"({"type": "daemon.reweight", "id": 4, "weight": 7})"_json,
        R"({"type": "host.move", "host": "host-11", "rack": "rack-1"})"_json,
        R"({"type": "rack.move", "rack": "rack-1", "site": "east"})"_json,
        R"({"type": "override.set", "pool": "volumes", "pg": 1, "daemons": [0, 13, 17]})"_json,
        R"({"type": "override.remove", "pool": "volumes", "pg": 0})"_json,
        R"({"type": "pool.update", "name": "volumes", "size": 4, "min_size": 2})"_json,
        R"({"type": "pool.update", "name": "volumes", "pg_count": 128, "placement_pg_count": 128})"_json}) {
    EXPECT_TRUE(checks_capacity(change)) << change;
    EXPECT_EQ(apply_json(change), "stale_evidence") << change;
    change["force"] = true;
    EXPECT_FALSE(checks_capacity(change)) << change;
  }
  for (const json& body : {R"({"type": "blocklist.add", "address": "192.0.2.7"})"_json,
                           R"({"type": "pool.update", "name": "volumes", "quota_bytes": 1})"_json,
                           R"({"type": "daemon.mark_in", "id": 2})"_json}) {
    EXPECT_FALSE(checks_capacity(body)) << body;
  }
  const pb::Command mark_down = get_admitted_command(make_daemon_command("mark_down", 0));
  EXPECT_FALSE(abi::Claims(mark_down.evidence()).contains(abi::ClaimKind::kFitsCapacity));
}

// Daemon 1 is out.
class CapacityPermitTest : public EvidenceTest {
 protected:
  CapacityPermitTest() {
    map.apply_valid_command(make_daemon_command("mark_out", 1));
    record_reports();
  }

  pb::Command get_permitted_command(const json& body, abi::ClaimKind kind = abi::ClaimKind::kCapacityGeneration) {
    Admission admission({.is_current = true}, {});
    auto dry_run = std::get<Admission::RunDryRun>(admission.start(make_command(body.dump())));
    dry_run.invocation.set_timestamp_ms(map.timestamp_ms);
    const pb::InvocationResult result = invoke_natively(map.records, abi::Operation::kAdmit, dry_run.invocation);
    Admission::Effect effect = admission.handle_dry_run(dry_run.invocation, &result);
    if (std::holds_alternative<Admission::QueryController>(effect)) {
      const map::CapacityState state = map::read_capacity_state(map.records);
      abi::Claims permit;
      permit.add_claim(kind, kind == abi::ClaimKind::kMoveIndex            ? state.move_index
                             : kind == abi::ClaimKind::kCapacityGeneration ? state.generation
                                                                           : state.strict_generation);
      pb::ControllerAnswer answer;
      answer.set_evidence(permit.encode());
      effect = admission.handle_controller_answer(answer);
    }
    return std::get<Admission::SubmitCommand>(effect).command;
  }
  // Returns the result of `command` after `change` with a permit of `kind`. Both are then undone.
  std::string apply_after_move(const pb::Command& command, const json& change,
                               abi::ClaimKind kind = abi::ClaimKind::kCapacityGeneration) {
    TestMap copy = map;
    EXPECT_EQ(describe_result(copy.run_operation(abi::Operation::kApply, get_permitted_command(change, kind))),
              "applied");
    return describe_result(copy.run_operation(abi::Operation::kApply, command));
  }
  void apply_permitted_command(const json& body) {
    ASSERT_EQ(describe_result(map.run_operation(abi::Operation::kApply, get_permitted_command(body))), "applied");
  }

  const json reweight_body = R"({"type": "daemon.reweight", "id": 4, "weight": 7})"_json;
};

TEST_F(CapacityPermitTest, SharedPermitBecomesStaleByAnotherFieldOfItsRecordButNotByOtherSharedPermits) {
  const pb::Command reweight = get_permitted_command(R"({"type": "daemon.reweight", "id": 1, "weight": 7})"_json);
  EXPECT_EQ(apply_after_move(reweight, make_daemon_command("mark_in", 1)), "stale_evidence");
  for (const json& change : {R"({"type": "daemon.reweight", "id": 1, "weight": 6})"_json,
                             make_daemon_command("mark_down", 1, true), make_daemon_command("mark_out", 2)}) {
    EXPECT_EQ(apply_after_move(reweight, change), "applied") << change;
  }
  const pb::Command resize = get_permitted_command(
      R"({"type": "pool.update", "name": "volumes", "size": 4, "min_size": 2})"_json, abi::ClaimKind::kMoveIndex);
  const json split = R"({"type": "pool.update", "name": "volumes", "pg_count": 128, "force": true})"_json;
  EXPECT_EQ(apply_after_move(resize, split), "stale_evidence");
  EXPECT_EQ(apply_after_move(resize, R"({"type": "pool.update", "name": "volumes", "quota_bytes": 8})"_json),
            "applied");
}

TEST_F(CapacityPermitTest, EveryMoveWithoutASharedPermitInvalidatesAllPermits) {
  for (const auto kind : {abi::ClaimKind::kCapacityGeneration, abi::ClaimKind::kMoveIndex}) {
    const pb::Command command = get_permitted_command(reweight_body, kind);
    EXPECT_EQ(apply_after_move(command, make_daemon_command("mark_out", 2), abi::ClaimKind::kMoveIndex),
              "stale_evidence");
    for (const json& change : {make_daemon_command("mark_out", 2, true), make_daemon_command("mark_in", 1, true),
                               R"({"type": "override.remove", "pool": "volumes", "pg": 0, "force": true})"_json,
                               R"({"type": "capacity_threshold.set", "move_limit_percent": 80})"_json}) {
      EXPECT_EQ(apply_after_move(command, change), "stale_evidence") << change;
    }
  }
  EXPECT_EQ(apply_after_move(get_permitted_command(reweight_body, abi::ClaimKind::kMoveIndex),
                             make_daemon_command("mark_out", 2)),
            "stale_evidence");
}

TEST_F(CapacityPermitTest, GenerationOutlastsTheForcedMovesThatTheBoundIncludes) {
  const json relocation = R"({"type": "daemon.update", "id": 1, "host": "host-1", "force": true})"_json;
  const pb::Command command = get_permitted_command(reweight_body);
  const pb::Command strict_command = get_permitted_command(reweight_body, abi::ClaimKind::kStrictCapacityGeneration);
  EXPECT_EQ(apply_after_move(command, relocation), "applied");
  EXPECT_EQ(apply_after_move(strict_command, relocation), "stale_evidence");

  const pb::Command repeated_mark_in = get_permitted_command(make_daemon_command("mark_in", 1));
  apply_permitted_command(make_daemon_command("mark_in", 1));
  EXPECT_EQ(apply_after_move(command, make_daemon_command("mark_out", 1, true)), "applied");
  EXPECT_EQ(apply_after_move(repeated_mark_in, make_daemon_command("mark_out", 1, true)), "stale_evidence");
}

TEST_F(CapacityPermitTest, CommandOfABatchThatChangedNothingInTheDryRunIsNotPermitted) {
  const json same_override = R"({"type": "override.set", "pool": "volumes", "pg": 0, "daemons": [0, 4, 8]})"_json;
  const pb::Command batch = get_permitted_command(make_batch({reweight_body, same_override}));
  EXPECT_EQ(apply_after_move(batch, R"({"type": "override.remove", "pool": "volumes", "pg": 0})"_json),
            "stale_evidence");
}

TEST_F(CapacityPermitTest, PermitExpiresWithALaterMoveEvenIfTheClockStepsBack) {
  const pb::Command command = get_permitted_command(reweight_body);
  map.timestamp_ms += 11'000;
  apply_permitted_command(make_daemon_command("mark_out", 2));
  map.timestamp_ms -= 11'000;
  EXPECT_EQ(describe_result(map.run_operation(abi::Operation::kApply, command)), "stale_evidence");
}

TEST_F(CapacityPermitTest, BootLeavesTheMarkInToTheGuardIfADaemonMayOverfill) {
  const auto is_in = [this](DaemonId id) {
    return map::find_decoded<fb::Daemon>(map.records, map::make_daemon_key(id))->is_in();
  };
  const auto add_daemon = [this](DaemonId id) {
    json creation = make_daemon_creation(id, 0, 0);
    creation["force"] = true;
    map.apply_valid_command(creation);
    map.apply_valid_command(make_daemon_boot(id), kControllerPrincipal);
  };
  add_daemon(24);
  EXPECT_TRUE(is_in(24));
  map.apply_valid_command({{"type", "usage.store"}, {"name", "may_overfill"}, {"value", "1"}}, kControllerPrincipal);
  add_daemon(25);
  EXPECT_FALSE(is_in(25));

  controller::DeferredMarkIns mark_ins;
  EXPECT_THAT(mark_ins.list_commands(map.records, nullptr, {}), testing::IsEmpty());
  const auto commands = mark_ins.list_commands(map.records, nullptr, controller::StatusTable::kReportArrivalTime);
  ASSERT_EQ(commands.size(), 1);
  pb::Command command = make_command(commands[0].body, kControllerPrincipal);
  const uint64_t move_index = map::read_capacity_state(map.records).move_index;
  command.set_evidence("M" + std::to_string(move_index - 1) + "\n");
  const pb::InvocationResult stale_result = map.run_operation(abi::Operation::kApply, command);
  EXPECT_EQ(describe_result(stale_result), "stale_evidence");
  EXPECT_EQ(stale_result.error().message(), abi::kStalePlacementMessage);
  command.set_evidence("M" + std::to_string(move_index) + "\n");
  EXPECT_EQ(describe_result(map.run_operation(abi::Operation::kApply, command)), "applied");
  EXPECT_TRUE(is_in(25));
  EXPECT_FALSE(map.records.find_record(map::make_deferred_mark_in_key(25)));
}

TEST_F(EvidenceTest, SplitInTheSameBatchIsJudged) {
  record_reports();
  const json split = R"({"type": "pool.update", "name": "volumes", "pg_count": 128, "placement_pg_count": 128})"_json;
  EXPECT_THAT(get_refusal(make_batch({split, make_daemon_command("mark_down", 0)})),
              testing::HasSubstr("fewer than min_size"));
}

TEST_F(EvidenceTest, ReleaseCountsOnlyReportsFromAMapWithTheTombstone) {
  record_reports();
  ++map.epoch;
  map.apply_valid_command(make_daemon_command("remove", 1, /*is_forced=*/true));
  const json release = make_daemon_command("release_disk", 1);
  EXPECT_EQ(apply_json(release), "stale_evidence");
  reported_epoch = map.epoch - 1;
  EXPECT_TRUE(std::holds_alternative<Admission::QueryController>(admit_command(release)));
  reported_epoch = map.epoch;
  EXPECT_THAT(get_refusal(release), testing::HasSubstr("no status report from a map with the tombstone"));
  send_reports();
  const pb::Command command = get_admitted_command(release);
  // No change of placement can make the PGs need the disk again.
  EXPECT_EQ(apply_after_change(command, R"({"type": "daemon.reweight", "id": 4, "weight": 7})"_json), "applied");
  EXPECT_EQ(apply_after_change(command, make_daemon_command("restore_disk", 1)), "not_found id");
}

TEST_F(EvidenceTest, EvidenceForOneDiskDoesNotReleaseItsSuccessor) {
  record_reports();
  replace_and_boot(0);
  send_reports();
  const pb::Command command = get_admitted_command(make_daemon_command("release_disk", 0));
  EXPECT_EQ(apply_after_change(command, make_daemon_command("replace", 0, true)), "stale_evidence");
}

TEST_F(EvidenceTest, ReleaseNeedsMinSizeCompleteCopiesOfEveryPg) {
  record_reports();
  map.apply_valid_command(make_daemon_command("replace", 0, true));
  map.apply_valid_command(make_daemon_command("mark_down", 4, true));
  send_reports();
  EXPECT_THAT(get_refusal(make_daemon_command("release_disk", 0)), testing::HasSubstr("fewer than min_size"));
}

TEST_F(EvidenceTest, ReleaseWaitsForAPoolThatOnlyRetiredDisksHaveHeld) {
  map.apply_valid_command(R"({"type": "daemon.update", "id": 1, "device_class": "tape", "force": true})"_json);
  map.apply_valid_command(
      R"({"type": "pool.create", "name": "cold", "pg_count": 1, "size": 1, "device_class": "tape", "force": true})"_json);
  record_reports();
  map.apply_valid_command(make_daemon_command("remove", 1, true));
  send_reports();
  EXPECT_THAT(get_refusal(make_daemon_command("release_disk", 1)), testing::HasSubstr("PG 0 of pool cold"));
}

TEST_F(EvidenceTest, WithoutReportsANewDiskIsNoCopyUntilItsPredecessorIsReleased) {
  replace_and_boot(0);
  for (const char* verb : {"replace", "mark_down"})
    EXPECT_THAT(get_refusal(make_daemon_command(verb, 4)), testing::HasSubstr("new disk of daemon 0 may be empty"));
  expect_force_required(make_daemon_command("release_disk", 0), "id");
  EXPECT_TRUE(std::holds_alternative<Admission::SubmitCommand>(admit_command(make_daemon_command("replace", 4))));
}

TEST_F(EvidenceTest, WithTheFeatureOnlyTheReleaseIsGuardedAsAnErasure) {
  record_reports();
  for (const DaemonId id : {0, 4}) map.apply_valid_command(make_daemon_command("mark_down", id, true));
  EXPECT_NE(get_refusal(make_daemon_command("replace", 0)), "");
  map.apply_valid_command(R"({"type": "feature.require", "feature": "tombstones", "force": true})"_json);
  EXPECT_EQ(apply_json(make_daemon_command("replace", 0)), "applied");
  EXPECT_NE(get_refusal(make_daemon_command("replace", 8)), "");
  EXPECT_NE(get_refusal(make_daemon_command("release_disk", 0)), "");
}

TEST_F(EvidenceTest, MaintenanceOutlastsAnotherFlagSet) {
  map.apply_valid_command(R"({"type": "maintenance.enter", "scope": "host:host-2", "force": true})"_json);
  map.apply_valid_command(R"({"type": "flag.set", "flag": "noout", "scope": "host:host-2"})"_json);
  EXPECT_EQ(list_field("/v1/health", "code", "warnings"), json{"maintenance"});
  EXPECT_EQ(apply_text(R"({"type": "maintenance.enter", "scope": "cluster"})"), "invalid_argument scope");
  EXPECT_EQ(apply_text(R"({"type": "maintenance.enter", "scope": "host:none"})"), "not_found scope");
}

TEST(CommandDeclarationsTest, GatewayKnowsEveryPriorityCommand) {
  for (const module::CommandFamily* family : module::kCommandFamilies) {
    for (const module::CommandType& type : family->types) {
      const json command{{"type", type.name}, {"name", "blocklist.add"}};
      EXPECT_EQ(gateway::is_priority_request(command.dump()), type.is_priority) << type.name;
      EXPECT_EQ(gateway::is_priority_request(make_batch({command, {{"type", "flag.set"}}}).dump()), type.is_priority);
    }
  }
  EXPECT_TRUE(gateway::is_priority_request(R"({"type": "blocklist\u002eadd"})"));
  EXPECT_FALSE(gateway::is_priority_request(R"({"type": "blocklist.add")"));
}

TEST(CommandDeclarationsTest, OnlyDeclaredSecretsAndMalformedBodiesAreHidden) {
  EXPECT_TRUE(gateway::may_contain_secret(R"({"type": "tokn.create", "token_sha256": "0"})"));
  EXPECT_TRUE(gateway::may_contain_secret(R"({"type": "batch", "commands": [{"type": "token.create"}]})"));
  EXPECT_TRUE(gateway::may_contain_secret(R"({"type": )"));
  EXPECT_FALSE(gateway::may_contain_secret(R"({"type": "attribute.set", "key": "sha256", "value": "token.create"})"));
}

}  // namespace
}  // namespace clustermap::module_support
