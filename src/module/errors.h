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

// The codes that select a verdict other than kConflict.
inline constexpr std::string_view kMalformedJson = "malformed_json";
inline constexpr std::string_view kInvalidParameter = "invalid_parameter";
inline constexpr std::string_view kInvalidArgument = "invalid_argument";
inline constexpr std::string_view kForbidden = "forbidden";
inline constexpr std::string_view kInvalidMap = "invalid_map";

inline constexpr std::string_view kNotFound = "not_found";
inline constexpr std::string_view kAlreadyExists = "already_exists";
inline constexpr std::string_view kVersionMismatch = "version_mismatch";
inline constexpr std::string_view kFailedPrecondition = "failed_precondition";
inline constexpr std::string_view kUnsafeChange = "unsafe_change";
inline constexpr std::string_view kLimitExceeded = "limit_exceeded";
inline constexpr std::string_view kBlockedByFlag = "blocked_by_flag";
inline constexpr std::string_view kStaleBoot = "stale_boot";

inline std::string_view to_text(std::string_view text) { return text; }
std::string to_text(std::integral auto number) { return std::to_string(number); }

// Concatenates strings and integers.
std::string concatenate_text(const auto&... parts) { return map::join_parts({to_text(parts)...}); }

[[gnu::cold]] Error assemble_error(std::string_view code, std::string_view field,
                                   std::initializer_list<std::string_view> message_parts);

[[gnu::cold, gnu::noinline]] Error make_error(std::string_view code, std::string_view field,
                                              const auto&... message_parts) {
  return assemble_error(code, field, {to_text(message_parts)...});
}

// Shortens unvalidated input for an error, without splitting a UTF-8 sequence.
std::string_view truncate_input(std::string_view text);

}  // namespace clustermap::module
