#include "base/check.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace clustermap {
namespace {

// SIGALRM ends the process if the message blocks.
[[noreturn]] void violate_invariant_with_full_log_pipe() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_NONBLOCK) != 0) _exit(1);
  while (write(descriptors[1], "\n", 1) == 1) continue;
  fcntl(descriptors[1], F_SETFL, 0);
  dup2(descriptors[1], STDERR_FILENO);
  alarm(20);
  abort_on_violated_invariant("condition", "file.cc", 1);
}

TEST(CheckDeathTest, AFullLogPipeDoesNotPreventTheAbort) {
  EXPECT_EXIT(violate_invariant_with_full_log_pipe(), testing::KilledBySignal(SIGABRT), "");
}

TEST(CheckDeathTest, TheMessageNamesTheConditionAndItsLocation) {
  EXPECT_DEATH(abort_on_violated_invariant("a < b", "file.cc", 7), "file.cc:7: violated invariant: a < b");
}

}  // namespace
}  // namespace clustermap
