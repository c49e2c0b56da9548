#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>

#include "client/index/code_hash.h"
#include "client/trial/index_trials.h"
#include "client/trial/trial_helper.h"
#include "client/trial/trial_queue.h"
#include "os/files.h"
#include "temporary_directory.h"
#include "unit/client/epoch_builder.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;

UniqueDescriptor open_program(const std::filesystem::path& path) {
  return UniqueDescriptor(open(path.c_str(), O_PATH));
}

void make_spawn_fail(uint32_t error_number) {
  std::array instructions{sock_filter BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                          sock_filter BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 1, 0),
                          sock_filter BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone3, 0, 1),
                          sock_filter BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error_number),
                          sock_filter BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{instructions.size(), instructions.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) _exit(2);
}

// Returns the number of trials that succeed.
int run_empty_trials(int trial_count) {
  const UniqueDescriptor program = open_program(TRIAL_PROGRAM);
  net::Poller poller;
  TrialQueue queue(poller, program.get());
  int result_count = 0;
  int success_count = 0;
  const auto count_result = [&](const Status& status) {
    ++result_count;
    success_count += status ? 1 : 0;
  };
  for (int index = 0; index < trial_count; ++index) {
    queue.add_trial({[] { return pb::TrialRequest(); }, net::Clock::now() + 1min, count_result});
  }
  while (result_count < trial_count) {
    pollfd descriptor{poller.get_descriptor(), POLLIN, 0};
    poll(&descriptor, 1, -1);
    poller.process_events();
  }
  return success_count;
}

bool run_first_trial(const UniqueDescriptor& program) {
  test::EpochBuilder builder;
  builder.put_object(test::make_pool(1, 1, 1));
  return IndexTrials(program.get()).run_trial({}, *builder.seal_snapshot());
}

TEST(TrialQueueTest, RunsMoreTrialsThanHelpers) { EXPECT_EQ(run_empty_trials(20), 20); }

TEST(TrialQueueDeathTest, SkipsATrialOnlyIfTheProcessMayNeverStartAHelper) {
  EXPECT_EXIT((make_spawn_fail(EPERM), _exit(run_empty_trials(1))), testing::ExitedWithCode(1), "");
  EXPECT_EXIT((make_spawn_fail(EAGAIN), _exit(run_empty_trials(1))), testing::ExitedWithCode(0), "");
}

TEST(IndexTrialsDeathTest, LeavesTheNewestMapUntriedIfNoHelperStarts) {
  const UniqueDescriptor program = open_program(TRIAL_PROGRAM);
  EXPECT_EXIT((make_spawn_fail(EAGAIN), _exit(run_first_trial(program))), testing::ExitedWithCode(0), "");
}

TEST(IndexTrialsDeathTest, RunsNoForkHandlerAndNeedsNoExitStatus) {
  const auto run_in_application = [] {
    std::signal(SIGCHLD, SIG_IGN);
    pthread_atfork([] { _exit(2); }, nullptr, nullptr);
    _exit(run_first_trial(open_program(TRIAL_PROGRAM)));
  };
  EXPECT_EXIT(run_in_application(), testing::ExitedWithCode(1), "");
}

TEST(IndexTrialsTest, IgnoresAProgramWithOtherCode) { EXPECT_FALSE(run_first_trial(open_program("/bin/true"))); }

// Returns the result of one request to a helper that writes `output` and exits with `exit_status`.
TrialResult run_scripted_helper(const std::string& output, int exit_status) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "helper";
  os::write_file(path, "#!/bin/sh\nprintf '" + output + "' >&0\nexit " + std::to_string(exit_status) + "\n");
  std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  const UniqueDescriptor program = open_program(path);
  return TrialProcess(program.get()).wait_for_result(1min);
}

TEST(TrialProcessTest, AcceptsOnlyItsOwnGreetingAndReply) {
  EXPECT_EQ(run_scripted_helper(make_trial_greeting() + "\n", 0), TrialResult::kPassed);
  EXPECT_EQ(run_scripted_helper(get_code_hash() + "-faults.", 0), TrialResult::kUnsupported);
  EXPECT_EQ(run_scripted_helper(make_trial_greeting() + "other", 0), TrialResult::kUnsupported);
}

TEST(TrialProcessTest, TakesNoCleanExitForACrash) {
  EXPECT_EQ(run_scripted_helper(make_trial_greeting(), 0), TrialResult::kInterrupted);
  EXPECT_EQ(run_scripted_helper(make_trial_greeting(), 1), TrialResult::kFailed);
}

TEST(IndexTrialsTest, KeepsItsProgramAcrossAnUpgradeOfThePackage) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "clustermap-trial";
  std::filesystem::copy_file(TRIAL_PROGRAM, path);
  const UniqueDescriptor program = open_program(path);
  std::filesystem::remove(path);
  EXPECT_TRUE(run_first_trial(program));
}

}  // namespace
}  // namespace clustermap::client
