#include "replica/admission_queue.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <list>

#include "records/sha256.h"

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSmallFuel = 250'000;
constexpr uint64_t kLargestFuel = 100'000'000;

class AdmissionQueueTest : public testing::Test {
 protected:
  struct Request : AdmissionQueue::Ticket {
    pb::Command command;
  };

  // Lets the queue learn that no relay reports daemons.
  void SetUp() override {
    take_commands();
    now += 2s;
  }

  // Returns the code of the refusal, or an empty string.
  std::string push_command(const std::string& principal, uint64_t fuel_limit = kSmallFuel, bool is_priority = false,
                           size_t body_size = 100, bool is_repetition = false) {
    pb::Command command;
    command.set_principal(principal);
    command.set_fuel_limit(fuel_limit);
    command.set_is_priority(is_priority);
    command.set_may_move_pg(may_move_pg);
    command.mutable_traits()->set_subject_hash(subject_hash);
    // Repetitions share one body, and each other command has its own.
    command.set_body(is_repetition ? "repeated" : std::to_string(requests.size()));
    command.mutable_body()->resize(body_size);
    Request& request = requests.emplace_back(AdmissionQueue::Ticket(command), command);
    request.set_earlier_wait(earlier_wait);
    return queue.push_command(command, request, now).value_or(pb::CommandError()).code();
  }

  // Returns the principals of the commands that enter the log.
  std::string take_commands(bool is_placement_held = false) {
    std::string principals;
    while (AdmissionQueue::Ticket* ticket = queue.take_command(now, is_placement_held)) {
      auto& request = static_cast<Request&>(*ticket);
      if (queue.has_changed_flow(request.command, request)) {
        queue.release_command(request);
        std::ignore = queue.push_command(request.command, request, now);
      } else {
        principals += log.emplace_back(&request)->command.principal();
      }
    }
    return principals;
  }

  // Resolves the oldest command of the log. An empty `fault_kind` applies it.
  void resolve_command(const std::string& fault_kind = "", uint64_t fuel_used = 0) {
    pb::CommandResult result;
    result.set_principal(log.at(0)->command.principal());
    result.mutable_body_sha256()->assign(to_view(compute_sha256({log.at(0)->command.body()})));
    result.set_command_index(++command_index);
    result.set_timestamp_ms(now / 1ms);
    if (fault_kind == "timeout") {
      *result.mutable_error() = make_error(ErrorCode::kTimeout, "");
    } else if (!fault_kind.empty()) {
      *result.mutable_error() = make_fault(fault_kind, "", "");
    }
    queue.charge_result(*log.at(0), result, fuel_used, now);
    log.pop_front();
  }

  void run_commands(int count, const std::string& fault_kind, uint64_t fuel_limit = kSmallFuel) {
    for (int index = 0; index < count; ++index) {
      ASSERT_EQ(push_command("s", fuel_limit), "");
      ASSERT_EQ(take_commands(), "s");
      resolve_command(fault_kind);
    }
  }

  bool may_move_pg = false;
  uint32_t subject_hash = 0;
  uint64_t command_index = 0;
  Settings settings;
  AdmissionQueue queue{settings};
  std::list<Request> requests;
  std::deque<Request*> log;
  paxos::Duration now{};
  paxos::Duration earlier_wait{};
};

class NewLeaderAdmissionTest : public AdmissionQueueTest {
  void SetUp() override {}
};

