#include "replica/commit_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;
using paxos::Duration;

// A log with one serial stage, and a fixed latency after it. A bulk flow always has commands waiting.
class CommitWindowTest : public testing::Test {
 protected:
  struct Figures {
    double utilization;        // Of the serial stage.
    Duration max_queue_delay;  // For a command of another flow.
  };

  Figures run_bulk_flow(Duration duration, uint64_t size_bytes, Duration service_time) {
    Figures figures{};
    Duration busy_time{};
    for (const Duration end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (; !log_.empty() && log_.front().second <= now_; log_.pop_front()) {
        flow_bytes_ -= log_.front().first.size_bytes;
        window_.remove_command(log_.front().first, now_);
      }
      for (; window_.can_admit(flow_bytes_, size_bytes); flow_bytes_ += size_bytes) {
        idle_time_ = std::max(idle_time_, now_) + service_time;
        log_.emplace_back(window_.add_command(flow_bytes_, size_bytes, now_), idle_time_ + fixed_latency);
      }
      if (idle_time_ > now_) busy_time += 1ms;
      figures.max_queue_delay = std::max(figures.max_queue_delay, idle_time_ - now_);
    }
    figures.utilization = std::chrono::duration<double>(busy_time) / duration;
    return figures;
  }

  Duration fixed_latency = 5ms;

 private:
  CommitWindow window_;
  std::deque<std::pair<CommitWindow::Admission, Duration>> log_;  // With the times of the results.
  uint64_t flow_bytes_ = 0;
  Duration now_{};
  Duration idle_time_{};
};

TEST_F(CommitWindowTest, KeepsTheQueueShortAndTheLogBusyAtAnySpeed) {
  for (const Duration service_time : {10us, 200us, 30us}) {
    run_bulk_flow(3s, 200, service_time);
    const Figures figures = run_bulk_flow(20s, 200, service_time);
    EXPECT_GT(figures.utilization, 0.99) << service_time.count();
    EXPECT_LT(figures.max_queue_delay, 70ms) << service_time.count();
  }
}

TEST_F(CommitWindowTest, AdmitsFewBatchesAtATime) {
  const Figures figures = run_bulk_flow(20s, 100'000, 100ms);
  EXPECT_GT(figures.utilization, 0.9);
  EXPECT_LE(figures.max_queue_delay, 200ms);
}

TEST_F(CommitWindowTest, DiskThatTurnsSlowCostsNoLastingThroughput) {
  run_bulk_flow(2s, 200, 50us);
  fixed_latency = 300ms;
  run_bulk_flow(10s, 200, 50us);
  EXPECT_GT(run_bulk_flow(10s, 200, 50us).utilization, 0.9);
}

TEST(CommitWindow, SmallCommandsGetAsManyBytesAsAnotherFlowsBatch) {
  CommitWindow window;
  constexpr uint64_t kBatchBytes = 2 * CommitWindow::kInitialBytes;
  EXPECT_TRUE(window.can_admit(0, kBatchBytes));
  const CommitWindow::Admission admission = window.add_command(0, kBatchBytes, 0s);
  EXPECT_FALSE(window.can_admit(kBatchBytes, 100));
  EXPECT_TRUE(window.can_admit(kBatchBytes - 100, 100));
  window.remove_command(admission, std::nullopt);
  EXPECT_FALSE(window.can_admit(kBatchBytes - 100, 100));
}

}  // namespace
}  // namespace clustermap::replica
