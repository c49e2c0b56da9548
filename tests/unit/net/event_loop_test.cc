#include "net/event_loop.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace clustermap::net {
namespace {

using namespace std::chrono_literals;

TEST(Timer, DestructionCancelsACallbackThatIsAlreadyDue) {
  EventLoop loop;
  Timer first(loop);
  std::optional<Timer> second(loop);
  int second_call_count = 0;
  first.start_once(0ms, [&] {
    second.reset();
    first.start_once(5ms, [&] { loop.stop(); });
  });
  second->start_once(0ms, [&] { ++second_call_count; });
  loop.run();
  EXPECT_EQ(second_call_count, 0);
}

TEST(ReadWatcher, RepeatsWhileDataRemains) {
  int descriptors[2];
  ASSERT_EQ(pipe(descriptors), 0);
  ASSERT_EQ(write(descriptors[1], "abc", 3), 3);
  EventLoop loop;
  Timer timeout(loop);
  timeout.start_once(30s, [&] { loop.stop(); });
  std::string received;
  std::optional<ReadWatcher> watcher;
  watcher.emplace(loop, descriptors[0], [&] {
    char byte = 0;
    ASSERT_EQ(read(descriptors[0], &byte, 1), 1);
    received += byte;
    if (byte != 'c') return;
    watcher.reset();
    loop.stop();
  });
  loop.run();
  EXPECT_EQ(received, "abc");
  for (const int descriptor : descriptors) close(descriptor);
}

}  // namespace
}  // namespace clustermap::net
