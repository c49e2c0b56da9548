#include "controller/liveness_tracker.h"

#include <gmock/gmock.h>

#include "controller/blocklist_expiry.h"
#include "feed/daemon_notices.h"
#include "map/keys.h"
#include "records/record_set.h"

namespace clustermap::controller {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::MatchesRegex;
using testing::SizeIs;

constexpr EpochNumber kBootEpoch = 5;

// Twelve up daemons: two per host, four per rack.
class Liveness : public testing::Test {
 protected:
  Liveness() {
    for (DaemonId id = 0; id < daemons.size(); ++id) {
      fb::DaemonT& daemon = daemons[id];
      daemon.id = id;
      daemon.host = "host" + std::to_string(id / 2);
      daemon.rack = "rack" + std::to_string(id / 4);
      daemon.is_in = true;
      daemon.up_from_epoch = kBootEpoch;
      daemon.instance_id = "instance";
      set_up_state(id, true);
    }
    fb::WitnessSetT set;
    set.sequence = 1;
    for (DaemonId id = 0; id < daemons.size(); id += 4)
      set.witnesses.push_back(
          std::make_unique<fb::WitnessT>(fb::WitnessT{.scope = "rack:" + daemons[id].rack, .daemons = {id}}));
    records.put_record(map::kWitnessSetKey, map::encode_record(set));
    tracker.scan_daemons(now);
  }

  void set_up_state(DaemonId id, bool is_up) {
    daemons[id].up = is_up;
    records.put_record(map::make_daemon_key(id), map::encode_record(daemons[id]));
  }

  pb::DaemonNoticeBatch::Entry make_entry(DaemonId id) const {
    pb::DaemonNoticeBatch::Entry entry;
    entry.set_relay_name(relay_name);
    entry.set_daemon_id(id);
    entry.set_instance_id("instance");
    return entry;
  }

  pb::DaemonNoticeBatch::Entry make_report_entry(DaemonId id) const {
    auto entry = make_entry(id);
    if (proof_mask == 0) return entry;
    entry.mutable_notice()->mutable_witness_status()->set_sequence(witness_sequence);
    entry.mutable_notice()->mutable_witness_status()->set_answered_mask(0b111);
    entry.mutable_notice()->mutable_failure_report()->set_proof_mask(proof_mask);
    return entry;
  }

  void send_report(DaemonId reporter_id, DaemonId target_id) {
    auto entry = make_report_entry(reporter_id);
    entry.mutable_notice()->mutable_failure_report()->set_target_id(target_id);
    entry.mutable_notice()->mutable_failure_report()->set_target_up_from_epoch(kBootEpoch);
    tracker.add_notice(entry, now);
  }

  // Repeats the reports every second, and returns the time until the first failure, or `timeout`.
  ServiceTime repeat_reports(const std::vector<DaemonId>& reporter_ids, const std::vector<DaemonId>& target_ids,
                             ServiceTime timeout, DaemonId first_beacon_sender = 0) {
    const ServiceTime start_time = now;
    while (now < start_time + timeout) {
      for (const DaemonId reporter_id : reporter_ids) {
        for (const DaemonId target_id : target_ids) send_report(reporter_id, target_id);
      }
      if (!tracker.list_failures(now).empty()) break;
      advance_time(1s, first_beacon_sender);
    }
    return now - start_time;
  }

  // The target is daemon 0.
  void send_reports(std::initializer_list<DaemonId> reporter_ids, EpochNumber up_from_epoch = kBootEpoch,
                    bool withdrawn = false) {
    for (const DaemonId id : reporter_ids) {
      auto entry = make_report_entry(id);
      entry.mutable_notice()->mutable_failure_report()->set_target_up_from_epoch(up_from_epoch);
      entry.mutable_notice()->mutable_failure_report()->set_withdrawn(withdrawn);
      tracker.add_notice(entry, now);
    }
  }

  void send_boot(DaemonId id, EpochNumber previous_up_from_epoch = kBootEpoch) {
    auto entry = make_entry(id);
    entry.mutable_notice()->mutable_boot()->set_previous_up_from_epoch(previous_up_from_epoch);
    tracker.add_notice(entry, now);
  }

