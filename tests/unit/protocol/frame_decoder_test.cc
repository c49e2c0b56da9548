#include "protocol/frame_decoder.h"

#include <gmock/gmock.h>

#include <vector>

namespace clustermap {
namespace {

using namespace std::string_view_literals;

TEST(FrameDecoder, ReturnsTheSameFramesForEveryPartSize) {
  const std::string_view stream = "\3\0\0\0abc\0\0\0\0\5\0\0\0hello"sv;
  for (size_t part_size = 1; part_size <= stream.size(); ++part_size) {
    FrameDecoder decoder(5);
    std::vector<std::string> payloads;
    for (size_t offset = 0; offset < stream.size(); offset += part_size) {
      std::string_view input = stream.substr(offset, part_size);
      while (const auto payload = *decoder.take_frame(input)) payloads.emplace_back(*payload);
      EXPECT_EQ(input, "");
    }
    EXPECT_THAT(payloads, testing::ElementsAre("abc", "", "hello")) << part_size;
    EXPECT_FALSE(decoder.has_partial_frame());
  }
}

TEST(FrameDecoder, RefusesAnOversizedFrameAtItsSplitHeader) {
  FrameDecoder decoder(5);
  std::string_view input = "\6\0"sv;
  EXPECT_EQ(*decoder.take_frame(input), std::nullopt);
  EXPECT_TRUE(decoder.has_partial_frame());
  input = "\0\0"sv;
  EXPECT_EQ(decoder.take_frame(input).error().code, ErrorCode::kFrameTooLarge);
}

}  // namespace
}  // namespace clustermap
