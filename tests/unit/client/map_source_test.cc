#include "client/subscription/map_source.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <thread>

#include "unit/client/epoch_builder.h"
#include "unit/records/store_support.h"

namespace clustermap::client {
namespace {

using namespace test;
using namespace std::chrono_literals;

// An agent whose daemon 0 has the epoch's number as its up_from_epoch.
class SharedEpochSource {
 public:
  SharedEpochSource() {
    builder_.put_object(make_pool(1, 64, 3));
    for (DaemonId id = 1; id < 100; ++id) builder_.put_object(make_daemon(id, 3, 2));
    publish_epoch();
  }

  // Returns true if that started a generation.
  bool publish_epoch() {
    fb::DaemonT daemon = make_daemon(0, 3, 2);
    daemon.up_from_epoch = map.get_epoch() + 1;
    daemon.up = daemon.up_from_epoch % 2 == 0;
    builder_.put_object(daemon);
    map = advance_map(map, builder_.seal_delta());
    return writer.publish_epoch(map.get_state().contents);
  }

  ClusterMap map;
  StoreWriter writer;

 private:
  EpochBuilder builder_;
};

bool is_consistent(const ClusterMap& map) {
  return map.find_daemon(0)->up_from_epoch == map.get_epoch() && map.locate_object("pool1", "a").daemons.size() == 3;
}

TEST(MapSourceTest, FollowsAReaderAndLeavesSavedMapsUnchanged) {
  SharedEpochSource agent;
  MapSource source;
  EXPECT_EQ(source.get_map().get_epoch(), 0);
  source.attach_reader(open_reader(agent.writer));
  const ClusterMap saved = source.get_map();
  for (Epoch epoch = 2; epoch < 10; ++epoch) {
    agent.publish_epoch();
    EXPECT_EQ(source.get_map().get_epoch(), epoch);
    EXPECT_EQ(source.get_map().get_hash(), agent.map.get_hash());
  }
  source.detach_reader();
  agent.publish_epoch();
  EXPECT_EQ(source.get_map().get_epoch(), 9);
  EXPECT_EQ(saved.get_epoch(), 1);
  EXPECT_TRUE(is_consistent(saved));
}

TEST(MapSourceTest, KeepsItsMapWhileTheNewOriginIsBehind) {
  SharedEpochSource first;
  SharedEpochSource second;
  for (int count = 0; count < 2; ++count) first.publish_epoch();
  MapSource source;
  source.attach_reader(open_reader(first.writer));
  source.publish_map(second.map);
  EXPECT_EQ(source.get_map().get_epoch(), 3);
  source.attach_reader(open_reader(second.writer));
  for (const Epoch expected : {3, 3, 4}) {
    second.publish_epoch();
    EXPECT_EQ(source.get_map().get_epoch(), expected);
  }
}

TEST(MapSourceTest, TranslatesAndKeepsTheConfirmationTime) {
  SharedEpochSource agent;
  MapSource source;
  source.attach_reader(open_reader(agent.writer), -5s);
  EXPECT_EQ(source.get_confirmation_time(), os::BootClock::time_point::min());
  const os::BootClock::time_point time(100s);
  agent.writer.set_confirmation_time(time);
  EXPECT_EQ(source.get_confirmation_time(), time - 5s);
  source.detach_reader();
  agent.writer.set_confirmation_time(time + 1s);
  EXPECT_EQ(source.get_confirmation_time(), time - 5s);
  source.set_confirmation_time(time + 2s);
  EXPECT_EQ(source.get_confirmation_time(), time + 2s);
}

// A subscriber attaches again for each generation, and whenever a ping has improved its clock offset.
TEST(MapSourceTest, KeepsNoConfirmationOfAReplacedReader) {
  SharedEpochSource agent;
  const os::BootClock::time_point time(100s);
  agent.writer.set_confirmation_time(time);
  MapSource source;
  source.attach_reader(open_reader(agent.writer), -60ms);
  source.attach_reader(open_reader(agent.writer), -1ms);
  EXPECT_EQ(source.get_confirmation_time(), time - 1ms);
  agent.writer.set_confirmation_time(os::BootClock::time_point::min());
  EXPECT_EQ(source.get_confirmation_time(), os::BootClock::time_point::min());
}

TEST(MapSourceTest, ForkedChildFollowsTheWriter) {
  SharedEpochSource agent;
  MapSource source;
  source.attach_reader(open_reader(agent.writer));
  const pid_t child = fork();
  if (child == 0) {
    alarm(60);
    while (source.get_map().get_epoch() < 2) std::this_thread::yield();
    _exit(is_consistent(source.get_map()) ? 0 : 1);
  }
  agent.publish_epoch();
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

// The agents are at different epochs, and each goes on publishing while the source leaves it.
TEST(MapSourceTest, EpochsNeverDecreaseBetweenThreadsWhileGenerationsAndOriginsChange) {
  std::array<SharedEpochSource, 2> agents;
  std::mutex agents_mutex;
  MapSource source;
  source.publish_map(agents[0].map);
  std::atomic<Epoch> highest_epoch = 0;
  std::vector<std::jthread> threads;
  threads.reserve(5);
  for (int count = 0; count < 4; ++count) {
    threads.emplace_back([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        Epoch minimum_epoch = highest_epoch;
        const ClusterMap map = source.get_map();
        ASSERT_GE(map.get_epoch(), minimum_epoch);
        highest_epoch.compare_exchange_strong(minimum_epoch, map.get_epoch());
        ASSERT_TRUE(is_consistent(map));
      }
    });
  }
  std::atomic<bool> is_done = false;
  threads.emplace_back([&] {
    for (int count = 0; count < 40'000; ++count) {
      const std::lock_guard lock(agents_mutex);
      SharedEpochSource& agent = agents[count / 7 % 2];
      if (count % 500 == 0) agent.writer.revoke_generation();
      agent.publish_epoch();
    }
    is_done = true;
  });
  for (int count = 0; !is_done; ++count) {
    std::unique_lock lock(agents_mutex);
    const StoreReader reader = open_reader(agents[count % 2].writer);
    const ClusterMap map = agents[count % 2].map;
    lock.unlock();
    count % 5 == 0 ? source.publish_map(map) : source.attach_reader(reader);
  }
  source.attach_reader(open_reader(agents[0].writer));
  EXPECT_GE(source.get_map().get_epoch(), agents[0].map.get_epoch());
  EXPECT_GT(agents[0].writer.get_generation()->get_number(), 40);
}

}  // namespace
}  // namespace clustermap::client