  // Daemons from `first_beacon_sender` send beacons.
  void advance_time(std::chrono::seconds duration, DaemonId first_beacon_sender = 0) {
    for (const ServiceTime end = now + duration; now < end; now += 1s) {
      for (DaemonId id = first_beacon_sender; id < daemons.size(); ++id) {
        auto entry = make_entry(id);
        entry.mutable_notice()->set_beacon(true);
        tracker.add_notice(entry, now);
      }
      tracker.scan_daemons(now);
    }
  }

  CommandBodies list_confirmed_failures() {
    advance_time(2s);
    return tracker.list_failures(now);
  }

  std::vector<std::string> list_warning_codes() {
    std::vector<std::string> codes;
    for (const auto& warning : tracker.list_warnings(now)) codes.push_back(warning.code());
    return codes;
  }

  std::vector<std::string> list_warning_texts() {
    std::vector<std::string> texts;
    for (const auto& warning : tracker.list_warnings(now))
      texts.push_back(std::string(warning.code()) + " " + std::string(warning.message()));
    return texts;
  }

  std::array<fb::DaemonT, 12> daemons;
  std::string relay_name;               // Of every notice.
  map::WitnessMask proof_mask = 0b111;  // Of every report.
  uint64_t witness_sequence = 1;
  RecordSet records;
  LivenessTracker tracker{records, {}};
  ServiceTime now{};
};

TEST_F(Liveness, IgnoresAFailureReportThatItsWithdrawalHasOvertaken) {
  std::vector<pb::DaemonNoticeBatch::Entry> renewed_reports;
  for (const DaemonId id : {4, 8}) {
    std::vector<pb::DaemonNoticeBatch::Entry> entries;
    feed::DaemonNotices notices(
        id, "instance", [&](const auto& notice) { *entries.emplace_back(make_entry(id)).mutable_notice() = notice; });
    notices.report_failure(records, 0, {});
    notices.withdraw_report(0);
    notices.report_failure(records, 0, {});
    tracker.add_notice(entries.at(1), now);
    tracker.add_notice(entries.at(0), now);
    renewed_reports.push_back(entries.at(2));
  }
  // Reports without a proof count after 4 s.
  advance_time(2s);
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
  for (const auto& entry : renewed_reports) tracker.add_notice(entry, now);
  advance_time(2s);
  EXPECT_THAT(list_confirmed_failures(), SizeIs(1));
}

TEST_F(Liveness, ShutdownNoticeDoesNotEndALaterBootOfTheSameProcess) {
  auto entry = make_entry(0);
  feed::DaemonNotices notices(0, "instance", [&](const auto& notice) { *entry.mutable_notice() = notice; });
  notices.request_shutdown();
  notices.repeat_notices(records, {});
  tracker.add_notice(entry, now);
  EXPECT_THAT(tracker.list_failures(now), SizeIs(1));
  daemons[0].up_from_epoch = kBootEpoch + 2;
  set_up_state(0, true);
  tracker.add_notice(entry, now);
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
}

TEST_F(Liveness, LateBeaconsPreventTheBeaconTimeout) {
  auto entry = make_entry(0);
  entry.mutable_notice()->set_beacon(true);
  for (int count = 0; count < 40; ++count) {
    tracker.add_late_notice(entry, now);
    advance_time(10s, 1);
  }
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
  EXPECT_THAT(tracker.list_suspect_daemons(now).unconfirmed_ids, ElementsAre(0));
}

TEST_F(Liveness, LateShutdownCountsUnlessAnotherNoticeFollows) {
  for (const DaemonId id : {0, 1}) {
    auto entry = make_entry(id);
    entry.mutable_notice()->set_shutdown(true);
    tracker.add_late_notice(entry, now);
  }
  advance_time(5s, 2);
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
  advance_time(1s, 1);
  advance_time(20s, 2);
  EXPECT_THAT(tracker.list_failures(now), ElementsAre(HasSubstr(R"("id":0,"reason":"shutdown")")));
}

TEST_F(Liveness, LateBeaconCancelsALateShutdown) {
  auto entry = make_entry(0);
  entry.mutable_notice()->set_shutdown(true);
  tracker.add_late_notice(entry, now);
  entry.mutable_notice()->set_beacon(true);
  tracker.add_late_notice(entry, now);
  advance_time(15s, 1);
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
}

TEST_F(Liveness, LateShutdownCountsAlthoughReportsFollow) {
  auto entry = make_entry(0);
  entry.mutable_notice()->set_shutdown(true);
  tracker.add_late_notice(entry, now);
  entry.mutable_notice()->mutable_failure_report()->set_target_id(5);
  tracker.add_late_notice(entry, now);
  entry.mutable_notice()->mutable_status_report();
  tracker.add_notice(entry, now);
  advance_time(15s, 1);
  EXPECT_THAT(tracker.list_failures(now), ElementsAre(HasSubstr(R"("id":0,"reason":"shutdown")")));
}

TEST_F(Liveness, FailureNamesItsFirstReporters) {
  send_reports({4, 6});
  const CommandBodies failures = list_confirmed_failures();
  EXPECT_THAT(failures, ElementsAre(HasSubstr(R"("reporters":[4,6])")));
  send_reports({2, 8});
  EXPECT_EQ(tracker.list_failures(now), failures);
}

class LivenessWithRackRelays : public Liveness {
 protected:
  LivenessWithRackRelays() {
    relay_name = "a";
    records.put_record(map::make_relay_key("a"), map::encode_record(fb::RelayT{.name = "a", .rack = "rack1"}));
    send_reports({4, 6});
    EXPECT_THAT(list_confirmed_failures(), IsEmpty());
  }

