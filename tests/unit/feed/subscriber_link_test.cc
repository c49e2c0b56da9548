#include "feed/subscriber_link.h"

#include <gtest/gtest.h>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

TEST(SubscriberLinkTest, ALongDownloadIsSuspectOnlyOnceItsChunksStop) {
  SubscriberTiming timing{};
  timing.suspect_age = 2s;
  const TimePoint start_time(1h);
  SubscriberLink link(1, {}, timing, start_time);
  link.handle_heartbeat({}, start_time);
  for (TimePoint now = start_time; now < start_time + 2min; now += 1s) {
    link.handle_chunk(now);
    ASSERT_EQ(link.get_suspect_time(true), now + kMaxFreshAge);
  }
}

}  // namespace
}  // namespace clustermap::feed
