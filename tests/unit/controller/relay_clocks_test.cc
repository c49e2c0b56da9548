#include "controller/relay_clocks.h"

#include <gmock/gmock.h>

namespace clustermap::controller {
namespace {

using namespace std::chrono_literals;
using feed::TimePoint;
using testing::ElementsAre;
using testing::IsEmpty;

class RelayClocksTest : public testing::Test {
 protected:
  static uint64_t read_relay_clock(TimePoint time) { return feed::encode_clock_reading(time + 100h); }

  // Each of these three returns the origin times of the notices that are passed on.
  std::vector<TimePoint> add_batch(pb::DaemonNoticeBatch batch, TimePoint send_time) {
    std::vector<TimePoint> times;
    batch.set_clock_ns(read_relay_clock(send_time));
    is_probe_due = clocks.add_batch({}, batch, now, [&](const auto&, TimePoint time) { times.push_back(time); });
    return times;
  }

  std::vector<TimePoint> add_notice(TimePoint send_time) {
    pb::DaemonNoticeBatch batch;
    batch.add_entries()->mutable_notice()->set_origin_time_ns(read_relay_clock(send_time));
    return add_batch(batch, send_time);
  }

  std::vector<TimePoint> answer_probe(TimePoint probe_time) {
    pb::DaemonNoticeBatch batch;
    batch.set_clock_probe_ns(feed::encode_clock_reading(probe_time));
    return add_batch(batch, now);
  }

  RelayClocks clocks;
  TimePoint now{1h};
  bool is_probe_due = false;
};

TEST_F(RelayClocksTest, DatesTheFirstNoticesAfterARoundTrip) {
  EXPECT_THAT(add_notice(now - 20s), ElementsAre(TimePoint::min()));
  EXPECT_TRUE(is_probe_due);
  EXPECT_THAT(add_notice(now), ElementsAre(TimePoint::min()));
  EXPECT_FALSE(is_probe_due);
  EXPECT_THAT(answer_probe(now), ElementsAre(now - 20s, now));
  EXPECT_THAT(add_notice(now - 1s), ElementsAre(now - 1s));
}

TEST_F(RelayClocksTest, RepeatsALostProbeAndIgnoresAnAnswerToAnotherController) {
  add_notice(now);
  EXPECT_THAT(answer_probe(now + 1h), IsEmpty());
  now += 4s;
  add_notice(now);
  EXPECT_TRUE(is_probe_due);
  EXPECT_THAT(answer_probe(now), ElementsAre(now));
}

}  // namespace
}  // namespace clustermap::controller
