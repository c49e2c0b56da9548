#include "client/subscription/source_state.h"

#include <gtest/gtest.h>

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;

TEST(SourceStateTest, FallbackOfADaemonPrecedesItsPeersReports) {
  const feed::TimePoint now(1h);
  EXPECT_EQ(limit_fallback_delay(1500ms, now, now), 1500ms);
  EXPECT_EQ(limit_fallback_delay(1500ms, now - 1600ms, now), 600ms);
  EXPECT_EQ(limit_fallback_delay(1500ms, feed::kNeverConfirmed, now), 0ms);
}

}  // namespace
}  // namespace clustermap::client
