#include "controller/batch_schedule.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace clustermap::controller {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

struct Submission {
  ServiceTime time;
  CommandBodies bodies;
};

// Each body becomes pending at its time, and stays pending until it is submitted; "faulty" stays pending forever.
std::vector<Submission> run_schedule(std::multimap<ServiceTime, std::string> arrivals, bool is_complete = false) {
  BatchSchedule schedule;
  std::vector<Submission> submissions;
  CommandBodies pending;
  for (ServiceTime now = 0ms; now < 20s; now += 10ms) {
    while (!arrivals.empty() && arrivals.begin()->first <= now)
      pending.push_back(arrivals.extract(arrivals.begin()).mapped());
    const CommandBodies batch = schedule.select_batch(pending, now, is_complete);
    std::erase_if(pending,
                  [&](const std::string& body) { return body != "faulty" && std::ranges::count(batch, body) > 0; });
    if (!batch.empty()) submissions.push_back({now, batch});
  }
  return submissions;
}

std::multimap<ServiceTime, std::string> make_arrivals(int count, ServiceTime interval) {
  std::multimap<ServiceTime, std::string> arrivals;
  for (int index = 0; index < count; ++index) arrivals.emplace(index * interval, std::to_string(index));
  return arrivals;
}

TEST(BatchSchedule, SendsTheFirstAndTheLastOfABurstPromptly) {
  const auto submissions = run_schedule(make_arrivals(201, 10ms));
  ASSERT_EQ(submissions.size(), 3);
  EXPECT_EQ(submissions.front().time, 20ms);
  EXPECT_EQ(submissions.back().time, 2200ms);
  EXPECT_EQ(submissions.back().bodies.back(), "200");
}

TEST(BatchSchedule, WaitsLessWhenNothingAnnouncesFurtherCommands) {
  const auto submissions = run_schedule(make_arrivals(201, 10ms), true);
  ASSERT_EQ(submissions.size(), 3);
  EXPECT_EQ(submissions.front().time, 0ms);
  EXPECT_EQ(submissions.back().time, 2050ms);
}

TEST(BatchSchedule, GroupsAnyTwoSecondsOfCommandsIntoFourBatchesTheLastWithinASecond) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random_engine(seed);
    std::multimap<ServiceTime, std::string> arrivals;
    for (uint32_t index = 0; index <= seed % 40; ++index) {
      arrivals.emplace(random_engine() % 201 * 10ms, std::to_string(index));
    }
    for (const bool is_complete : {false, true}) {
      const auto submissions = run_schedule(arrivals, is_complete);
      ASSERT_LE(submissions.size(), 4) << seed;
      ASSERT_LE(submissions.back().time - arrivals.rbegin()->first, 1s) << seed;
    }
  }
}

TEST(BatchSchedule, SendsTheRestOfAnOversizedBatchAtOnce) {
  const auto submissions = run_schedule(make_arrivals(2001, 0ms));
  ASSERT_EQ(submissions.size(), 3);
  EXPECT_EQ(submissions.back().time, 40ms);
  EXPECT_THAT(submissions.back().bodies, ElementsAre("2000"));
}

TEST(BatchSchedule, RetriesAFaultyCommandWithBackoffAndDelaysNoOther) {
  std::map<std::string, std::vector<ServiceTime>> times;
  for (const Submission& submission : run_schedule({{0ms, "faulty"}, {1300ms, "valid"}})) {
    for (const std::string& body : submission.bodies) times[body].push_back(submission.time);
  }
  EXPECT_THAT(times["faulty"], ElementsAre(20ms, 1020ms, 3020ms, 7020ms, 15020ms));
  EXPECT_THAT(times["valid"], ElementsAre(1320ms));
}

}  // namespace
}  // namespace clustermap::controller
