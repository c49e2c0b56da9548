#include "base/encoding.h"

#include <gtest/gtest.h>

namespace clustermap {
namespace {

TEST(Encoding, Base64MatchesKnownValues) {
  EXPECT_EQ(encode_base64(""), "");
  EXPECT_EQ(encode_base64("m"), "bQ==");
  EXPECT_EQ(encode_base64("ma"), "bWE=");
  EXPECT_EQ(encode_base64("map\xfb\xff"), "bWFw+/8=");
  EXPECT_EQ(decode_base64("bWE"), "ma");
}

TEST(Encoding, HexAcceptsBothCases) {
  EXPECT_EQ(encode_hex("\x01\xab"), "01ab");
  EXPECT_EQ(decode_hex("01aB"), "\x01\xab");
}

TEST(Encoding, RoundTripsEveryByteAtEveryLength) {
  std::string bytes;
  for (int value = 0; value < 256; ++value) {
    bytes += static_cast<char>(value);
    EXPECT_EQ(decode_base64(encode_base64(bytes)), bytes);
    EXPECT_EQ(decode_hex(encode_hex(bytes)), bytes);
  }
}

TEST(Encoding, RejectsInvalidText) {
  for (const char* text : {"b", "bQ===", "b Q==", "bQ=Q"}) EXPECT_EQ(decode_base64(text), std::nullopt) << text;
  for (const char* text : {"0", "0g", "0x01"}) EXPECT_EQ(decode_hex(text), std::nullopt) << text;
}

}  // namespace
}  // namespace clustermap
