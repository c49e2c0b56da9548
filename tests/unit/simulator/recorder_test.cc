#include <gmock/gmock.h>

#include "clustermap-sim/subscriber.h"

namespace clustermap::sim {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

TEST(Recorder, DetectsARepeatedEpochAnUnannouncedGapAndADenial) {
  Recorder recorder;
  SubscriberState subscriber{.epoch = 4};
  recorder.record_epoch(subscriber, 4, "hash", true);
  recorder.record_epoch(subscriber, 6, "hash", false);
  recorder.record_disconnect("connection_closed", "");
  recorder.record_disconnect("revoked", "");
  EXPECT_THAT(recorder.get_measurements().violations,
              ElementsAre(StartsWith("increasing_epochs"), StartsWith("increasing_epochs"),
                          StartsWith("valid_subscription: revoked")));
}

TEST(Recorder, TimesEachEpochOfABatchAndDetectsAGapInIt) {
  Recorder recorder;
  recorder.begin_measurement();
  SubscriberState subscriber{.epoch = 1};
  const TimeNs start_time = get_time_ns();
  recorder.record_epoch(subscriber, 4, "fourth", false, 3);
  const Measurements measurements = recorder.get_measurements();
  EXPECT_THAT(measurements.violations, ElementsAre());
  EXPECT_EQ(measurements.arrivals.size(), 3);
  for (const uint64_t epoch : {2, 3, 4}) EXPECT_GE(measurements.arrivals.at(epoch).live, start_time);
  recorder.record_epoch(subscriber, 8, "eighth", false, 3);
  EXPECT_THAT(recorder.get_measurements().violations, ElementsAre(StartsWith("increasing_epochs")));
}

TEST(Recorder, AReconnectedSubscriberDelaysEveryEpochThatItSkipped) {
  Recorder recorder;
  recorder.begin_measurement();
  SubscriberState connected{.epoch = 1};
  SubscriberState reconnected{.epoch = 1};
  recorder.record_status(reconnected, false, true);
  recorder.record_epoch(connected, 2, "second", false);
  const TimeNs reconnection_time = get_time_ns();
  recorder.record_epoch(reconnected, 3, "third", true);
  recorder.record_status(reconnected, true, false);
  const Measurements measurements = recorder.get_measurements();
  EXPECT_GE(measurements.arrivals.at(2).live, reconnection_time);
  EXPECT_LE(measurements.arrivals.at(2).undisturbed, reconnection_time);
  EXPECT_EQ(measurements.outages.size(), 1);
}

}  // namespace
}  // namespace clustermap::sim
