#include "feed/freshness.h"

#include <gtest/gtest.h>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{100s};

TEST(FreshnessTest, CountsFromTheRequestAndSubtractsTheAge) {
  Freshness freshness;
  EXPECT_TRUE(freshness.is_stale(TimePoint()));
  const uint64_t nonce = freshness.start_request(kStartTime);
  freshness.start_request(kStartTime + 1s);
  EXPECT_TRUE(freshness.handle_confirmation({nonce, 7, "a", 500ms}, 7, "a"));
  EXPECT_FALSE(freshness.is_stale(kStartTime + 2499ms));
  EXPECT_TRUE(freshness.is_stale(kStartTime + 2500ms));
}

TEST(FreshnessTest, ASnapshotNeedsANewConfirmation) {
  Freshness freshness;
  freshness.handle_confirmation({freshness.start_request(kStartTime), 7, "a"}, 7, "a");
  ASSERT_FALSE(freshness.is_stale(kStartTime));
  freshness.handle_snapshot();
  freshness.handle_epoch(9, "c");
  EXPECT_TRUE(freshness.is_stale(kStartTime));
}

TEST(FreshnessTest, WaitsForTheConfirmedEpoch) {
  Freshness freshness;
  freshness.handle_confirmation({freshness.start_request(kStartTime), 9, "c"}, 7, "a");
  freshness.handle_epoch(8, "b");
  EXPECT_EQ(freshness.get_confirmation_time(), kNeverConfirmed);
  freshness.handle_epoch(9, "c");
  EXPECT_EQ(freshness.get_confirmation_time(), kStartTime);
}

TEST(FreshnessTest, IgnoresAHashThatItCannotCompare) {
  Freshness freshness;
  const uint64_t nonce = freshness.start_request(kStartTime);
  freshness.handle_confirmation({nonce, 6, "earlier"}, 7, "a");
  freshness.handle_confirmation({nonce, 8, "skipped"}, 7, "a");
  freshness.handle_epoch(9, "c");
  EXPECT_EQ(freshness.get_confirmation_time(), kNeverConfirmed);
  freshness.handle_confirmation({nonce, 8, ""}, 9, "c");
  EXPECT_EQ(freshness.get_confirmation_time(), kStartTime);
}

TEST(FreshnessTest, AnotherHashResetsTheConfirmation) {
  Freshness freshness;
  const uint64_t nonce = freshness.start_request(kStartTime);
  freshness.handle_confirmation({nonce, 7, "a"}, 7, "a");
  EXPECT_FALSE(freshness.handle_confirmation({nonce, 7, "other"}, 7, "a"));
  freshness.handle_confirmation({nonce, 7, "a"}, 7, "a");
  EXPECT_EQ(freshness.get_confirmation_time(), kNeverConfirmed);
}

TEST(FreshnessTest, IgnoresANonceThatItHasNotSent) {
  Freshness freshness;
  freshness.handle_confirmation({freshness.start_request(kStartTime) + 1, 7, "a"}, 7, "a");
  EXPECT_EQ(freshness.get_confirmation_time(), kNeverConfirmed);
}

}  // namespace
}  // namespace clustermap::feed