TEST_F(NewLeaderAdmissionTest, LimitsBulkWritesUntilTheRelaysCouldHaveReported) {
  now = 100s;
  for (int index = 0; index < 5; ++index) push_command("b", kSmallFuel, /*is_priority=*/false, 500'000);
  EXPECT_EQ(take_commands(), "b");
  push_command("n");
  EXPECT_EQ(take_commands(), "n");
  while (!log.empty()) resolve_command();
  now += 1s;
  EXPECT_EQ(take_commands(), "");
  now += 1s;
  std::string principals = take_commands();
  for (; !log.empty(); principals += take_commands()) resolve_command();
  EXPECT_EQ(principals, "bbbb");
}

TEST_F(AdmissionQueueTest, BacklogOfBatchesWaitsInTheQueueAndNotInTheLog) {
  for (int index = 0; index < 5; ++index) push_command("b", kSmallFuel, /*is_priority=*/false, 100'000);
  EXPECT_EQ(take_commands(), "b");
  push_command("n");
  EXPECT_EQ(take_commands(), "n");
}

TEST_F(AdmissionQueueTest, OneLargestCommandIsUnresolvedAtATimeAndSmallOnesPassTheOthers) {
  for (const char* principal : {"a", "a", "a", "b", "b"}) ASSERT_EQ(push_command(principal, kLargestFuel), "");
  EXPECT_EQ(take_commands(), "a");
  push_command("c");
  EXPECT_EQ(take_commands(), "c");
  resolve_command();
  EXPECT_EQ(take_commands(), "b");
}

TEST_F(AdmissionQueueTest, AnExecutedCommandCountsAsTheFuelThatItUsed) {
  for (int index = 0; index < 4; ++index) push_command("a", kLargestFuel);
  ASSERT_EQ(take_commands(), "a");
  queue.record_execution(*log.back(), 20'000);
  ASSERT_EQ(take_commands(), "a");
  queue.record_execution(*log.back(), 60'000'000);
  EXPECT_EQ(take_commands(), "");
  resolve_command();
  EXPECT_EQ(take_commands(), "");
  resolve_command();
  EXPECT_EQ(take_commands(), "a");
}

TEST_F(AdmissionQueueTest, AFenceHasAReserveWhenEveryOtherCommandWaits) {
  push_command("a", kLargestFuel);
  push_command("b", 90'000'000);
  EXPECT_EQ(take_commands(), "ba");
  push_command("d");
  push_command("a", kSmallFuel, /*is_priority=*/true);
  EXPECT_EQ(take_commands(), "a");
  EXPECT_TRUE(log.back()->command.is_priority());
}

TEST_F(AdmissionQueueTest, AFloodOfSmallCommandsDoesNotStarveALargeOne) {
  for (int index = 0; index < 10'000; ++index) push_command("s");
  for (take_commands(); log.size() < 560; take_commands()) resolve_command();
  push_command("L", kLargestFuel);
  int resolved_count = 0;
  for (; take_commands().find('L') == std::string::npos; ++resolved_count) resolve_command();
  EXPECT_LT(resolved_count, 1200);
}

TEST_F(AdmissionQueueTest, AFullQueueRefusesOnlyItsOwnFlow) {
  for (int index = 0; index < 16; ++index) ASSERT_EQ(push_command("a", kLargestFuel, false, 1 << 20), "");
  EXPECT_EQ(push_command("a"), "overloaded");
  EXPECT_EQ(push_command("a", kSmallFuel, /*is_priority=*/true), "");
  EXPECT_EQ(push_command("b"), "");
}

TEST_F(AdmissionQueueTest, RefusesACommandThatHasWaitedForTheResultTimeout) {
  for (int index = 0; index < 2; ++index) push_command("a", kLargestFuel);
  take_commands();
  EXPECT_TRUE(queue.take_expired_commands(now + settings.result_timeout - 1ms).empty());
  EXPECT_EQ(queue.take_expired_commands(now + settings.result_timeout).at(0).second.code(), "overloaded");
}

TEST_F(AdmissionQueueTest, TheWaitAtEarlierLeadersCountsAlsoBehindANewerCommand) {
  for (int index = 0; index < 2; ++index) push_command("a", kLargestFuel);
  take_commands();
  earlier_wait = 3s;
  push_command("a", kLargestFuel);
  EXPECT_TRUE(queue.take_expired_commands(now + 2s - 1ms).empty());
  const auto expired = queue.take_expired_commands(now + 2s);
  ASSERT_EQ(expired.size(), 1);
  EXPECT_EQ(expired[0].first, &requests.back());
}

TEST_F(AdmissionQueueTest, ALongEarlierWaitLeavesTimeToEnterTheLogAndShortensNoPriorityWait) {
  earlier_wait = 7s;
  push_command("a");
  push_command("b", kSmallFuel, /*is_priority=*/true);
  EXPECT_TRUE(queue.take_expired_commands(now + 200ms).empty());
  EXPECT_EQ(queue.take_expired_commands(now + settings.result_timeout - 1ms).size(), 1);
  EXPECT_EQ(take_commands(), "b");
}

TEST_F(AdmissionQueueTest, FewOfManyConcurrentWorkerCrashesEnterTheLog) {
  for (int index = 0; index < 1000; ++index) push_command("s");
  int crash_count = 0;
  for (take_commands(); !log.empty(); take_commands(), ++crash_count) resolve_command("sandbox_failure");
  EXPECT_EQ(crash_count, 32);
  EXPECT_EQ(queue.take_expired_commands(now).size(), 968);
}

TEST_F(AdmissionQueueTest, FaultsDelayOneCommandOfTheFlowAndRefuseTheOthers) {
  run_commands(5, "sandbox_failure");
  EXPECT_EQ(push_command("s"), "");
  EXPECT_EQ(push_command("s"), "fault_rate_limited");
  push_command("o");
  push_command("s", kSmallFuel, /*is_priority=*/true);
  EXPECT_EQ(take_commands(), "os");
  now += 2600ms;
  EXPECT_EQ(take_commands(), "");
  now += 100ms;
  EXPECT_EQ(take_commands(), "s");
}

TEST_F(AdmissionQueueTest, DoesNotChargeForAnOrdinaryTrap) { run_commands(10'000, "abort"); }

TEST_F(AdmissionQueueTest, NeverLimitsASmallShareOfFaults) {
  for (int round = 0; round < 1000; ++round) {
    run_commands(1, round % 12 == 0 ? "sandbox_failure" : "abort");
    run_commands(49, "");
  }
}

// In each second of a minute, 34 valid commands arrive in pairs, and 6 that exhaust memory.
TEST_F(AdmissionQueueTest, ValidCommandsPayForPoisonWithDifferentBodies) {
  for (size_t step = 0; step < 60 * 17; ++step, now += 1'000'000us / 17) {
    ASSERT_EQ(push_command("s") + push_command("s"), "") << step;
    for (take_commands(); !log.empty(); take_commands()) resolve_command();
    if (step * 6 % 17 < 6) ASSERT_NO_FATAL_FAILURE(run_commands(1, "memory_exhausted"));
  }
}

TEST_F(AdmissionQueueTest, RepetitionsContinueAtTheRateOfTheirTokensAndDelayNoOtherCommand) {
  int executed_count = 0;
  for (int step = 0; step < 600; ++step, now += 100ms) {
    push_command("s", kSmallFuel, false, 100, /*is_repetition=*/true);
    for (take_commands(); !log.empty(); ++executed_count) resolve_command("sandbox_failure");
    ASSERT_NO_FATAL_FAILURE(run_commands(1, ""));
  }
  // The burst of 64 tokens and 6 for each second, at 16 tokens for each fault.
  EXPECT_NEAR(executed_count, (64 + 60 * 6) / 16.0, 1);
}

TEST_F(AdmissionQueueTest, FaultsOfOtherBodiesDoNotPreventARepetition) {
  for (int step = 0; step < 600; ++step, now += 100ms) {
    ASSERT_NO_FATAL_FAILURE(run_commands(3, ""));
    if (step % 2 == 0) ASSERT_NO_FATAL_FAILURE(run_commands(1, "memory_exhausted"));
  }
  EXPECT_EQ(push_command("s", kSmallFuel, false, 100, /*is_repetition=*/true), "");
  now += 1s;
  EXPECT_EQ(take_commands(), "s");
}

// The principal sends 50 distinct poison commands per second for `poisoned_count` clients, and fences another client 10
// times per second. Each poison command uses the largest fuel limit.
class PoisonedSubjectTest : public AdmissionQueueTest {
 protected:
  static constexpr uint32_t kHealthySubject = 1'000'000;

  void run_workload(uint32_t poisoned_count) {
    for (uint32_t step = 0; step < 1200; ++step, now += 100ms) {
      for (uint32_t index = 0; index < 5; ++index) {
        subject_hash = 1 + (5 * step + index) % poisoned_count;
        push_command("s", kLargestFuel, /*is_priority=*/true);
      }
      subject_hash = kHealthySubject;
      push_command("s", kSmallFuel, /*is_priority=*/true);
      for (take_commands(); !log.empty(); take_commands()) {
        const bool is_fence = log.front()->command.traits().subject_hash() == kHealthySubject;
        ++(is_fence ? fence_count : fault_count);
        resolve_command(is_fence ? "" : "fuel_exhausted");
      }
      queue.take_expired_commands(now);
    }
  }

  int fence_count = 0;
  int fault_count = 0;
};

TEST_F(PoisonedSubjectTest, PoisonForFourClientsDelaysNoFenceOfAnother) {
  run_workload(4);
  EXPECT_EQ(fence_count, 1200);
  // In two minutes: one for each subject and minute, after which its mark expires, and one for each 30 s.
  EXPECT_LE(fault_count, 2 * 4 + 4);
}

TEST_F(PoisonedSubjectTest, PoisonForNewClientsIsChargedToThePrincipalWhoseDebtEndsAfter30Seconds) {
  run_workload(100'000);
  EXPECT_LE(fault_count, 2 * 4 + 6);
  now += 30s;
  queue.take_expired_commands(now);
  EXPECT_EQ(push_command("s", kSmallFuel, /*is_priority=*/true), "");
  EXPECT_EQ(take_commands(), "s");
}

TEST_F(AdmissionQueueTest, ChargesTheFuelThatWasUsedOrElseTheLimit) {
  run_commands(100, "fuel_exhausted");
  push_command("s", kLargestFuel);
  take_commands();
  resolve_command("fuel_exhausted", kSmallFuel);
  run_commands(1, "timeout", kLargestFuel);
  EXPECT_EQ(push_command("s"), "fault_rate_limited");
}

TEST_F(AdmissionQueueTest, PlacementHoldDelaysOnlyPlacementChangesWithoutPriority) {
  may_move_pg = true;
  ASSERT_EQ(push_command("a"), "");
  ASSERT_EQ(push_command("p", kSmallFuel, /*is_priority=*/true), "");
  EXPECT_EQ(take_commands(/*is_placement_held=*/true), "p");
  may_move_pg = false;
  ASSERT_EQ(push_command("a"), "");
  EXPECT_EQ(take_commands(/*is_placement_held=*/true), "a");
  EXPECT_FALSE(log.back()->command.may_move_pg());
  EXPECT_EQ(take_commands(), "a");
}

// Known issue K67: the commit window applies to priority commands too.
TEST_F(AdmissionQueueTest, PriorityCommandsWithinTheBoundsOfTheLogDoNotWait) {
  const auto count_admissions = [&](const std::string& principal, size_t body_size) {
    for (int count = 0; count < 16; ++count)
      EXPECT_EQ(push_command(principal, kSmallFuel, /*is_priority=*/true, body_size), "");
    return take_commands().size();
  };
  ASSERT_EQ(count_admissions("a", 100), 16);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_admissions("b", 16 << 10), 16), "count_admissions");
}

}  // namespace
}  // namespace clustermap::replica
