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
std::vector<Submission> run_schedule(std::multimap<ServiceTime, std::string> arrivals,
                                     const BatchSchedule::Evidence& evidence = {}) {
  BatchSchedule schedule;
  std::vector<Submission> submissions;
  CommandBodies pending;
  for (ServiceTime now = 0ms; now < 20s; now += 10ms) {
    while (!arrivals.empty() && arrivals.begin()->first <= now)
      pending.push_back(arrivals.extract(arrivals.begin()).mapped());
    const CommandBodies batch = schedule.select_batch(pending, now, evidence);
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
  ASSERT_EQ(submissions.size(), 4);
  EXPECT_EQ(submissions.front().time, 20ms);
  EXPECT_EQ(submissions.back().time, 2100ms);
  EXPECT_EQ(submissions.back().bodies.back(), "200");
}

TEST(BatchSchedule, SendsAConclusiveFailureAtOnce) {
  EXPECT_EQ(run_schedule(make_arrivals(1, 0ms), {.is_conclusive = true}).front().time, 0ms);
}

TEST(BatchSchedule, CountsTheIntervalsOfABurstFromItsFirstReport) {
  auto arrivals = make_arrivals(201, 10ms);
  arrivals.erase(arrivals.begin(), arrivals.find(400ms));
  const auto submissions = run_schedule(arrivals, {.first_report_time = 0ms});
  ASSERT_EQ(submissions.size(), 3);
  EXPECT_EQ(submissions.back().time, 2100ms);
}

TEST(BatchSchedule, GroupsFailuresIntoFourBatchesIfTheirReportsAreDelayedByUpTo2800Ms) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random_engine(seed);
    std::multimap<ServiceTime, std::string> arrivals;
    while (arrivals.size() <= seed % 40) {
      const ServiceTime time = 3s + random_engine() % 201 * 10ms + random_engine() % 281 * 10ms;
      arrivals.emplace(time, std::to_string(time.count()) + " " + std::to_string(arrivals.size()));
    }
    const auto submissions = run_schedule(arrivals, {3s, seed % 2 == 0});
    ASSERT_LE(submissions.size(), 4) << seed;
    for (const auto& [time, bodies] : submissions) {
      for (const std::string& body : bodies) ASSERT_LE(time - ServiceTime(std::stoi(body)), 2800ms) << seed;
    }
  }
}

TEST(BatchSchedule, GroupsAnyTwoSecondsOfCommandsIntoFourBatchesAndBoundsTheirDelay) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random_engine(seed);
    // The reports arrive from 3 s to 5 s. In half of the runs, each counts only after 2 s.
    const ServiceTime delay = seed / 2 % 2 * 2s;
    std::multimap<ServiceTime, std::string> arrivals;
    while (arrivals.size() <= seed % 40) {
      const ServiceTime time = 3s + delay + random_engine() % 201 * 10ms;
      arrivals.emplace(time, std::to_string(time.count()) + " " + std::to_string(arrivals.size()));
    }
    for (const std::optional<ServiceTime> report_time :
         {std::optional<ServiceTime>(), std::optional<ServiceTime>(3s)}) {
      const auto submissions = run_schedule(arrivals, {report_time, seed % 2 == 0});
      ASSERT_LE(submissions.size(), 4) << seed;
      const ServiceTime max_delay = report_time ? 1400ms : 700ms;
      for (const auto& [time, bodies] : submissions) {
        for (const std::string& body : bodies) ASSERT_LE(time - ServiceTime(std::stoi(body)), max_delay) << seed;
      }
    }
  }
}

TEST(BatchSchedule, SendsTheRestOfAnOversizedBatchAtOnce) {
  const auto submissions = run_schedule(make_arrivals(2001, 0ms));
  ASSERT_EQ(submissions.size(), 3);
  EXPECT_EQ(submissions.back().time, 40ms);
  EXPECT_THAT(submissions.back().bodies, ElementsAre("2000"));
}

TEST(BatchSchedule, RepeatsADeferredCommandAtOnceAndBeforeTheFaultyOne) {
  BatchSchedule schedule;
  const CommandBodies pending{"faulty", "valid"};
  const BatchSchedule::Evidence evidence{.is_conclusive = true};
  google::protobuf::RepeatedPtrField<pb::SubmitAnswer> answers;
  pb::CommandError& fault = *answers.Add()->mutable_result()->mutable_error();
  fault.set_code("fault");
  fault.mutable_fault()->set_kind("sandbox_failure");
  answers.Add()->mutable_refused()->set_code("fuel_underestimated");
  schedule.record_answers(schedule.select_batch(pending, 0s, evidence), answers);
  EXPECT_THAT(schedule.select_batch(pending, 1ms, evidence), ElementsAre("valid"));
  EXPECT_THAT(schedule.select_batch(pending, 1min, evidence), ElementsAre("valid", "faulty"));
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
