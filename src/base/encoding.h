#pragma once

#include <optional>
#include <string>
#include <string_view>

// Text encodings of binary values. This code also compiles to WebAssembly, where OpenSSL and Abseil are unavailable.
namespace clustermap {

// Lowercase digits.
std::string encode_hex(std::string_view bytes);
// Accepts both cases.
std::optional<std::string> decode_hex(std::string_view text);
// RFC 4648 standard alphabet, padded.
std::string encode_base64(std::string_view bytes);
// Padding is optional.
std::optional<std::string> decode_base64(std::string_view text);

}  // namespace clustermap
