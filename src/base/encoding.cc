#include "base/encoding.h"

#include <cstdint>

namespace clustermap {
namespace {

constexpr std::string_view kHexAlphabet = "0123456789abcdef0123456789ABCDEF";
constexpr std::string_view kBase64Alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
constexpr uint8_t kInvalidDigit = 0xff;

struct Radix {
  constexpr Radix(std::string_view digits, unsigned bit_count) : alphabet(digits), digit_bits(bit_count) {
    for (uint8_t& value : values) value = kInvalidDigit;
    for (size_t index = 0; index < digits.size(); ++index) values[static_cast<uint8_t>(digits[index])] = index & mask;
  }

  std::string_view alphabet;
  unsigned digit_bits;
  uint32_t mask = (1U << digit_bits) - 1;
  uint8_t values[256] = {};
};

constexpr Radix kHex(kHexAlphabet, 4);
constexpr Radix kBase64(kBase64Alphabet, 6);

std::string encode_digits(std::string_view bytes, const Radix& radix) {
  std::string text((bytes.size() * 8 + radix.digit_bits - 1) / radix.digit_bits, '\0');
  char* output = text.data();
  uint32_t bits = 0;
  unsigned bit_count = 0;
  for (const char byte : bytes) {
    bits = bits << 8 | static_cast<uint8_t>(byte);
    for (bit_count += 8; bit_count >= radix.digit_bits;) {
      bit_count -= radix.digit_bits;
      *output++ = radix.alphabet[bits >> bit_count & radix.mask];
    }
  }
  if (bit_count > 0) *output = radix.alphabet[bits << (radix.digit_bits - bit_count) & radix.mask];
  return text;
}

std::optional<std::string> decode_digits(std::string_view text, const Radix& radix) {
  std::string bytes(text.size() * radix.digit_bits / 8, '\0');
  char* output = bytes.data();
  uint32_t bits = 0;
  unsigned bit_count = 0;
  // Each authorization decodes a key, so the whole groups of base64 have a loop without a carry.
  for (; radix.digit_bits == 6 && text.size() >= 4; text.remove_prefix(4)) {
    const auto get_value = [&](size_t index) -> uint32_t { return radix.values[static_cast<uint8_t>(text[index])]; };
    if ((get_value(0) | get_value(1) | get_value(2) | get_value(3)) == kInvalidDigit) return std::nullopt;
    const uint32_t group = get_value(0) << 18 | get_value(1) << 12 | get_value(2) << 6 | get_value(3);
    for (const unsigned shift : {16U, 8U, 0U}) *output++ = static_cast<char>(group >> shift);
  }
  for (const char digit : text) {
    const uint8_t value = radix.values[static_cast<uint8_t>(digit)];
    if (value == kInvalidDigit) return std::nullopt;
    bits = bits << radix.digit_bits | value;
    bit_count += radix.digit_bits;
    if (bit_count >= 8) {
      bit_count -= 8;
      *output++ = static_cast<char>(bits >> bit_count);
    }
  }
  if (bit_count >= radix.digit_bits) return std::nullopt;
  return bytes;
}

}  // namespace

std::string encode_hex(std::string_view bytes) { return encode_digits(bytes, kHex); }

std::optional<std::string> decode_hex(std::string_view text) { return decode_digits(text, kHex); }

std::string encode_base64(std::string_view bytes) {
  std::string text = encode_digits(bytes, kBase64);
  text.resize((text.size() + 3) / 4 * 4, '=');
  return text;
}

std::optional<std::string> decode_base64(std::string_view text) {
  for (int count = 0; count < 2 && text.ends_with('='); ++count) text.remove_suffix(1);
  return decode_digits(text, kBase64);
}

}  // namespace clustermap
