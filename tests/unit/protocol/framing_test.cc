#include "protocol/framing.h"

#include <gtest/gtest.h>

#include "protocol/epoch.pb.h"

namespace clustermap {
namespace {

TEST(Framing, WaitsForACompleteFrame) {
  pb::Write message;
  message.set_key("key");
  std::string frame;
  append_frame(frame, message);
  for (size_t size = 0; size < frame.size(); ++size) {
    std::string_view input(frame.data(), size);
    EXPECT_EQ(*take_frame(input), std::nullopt);
    EXPECT_EQ(input.size(), size);
  }
  frame += "rest";
  std::string_view input = frame;
  EXPECT_EQ(*take_frame(input), message.SerializeAsString());
  EXPECT_EQ(input, "rest");
}

TEST(Framing, RejectsAnOversizedFrameFromItsHeader) {
  std::string_view input = "\xff\xff\xff\xff";
  EXPECT_EQ(take_frame(input).error().code, ErrorCode::kFrameTooLarge);
}

}  // namespace
}  // namespace clustermap
