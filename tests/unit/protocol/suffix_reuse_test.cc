#include "protocol/suffix_reuse.h"

#include <gtest/gtest.h>

#include "protocol/epoch_codec.h"

namespace clustermap {
namespace {

class SuffixReuseTest : public testing::Test {
 protected:
  SuffixReuseTest() {
    for (const char* key : {"t/a", "t/b", "t/c", "t/d", "t/e"}) records_.put_record(key, "old-suffix");
    auto& writes = *event_.mutable_delta()->mutable_writes();
    add_write(writes, "t/a", "longer-suffix");
    add_write(writes, "t/b", "fix");
    add_write(writes, "t/c", std::nullopt);
    add_write(writes, "t/d", "");
    add_write(writes, "t/e", "an old-suffix");
    add_write(writes, "t/new", "old-suffix");
  }

  RecordSet records_;
  pb::RelayEvent event_;
};

TEST_F(SuffixReuseTest, RestoresEveryKindOfWrite) {
  const std::string expected_bytes = event_.SerializeAsString();
  EXPECT_EQ(omit_reused_suffixes(event_, records_), 7 + 3 + 10);
  EXPECT_EQ(event_.delta().writes(0).value(), "longer");
  ASSERT_TRUE(event_.ParseFromString(event_.SerializeAsString()));
  ASSERT_TRUE(restore_reused_suffixes(event_, records_));
  EXPECT_EQ(event_.SerializeAsString(), expected_bytes);
}

TEST_F(SuffixReuseTest, RefusesSizesThatDoNotMatch) {
  const std::vector<std::vector<uint32_t>> invalid_sizes = {
      {1}, {11, 0, 0, 0, 0, 0}, {0, 0, 1, 0, 0, 0}, {0, 0, 0, 0, 0, 1}, {0, 0, 0, 0, 0, 0, 0}};
  for (const std::vector<uint32_t>& sizes : invalid_sizes) {
    pb::RelayEvent event = event_;
    event.mutable_reused_suffix_sizes()->Add(sizes.begin(), sizes.end());
    const Status status = restore_reused_suffixes(event, records_);
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kMalformed);
  }
}

}  // namespace
}  // namespace clustermap