  // Returns the time until daemon 0 fails, or 8 s. It answers every `answer_period`th request, or none if that is 0.
  ServiceTime run_until_failure(size_t answer_period) {
    const ServiceTime start_time = now;
    for (; now < start_time + 8s; now += 10ms) {
      send_reports({4, 6});
      if (!tracker.list_failures(now).empty()) break;
      for (const DaemonId id : tracker.take_beacon_requests(now)) {
        if (id != 0) continue;
        auto entry = make_entry(id);
        entry.mutable_notice()->set_beacon(true);
        ++request_count;
        if (answer_period > 0 && request_count % answer_period == 0) tracker.add_notice(entry, now);
      }
    }
    return now - start_time;
  }

  size_t request_count = 0;
};

TEST_F(LivenessWithRackRelays, ReportsOfOneOtherRackCountOnceTheTargetIgnoresRequestsFor3Seconds) {
  EXPECT_EQ(run_until_failure(0), 3010ms);
}

TEST_F(LivenessWithRackRelays, ATargetThatAnswersOneOfSixRequestsStaysUp) {
  EXPECT_EQ(run_until_failure(6), 8s);
  EXPECT_EQ(request_count, 16);
}

TEST_F(LivenessWithRackRelays, ReportsOfOneOtherRackCountWithThoseOfASecond) {
  send_reports({8});
  EXPECT_THAT(list_confirmed_failures(), SizeIs(1));
}

TEST_F(LivenessWithRackRelays, ReportsOfOneOtherRackCountOnceTheTargetMissesABeacon) {
  for (const DaemonId first_beacon_sender : {0, 1}) {
    for (int count = 0; count < 14; ++count) {
      EXPECT_TRUE(count > 11 || tracker.list_failures(now).empty());
      advance_time(1s, first_beacon_sender);
      send_reports({4, 6});
    }
    EXPECT_THAT(tracker.list_failures(now), SizeIs(first_beacon_sender));
  }
}

// A shorter report may be about a real failure in that rack, which must not let the relay mark its reporters down.
TEST_F(LivenessWithRackRelays, ReportsOfOneOtherRackCountIfTheTargetKeepsReportingThatRack) {
  proof_mask = 0;
  send_report(0, 4);
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
  EXPECT_THAT(list_confirmed_failures(), ElementsAre(HasSubstr(R"("id":0)")));
}

TEST_F(Liveness, FailureNeedsReportersOnTwoHosts) {
  send_reports({0, 2, 3});
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
  send_reports({4});
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
  advance_time(2s);
  EXPECT_THAT(tracker.list_failures(now),
              ElementsAre(R"({"id":0,"reason":"reports","reporters":[2,3,4],"type":"daemon.fail","up_from_epoch":5})"));
  set_up_state(0, false);
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
}

TEST_F(Liveness, ProofNeedsAMajorityOfTheCurrentWitnesses) {
  proof_mask = 0b1010;
  send_reports({4, 6});
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
  proof_mask = 0b110;
  witness_sequence = 2;
  send_reports({4, 6});
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
  witness_sequence = 1;
  send_reports({4, 6});
  EXPECT_THAT(list_confirmed_failures(), SizeIs(1));
}

TEST_F(Liveness, ProofEndsWithARepetitionThatLacksIt) {
  send_reports({4, 6});
  proof_mask = 0;
  send_reports({6});
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
}

TEST_F(Liveness, DaemonThatHasDiedDoesNotWinByItsLastReports) {
  send_report(0, 4);
  advance_time(1s);
  send_reports({4});
  advance_time(2s);
  EXPECT_THAT(list_confirmed_failures(), ElementsAre(HasSubstr(R"("id":0)")));
}

TEST_F(Liveness, MasksOfAnEarlierBootDoNotCutADaemonOff) {
  for (int count = 0; count < 5; ++count) {
    advance_time(1s);
    for (const DaemonId id : {0, 4}) {
      auto entry = make_entry(id);
      entry.mutable_notice()->mutable_witness_status()->set_sequence(1);
      entry.mutable_notice()->mutable_witness_status()->set_answered_mask(id == 0 ? 0 : 0b111);
      tracker.add_notice(entry, now);
    }
  }
  EXPECT_THAT(tracker.list_failures(now), ElementsAre(HasSubstr(R"("id":0)")));
  ++daemons[0].up_from_epoch;
  set_up_state(0, true);
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
}

TEST_F(Liveness, ReportExpires) {
  send_reports({2});
  advance_time(10s);
  send_reports({4});
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
}

TEST_F(Liveness, ReportCanBeWithdrawn) {
  send_reports({2, 4});
  send_reports({2}, kBootEpoch, true);
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
}

TEST_F(Liveness, IgnoresReportsAboutAnEarlierBoot) {
  send_reports({2, 4}, kBootEpoch - 1);
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
  send_reports({2, 4});
  ++daemons[0].up_from_epoch;
  set_up_state(0, true);
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
}

TEST_F(Liveness, IgnoresReportsFromDownOrReplacedProcesses) {
  set_up_state(6, false);
  daemons[8].instance_id = "restarted";
  set_up_state(8, true);
  send_reports({2, 4, 6, 8});
  set_up_state(2, false);
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
}

TEST_F(Liveness, ReportThatBeganWhileItsSenderWasDownCountsWhenRepeatedAfterTheBoot) {
  advance_time(1s);
  for (const DaemonId id : {4, 8}) set_up_state(id, false);
  EXPECT_EQ(repeat_reports({4, 8}, {0}, 5s), 5s);
  for (const DaemonId id : {4, 8}) set_up_state(id, true);
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
  EXPECT_EQ(repeat_reports({4, 8}, {0}, 100s), 2s);
}

TEST_F(Liveness, RackWithoutProofsMarksOnlySilentDaemonsDown) {
  proof_mask = 0;
  const std::vector<DaemonId> target_ids{0, 1, 2, 3, 4, 5, 6, 7};
  EXPECT_EQ(repeat_reports({8, 10}, target_ids, 1000s), 1000s);
  EXPECT_THAT(list_warning_codes(), ElementsAre("mark_down_blocked", "reports_without_proof"));
  EXPECT_THAT(tracker.list_warnings(now).back().message(), testing::EndsWith(": 8, 10"));
  EXPECT_EQ(repeat_reports({8, 10}, target_ids, 100s, 2), 13s);
  EXPECT_THAT(tracker.list_failures(now), ElementsAre(HasSubstr(R"("id":0)"), HasSubstr(R"("id":1)")));
}

TEST_F(Liveness, TwoOfFiveHostsOfARackAreBelievedAfterTwoSeconds) {
  for (DaemonId id = 0; id < daemons.size(); ++id) {
    daemons[id].host = "host" + std::to_string(id);
    daemons[id].rack = "rack" + std::to_string(id / 5);
    set_up_state(id, true);
  }
  advance_time(1s);
  EXPECT_EQ(repeat_reports({0, 1}, {5, 6}, 100s), 2s);
}

TEST_F(Liveness, NewLeaderCountsReportsWithoutProofsOnceTheirTargetsIgnoreRequestsFor3Seconds) {
  proof_mask = 0;
  advance_time(2s);
  tracker.clear_notices(now);
  const ServiceTime start_time = now;
  for (; now < start_time + 20s && tracker.list_failures(now).empty(); now += 100ms) {
    tracker.take_beacon_requests(now);
    for (const DaemonId target_id : {0, 1, 2, 3}) {
      for (const DaemonId reporter_id : {4, 6}) send_report(reporter_id, target_id);
    }
  }
  EXPECT_EQ(now - start_time, 3200ms);
}

TEST_F(Liveness, NewLeaderAwaitsTheReportsThatFollowTheBootNoticeOfAnIsolatedDaemon) {
  for (const DaemonId id : {0, 1}) {
    daemons[id].down_reason = fb::DownReason::Reports;
    set_up_state(id, false);
  }
  advance_time(30s);
  tracker.clear_notices(now);
  for (const DaemonId id : {0, 1}) send_boot(id);
  EXPECT_THAT(tracker.list_boots(now), IsEmpty());
  EXPECT_EQ(repeat_reports({0}, {4, 8}, 2s), 2s);
  EXPECT_THAT(tracker.list_boots(now), ElementsAre(HasSubstr(R"("id":1)")));
}

TEST_F(Liveness, NodownBlocksReportsButNotShutdown) {
  records.put_record(map::make_flag_key("nodown", "rack:rack0"), "");
  send_reports({2, 4});
  EXPECT_THAT(list_confirmed_failures(), IsEmpty());
  advance_time(5s);
  EXPECT_THAT(list_warning_codes(), ElementsAre("mark_down_blocked"));
  auto entry = make_entry(0);
  entry.mutable_notice()->set_shutdown(true);
  tracker.add_notice(entry, now);
  EXPECT_THAT(tracker.list_failures(now), ElementsAre(HasSubstr("shutdown")));
}

TEST_F(Liveness, SilentDaemonFailsAfterTheBeaconTimeout) {
  advance_time(299s, 1);
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
  advance_time(2s, 1);
  EXPECT_THAT(tracker.list_failures(now), ElementsAre(HasSubstr("beacon_timeout")));
}

TEST_F(Liveness, SilenceOfManyDaemonsMarksNobodyDown) {
  advance_time(1000s, 6);
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
  EXPECT_THAT(list_warning_codes(), ElementsAre("daemons_silent"));
}

TEST_F(Liveness, SilenceOfManyDaemonsOverridesEveryRatioInTheEnd) {
  advance_time(1201s, 10);
  EXPECT_THAT(tracker.list_failures(now), testing::AllOf(SizeIs(10), testing::Each(HasSubstr(R"("force":true)"))));
}

TEST_F(Liveness, OneReportConfirmsASilentDaemonAmongMany) {
  proof_mask = 0;
  advance_time(299s, 6);
  send_reports({8});
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
  advance_time(2s, 6);
  EXPECT_THAT(tracker.list_failures(now), ElementsAre(HasSubstr(R"("id":0,"reason":"beacon_timeout")")));
}

TEST_F(Liveness, DaemonsThatReturnLastFromAnOutageStayUp) {
  advance_time(400s, 12);
  advance_time(60s, 1);
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
}

TEST_F(Liveness, NewLeaderRestartsBeaconTimeouts) {
  advance_time(299s, 1);
  tracker.clear_notices(now);
  advance_time(299s, 1);
  EXPECT_THAT(tracker.list_failures(now), IsEmpty());
}

TEST_F(Liveness, DownBecomesOutAfterTenMinutesUnlessNooutIsSet) {
  set_up_state(0, false);
  advance_time(599s);
  EXPECT_THAT(tracker.list_mark_outs(now), IsEmpty());
  advance_time(1s);
  EXPECT_THAT(
      tracker.list_mark_outs(now),
      ElementsAre(testing::Field(&PlannedCommand::body, R"({"id":0,"type":"daemon.auto_out","up_from_epoch":5})")));
  records.put_record(map::make_flag_key("noout", "host:host0"), "");
  EXPECT_THAT(tracker.list_mark_outs(now), IsEmpty());
}

TEST_F(Liveness, LostSiteIsNotMarkedOutAndGetsTenMinutesWhenItsFirstDaemonReturns) {
  for (DaemonId id = 0; id < 8; ++id) {
    daemons[id].site = "lost";
    set_up_state(id, false);
  }
  advance_time(3600s);
  EXPECT_THAT(tracker.list_mark_outs(now), IsEmpty());
  EXPECT_THAT(list_warning_codes(), testing::Contains("mark_out_blocked"));
  set_up_state(0, true);
  advance_time(598s);
  EXPECT_THAT(tracker.list_mark_outs(now), IsEmpty());
  advance_time(2s);
  EXPECT_THAT(tracker.list_mark_outs(now), SizeIs(3));
}

TEST_F(Liveness, WarnsAboutADaemonThatWasMarkedOutAutomaticallyButNotAboutANewOrRetiredOne) {
  for (DaemonId id = 0; id < 3; ++id) daemons[id].is_in = false;
  daemons[0].mark_in_on_boot = daemons[1].mark_in_on_boot = true;
  daemons[1].up_from_epoch = 0;
  set_up_state(1, false);
  set_up_state(2, false);
  advance_time(1s);
  EXPECT_THAT(list_warning_codes(), IsEmpty());
  set_up_state(0, false);
  advance_time(1s);
  EXPECT_THAT(list_warning_codes(), ElementsAre("daemons_failed"));
}

TEST_F(Liveness, WholeRackStaysInAndItsReturnRestartsTheInterval) {
  for (DaemonId id = 0; id < 4; ++id) set_up_state(id, false);
  advance_time(2000s);
  EXPECT_THAT(list_warning_codes(), ElementsAre("mark_out_blocked"));
  set_up_state(0, true);
  advance_time(590s);
  EXPECT_THAT(tracker.list_mark_outs(now), IsEmpty());
  advance_time(10s);
  EXPECT_THAT(tracker.list_mark_outs(now), SizeIs(3));
}

TEST_F(Liveness, BootIsListedUnlessOutdatedOrNoupIsSet) {
  set_up_state(0, false);
  send_boot(0, kBootEpoch - 1);
  EXPECT_THAT(tracker.list_boots(now), IsEmpty());
  send_boot(0);
  send_boot(1);
  EXPECT_THAT(tracker.list_boots(now), ElementsAre(HasSubstr(R"("id":0)")));
  records.put_record(map::make_flag_key("noup", "cluster"), "");
  EXPECT_THAT(tracker.list_boots(now), IsEmpty());
  EXPECT_THAT(list_warning_texts(), ElementsAre(MatchesRegex("boots_delayed .* noup .*: 0")));
}

TEST_F(Liveness, FlappingDelaysTheBoot) {
  daemons[0].recent_down_count = 4;
  set_up_state(0, false);
  advance_time(19s);
  send_boot(0);
  EXPECT_THAT(tracker.list_boots(now), IsEmpty());
  EXPECT_THAT(list_warning_texts(), ElementsAre(MatchesRegex("boots_delayed .* waits 10 to 320 s: 0")));
  advance_time(1s);
  EXPECT_THAT(tracker.list_boots(now), SizeIs(1));
  EXPECT_THAT(list_warning_texts(), IsEmpty());
}

TEST_F(Liveness, ThirdRestartWithoutMarkDownIsNamedUntilTheDaemonIsStable) {
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_THAT(list_warning_texts(), IsEmpty());
    ++daemons[1].down_since_ms;  // It shuts down and boots between two scans.
    for (const DaemonId id : {0, 1}) {
      ++daemons[id].up_from_epoch;
      set_up_state(id, true);
    }
    advance_time(20s);
  }
  advance_time(39s);
  EXPECT_THAT(list_warning_texts(), ElementsAre(MatchesRegex("daemons_restarting 1 daemons .*: 0")));
  advance_time(1s);
  EXPECT_THAT(list_warning_texts(), IsEmpty());
}

