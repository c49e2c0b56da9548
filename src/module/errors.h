#pragma once

#include <concepts>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/result.h"
#include "map/keys.h"

// Returns the error of `expression`, a Status or a Result, from the calling function.
#define RETURN_IF_ERROR(expression)                                                                \
  do {                                                                                             \
    if (const auto& checked_result = (expression); !checked_result) return checked_result.error(); \
  } while (false)

namespace clustermap::module {

using enum ErrorCode;

inline std::string_view to_text(std::string_view text) { return text; }
std::string to_text(std::integral auto number) { return std::to_string(number); }
template <typename Tag>
std::string to_text(DistinctNumber<Tag> number) {
  return to_text(static_cast<uint64_t>(number));
}

// Concatenates strings and integers.
std::string concatenate_text(const auto&... parts) { return map::join_parts({to_text(parts)...}); }

[[gnu::cold]] Error assemble_error(ErrorCode code, std::string_view field,
                                   std::initializer_list<std::string_view> message_parts);

[[gnu::cold, gnu::noinline]] Error make_error(ErrorCode code, std::string_view field, const auto&... message_parts) {
  return assemble_error(code, field, {to_text(message_parts)...});
}

// Shortens unvalidated input for an error, without splitting a UTF-8 sequence.
std::string_view truncate_input(std::string_view text);

}  // namespace clustermap::module
