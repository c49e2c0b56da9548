#include "base/generation.h"

#include <gtest/gtest.h>

namespace clustermap {
namespace {

Generation make_generation(uint64_t number, char random_byte) {
  return create_generation(0, number - 1, std::string(kGenerationIdBytes, random_byte));
}

TEST(GenerationTest, NumberExceedsTheClockAndEveryKnownNumber) {
  const std::string random_bytes(32, 'a');
  EXPECT_EQ(create_generation(1000, 7, random_bytes).number, 1001);
  EXPECT_EQ(create_generation(1000, 2000, random_bytes).number, 2001);
  EXPECT_EQ(create_generation(-5, 0, random_bytes).number, 1);
}

TEST(GenerationTest, DecodesOnlyWhatItEncodes) {
  const Generation generation = make_generation(12, 'a');
  EXPECT_EQ(decode_generation(encode_generation(generation)), generation);
  EXPECT_EQ(decode_generation(""), Generation());
  for (const std::string& text : {std::string("12"), generation.id, "0 " + generation.id, "012 " + generation.id,
                                  "12 " + generation.id + "0", "12 " + std::string(32, 'G')}) {
    EXPECT_EQ(decode_generation(text), std::nullopt) << text;
  }
}

TEST(GenerationTest, RefusesALowerNumberAndAnotherIdWithTheSameNumber) {
  const Generation held = make_generation(12, 'a');
  EXPECT_TRUE(check_generation_order(held, held));
  EXPECT_TRUE(check_generation_order(held, make_generation(13, 'b')));
  EXPECT_TRUE(check_generation_order({}, held));
  EXPECT_TRUE(check_generation_order({}, {}));
  EXPECT_FALSE(check_generation_order(held, make_generation(11, 'a')));
  EXPECT_FALSE(check_generation_order(held, make_generation(12, 'b')));
  EXPECT_FALSE(check_generation_order(held, {}));
}

}  // namespace
}  // namespace clustermap
