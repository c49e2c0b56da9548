#include "client/transport/read_scheduler.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>

namespace clustermap::client {
namespace {

// Each read takes one unit of input.
class ReadSchedulerTest : public testing::Test {
 protected:
  bool read_input() {
    eventfd_t count = 0;
    if (eventfd_read(input_.get(), &count) != 0) return false;
    read_times_.push_back(net::Clock::now());
    return true;
  }

  void add_input(eventfd_t count) { eventfd_write(input_.get(), count); }

  void wait_for_reads(size_t read_count) {
    while (read_times_.size() < read_count) {
      pollfd descriptor{poller_.get_descriptor(), POLLIN, 0};
      ASSERT_EQ(poll(&descriptor, 1, 60'000), 1);
      poller_.process_events();
    }
  }

  UniqueDescriptor input_{eventfd(0, EFD_NONBLOCK | EFD_SEMAPHORE)};
  net::Poller poller_;
  bool is_idle_ = true;
  std::vector<net::Clock::time_point> read_times_;
  ReadScheduler scheduler_{poller_, input_.get(), [this] { return read_input(); }, [this] { return is_idle_; }};
};

TEST_F(ReadSchedulerTest, AnActiveApplicationReadsAtOnce) {
  is_idle_ = false;
  for (size_t read_count = 1; read_count <= 3; ++read_count) {
    add_input(1);
    poller_.process_events();
    EXPECT_EQ(read_times_.size(), read_count);
  }
}

TEST_F(ReadSchedulerTest, AnIdleApplicationReadsAfterTheInterval) {
  add_input(2);
  wait_for_reads(2);
  EXPECT_GE(read_times_[1] - read_times_[0], ReadScheduler::kIdleReadInterval);
}

TEST_F(ReadSchedulerTest, StartWatchingEndsTheInterval) {
  add_input(1);
  wait_for_reads(1);
  add_input(1);
  scheduler_.start_watching();
  poller_.process_events();
  EXPECT_EQ(read_times_.size(), 2);
}

TEST_F(ReadSchedulerTest, AnApplicationThatBecomesActiveReadsAtOnceAfterOneInterval) {
  add_input(1);
  wait_for_reads(1);
  is_idle_ = false;
  add_input(1);
  wait_for_reads(2);
  add_input(1);
  poller_.process_events();
  EXPECT_EQ(read_times_.size(), 3);
}

TEST_F(ReadSchedulerTest, ABacklogIsReadInOneInterval) {
  add_input(21);
  wait_for_reads(2);
  EXPECT_EQ(read_times_.size(), 21);
}

}  // namespace
}  // namespace clustermap::client
