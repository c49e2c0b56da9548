#include "gateway/commands/fair_queue.h"

#include <gtest/gtest.h>

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimePerFuelUnit = 4ns;

class FairQueueTest : public testing::Test {
 protected:
  void push_jobs(const std::string& principal, int count, pb::Invocation::Operation operation = pb::Invocation::ADMIT) {
    for (int index = 0; index < count; ++index) {
      Job job{.deadline = net::Clock::time_point(std::chrono::seconds(index))};
      job.invocation.set_operation(operation);
      job.invocation.set_command_index(index);
      job.invocation.mutable_command()->set_principal(principal);
      queue.push_job(std::move(job));
    }
  }

  // Runs `batch_count` batches on one worker, and returns the worker time of each principal.
  auto run_batches(int batch_count, const std::map<std::string, net::Clock::duration>& time_per_job) {
    std::map<std::string, net::Clock::duration> worker_times;
    for (int index = 0; index < batch_count; ++index) {
      Batch batch = queue.take_batch(1).value();
      const net::Clock::duration time = time_per_job.at(batch.flow_id.principal) * std::ssize(batch.jobs);
      worker_times[batch.flow_id.principal] += time;
      batch.fuel_used = time / kTimePerFuelUnit;
      queue.finish_batch(batch, time);
    }
    return worker_times;
  }

  FairQueue queue;
};

TEST_F(FairQueueTest, SharesWorkerTimeEquallyWhateverAJobCosts) {
  push_jobs("expensive", 1000);
  push_jobs("cheap", 100'000);
  auto times = run_batches(200, {{"expensive", 20ms}, {"cheap", 20us}});
  EXPECT_LE(std::chrono::abs(times["expensive"] - times["cheap"]), 20ms);
}

TEST_F(FairQueueTest, SchedulingDelaysDoNotShrinkBatches) {
  push_jobs("writer", 10'000);
  for (int index = 0; index < 20; ++index) {
    Batch batch = queue.take_batch(1).value();
    batch.fuel_used = 5000 * batch.jobs.size();
    queue.finish_batch(batch, 20ms);
  }
  EXPECT_GE(queue.take_batch(1).value().jobs.size(), 100U);
}

TEST_F(FairQueueTest, GivesNoCreditForIdleTime) {
  push_jobs("early", 1000);
  run_batches(100, {{"early", 10ms}});
  push_jobs("late", 1000);
  auto times = run_batches(20, {{"early", 10ms}, {"late", 10ms}});
  EXPECT_GE(times["early"], 90ms);
}

TEST_F(FairQueueTest, ReservesTheLastWorkerForAnotherPrincipal) {
  push_jobs("busy", 10);
  EXPECT_TRUE(queue.take_batch(3));
  EXPECT_TRUE(queue.take_batch(2));
  EXPECT_FALSE(queue.take_batch(1));
  push_jobs("other", 1);
  EXPECT_EQ(queue.take_batch(1).value().flow_id.principal, "other");
}

TEST_F(FairQueueTest, PoisonOfManyPrincipalsLeavesAWorkerForTheOthers) {
  for (const char* principal : {"a", "b", "c", "d"}) push_jobs(principal, 10);
  for (int index = 0; index < 4; ++index) {
    Batch batch = queue.take_batch(3).value();
    batch.has_trapped = true;
    batch.fuel_used = 100'000'000;
    queue.finish_batch(batch, 500ms);
  }
  ASSERT_TRUE(queue.take_batch(3));
  ASSERT_TRUE(queue.take_batch(2));
  ASSERT_FALSE(queue.take_batch(1));
  push_jobs("valid", 1);
  EXPECT_EQ(queue.take_batch(1).value().flow_id.principal, "valid");
}

TEST_F(FairQueueTest, ReadsOfManyPrincipalsLeaveAWorkerForCommands) {
  for (const char* principal : {"a", "b", "c"}) push_jobs(principal, 1, pb::Invocation::QUERY);
  EXPECT_TRUE(queue.take_batch(3));
  EXPECT_TRUE(queue.take_batch(2));
  EXPECT_FALSE(queue.take_batch(1));
  push_jobs("a", 1);
  EXPECT_FALSE(queue.take_batch(1).value().flow_id.is_read);
}

TEST_F(FairQueueTest, RequeuedJobsKeepTheirOrder) {
  push_jobs("a", 10);
  run_batches(1, {{"a", 1ms}});
  Batch batch = queue.take_batch(1).value();
  ASSERT_GT(batch.jobs.size(), 1);
  queue.requeue_jobs(batch);
  queue.finish_batch(batch, 1us);
  batch = queue.take_batch(1).value();
  ASSERT_EQ(batch.jobs.size(), 9);
  for (size_t index = 0; index < 9; ++index) EXPECT_EQ(batch.jobs[index].invocation.command_index(), index + 1);
}

TEST_F(FairQueueTest, SuspendsAFlowOnlyAfterConsecutiveCrashes) {
  push_jobs("a", 10);
  net::Clock::time_point time_before_crash;
  for (const bool has_crashed : {true, false, true, true}) {
    Batch batch = queue.take_batch(1).value();
    batch.has_crashed = has_crashed;
    batch.fuel_used = 10ms / kTimePerFuelUnit;
    time_before_crash = net::Clock::now();
    queue.finish_batch(batch, 10ms);
  }
  EXPECT_FALSE(queue.take_batch(1, time_before_crash));
  EXPECT_TRUE(queue.take_batch(1, net::Clock::now() + 1s));
}

TEST_F(FairQueueTest, ExpiresOnlyJobsPastTheirDeadline) {
  push_jobs("a", 10);
  EXPECT_EQ(queue.take_expired_jobs(net::Clock::time_point(2s)).size(), 3);
  EXPECT_EQ(queue.get_queued_count(), 7);
}

TEST_F(FairQueueTest, KeepsAFlowThatOccupiesAWorker) {
  push_jobs("a", 1);
  const Batch batch = queue.take_batch(1).value();
  queue.remove_idle_flows();
  queue.remove_idle_flows();
  EXPECT_NO_THROW(queue.finish_batch(batch, 1ms));
}

}  // namespace
}  // namespace clustermap::gateway