TEST_F(Liveness, RestartsThatAreFarApartAreNoCrashLoop) {
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    advance_time(602s);
    ++daemons[0].up_from_epoch;
    set_up_state(0, true);
    advance_time(1s);
    EXPECT_THAT(list_warning_texts(), IsEmpty());
  }
}

TEST_F(Liveness, DaemonThatBootedUnderNoinIsNamedUntilItIsMarkedInOrOut) {
  daemons[3].is_in = false;
  for (const bool mark_in_on_boot : {true, false}) {
    daemons[3].mark_in_on_boot = mark_in_on_boot;
    set_up_state(3, true);
    advance_time(1s);
    EXPECT_THAT(list_warning_texts(),
                testing::Conditional(mark_in_on_boot, ElementsAre(MatchesRegex("mark_in_blocked .*: 3")), IsEmpty()));
  }
}

TEST_F(Liveness, MalformedRecordAffectsNoOtherDaemon) {
  records.put_record(map::make_daemon_key(1), "malformed");
  advance_time(1s);
  send_reports({1, 2, 4});
  EXPECT_THAT(list_confirmed_failures(), SizeIs(1));
}

TEST(BlocklistExpiry, ListsOnlyExpiredEntries) {
  RecordSet records;
  records.put_record(map::make_address_blocklist_key("0"), "malformed");
  for (const int expires_at_ms : {0, 100, 101}) {
    fb::BlocklistEntryT entry;
    entry.version = 9;
    entry.address = "192.0.2." + std::to_string(expires_at_ms);
    entry.expires_at_ms = expires_at_ms;
    records.put_record(map::make_address_blocklist_key(entry.address), map::encode_record(entry));
  }
  EXPECT_THAT(BlocklistExpiry().list_expiries(records, 100),
              ElementsAre(R"({"address":"192.0.2.100","if_version":9,"type":"blocklist.expire"})"));
}

