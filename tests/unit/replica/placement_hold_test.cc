#include "replica/placement_hold.h"

#include <gtest/gtest.h>

#include "base/evidence.h"
#include "replica/outcome.h"

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;

// An empty `stale_message` means that the command was applied.
pb::CommandResult make_result(std::string_view stale_message = "") {
  pb::CommandResult result;
  if (!stale_message.empty())
    *result.mutable_error() = make_error(ErrorCode::kStaleEvidence, std::string(stale_message));
  return result;
}

TEST(PlacementHold, LastsFromStalePlacementUntilEveryRequestHasAFinalResult) {
  PlacementHold hold;
  hold.record_result("a", make_result("daemon 1 was withdrawn"), 10ms);
  EXPECT_FALSE(hold.is_active(10ms));
  for (const char* request_id : {"a", "b"})
    hold.record_result(request_id, make_result(abi::kStalePlacementMessage), 20ms);
  hold.record_result("a", make_result(), 30ms);
  hold.record_result("b", make_result("daemon 1 was withdrawn"), 30ms);
  EXPECT_TRUE(hold.is_active(30ms));
  hold.record_result("b", make_result(), 40ms);
  EXPECT_FALSE(hold.is_active(40ms));
}

TEST(PlacementHold, LeavesAThirdOfTheTimeWhenRequestsNeverFinish) {
  PlacementHold hold;
  for (paxos::Duration now{}; now < 30s; now += 100ms) {
    hold.record_result(std::to_string(now.count()), make_result(abi::kStalePlacementMessage), now);
    EXPECT_EQ(hold.is_active(now), now % 3s < 2s) << now.count();
  }
}

}  // namespace
}  // namespace clustermap::replica
