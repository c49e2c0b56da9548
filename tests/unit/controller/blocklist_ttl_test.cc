#include <gmock/gmock.h>

#include "controller/blocklist_expiry.h"
#include "map/fence_commits.h"
#include "map/keys.h"
#include "records/record_set.h"

namespace clustermap::controller {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// An entry with a TTL of 15 s was proposed at 1 s, and committed at 60 s.
class DelayedFenceTest : public testing::Test {
 protected:
  DelayedFenceTest() { put_entry(1, 9); }

  void put_entry(uint32_t index, uint64_t version) {
    fb::BlocklistEntryT entry;
    entry.version = version;
    entry.expires_at_ms = 16'000;
    entry.ttl_seconds = 15;
    records.put_record(map::make_instance_blocklist_key("vm", map::format_key_number(index)),
                       map::encode_record(entry));
  }

  CommandBodies list_commands(std::chrono::milliseconds time) {
    return expiry.list_expiries(records, time.count(), BlocklistExpiry::TimePoint(time));
  }

  RecordSet records;
  BlocklistExpiry expiry;
  const std::string confirmation = R"({"last_version":9,"start_ms":1000,"type":"blocklist.confirm"})";
};

TEST_F(DelayedFenceTest, RestartedControllerCountsTheTtlFromTheRecordedCommit) {
  EXPECT_THAT(list_commands(60s), ElementsAre(confirmation));
  fb::FenceCommitsT commits;
  commits.ranges.emplace_back(9, 60'000, 59'000);
  records.put_record(map::kFenceCommitsKey, map::encode_record(commits));
  expiry = {};
  EXPECT_THAT(list_commands(74'999ms), IsEmpty());
  expiry = {};
  EXPECT_THAT(list_commands(75s), ElementsAre(HasSubstr("blocklist.expire")));
}

TEST_F(DelayedFenceTest, TtlCountsFromTheFirstScanIfTheConfirmationIsRejected) {
  EXPECT_THAT(list_commands(60s), ElementsAre(confirmation));
  EXPECT_THAT(list_commands(74'999ms), ElementsAre(confirmation));
  EXPECT_THAT(list_commands(75s), ElementsAre(confirmation, HasSubstr("blocklist.expire")));
}

TEST_F(DelayedFenceTest, ConfirmsNoVersionThatTheScanMayHaveMissed) {
  for (uint32_t index = 2; index <= BlocklistExpiry::kMaxScannedCount + 1; ++index) put_entry(index, 9);
  EXPECT_THAT(list_commands(2s), IsEmpty());
  put_entry(0, 10);
  put_entry(BlocklistExpiry::kMaxScannedCount + 1, 11);
  put_entry(BlocklistExpiry::kMaxScannedCount + 2, 9);
  EXPECT_THAT(list_commands(3s), ElementsAre(confirmation));
}

}  // namespace
}  // namespace clustermap::controller