TEST(BlocklistExpiryTest, ScansALargeBlocklistInBoundedStepsAndMissesNoEntry) {
  constexpr size_t kExpiredCount = BlocklistExpiry::kMaxExpiredCount + 1;
  RecordSet records;
  const auto make_key = [](size_t index) {
    return map::make_instance_blocklist_key("vm", map::format_key_number(index));
  };
  fb::BlocklistEntryT entry;
  for (size_t index = 0; index < BlocklistExpiry::kMaxScannedCount + kExpiredCount; ++index) {
    entry.expires_at_ms = index < BlocklistExpiry::kMaxScannedCount ? 0 : 1;
    records.put_record(make_key(index), map::encode_record(entry));
  }
  BlocklistExpiry expiry;
  EXPECT_EQ(expiry.list_expiries(records, 1).size(), 0);
  EXPECT_EQ(expiry.list_expiries(records, 1).size(), BlocklistExpiry::kMaxExpiredCount);
  for (size_t index = 0; index < BlocklistExpiry::kMaxExpiredCount; ++index) {
    records.delete_record(make_key(BlocklistExpiry::kMaxScannedCount + index));
  }
  EXPECT_EQ(expiry.list_expiries(records, 1).size(), 1);
}

}  // namespace
}  // namespace clustermap::controller
