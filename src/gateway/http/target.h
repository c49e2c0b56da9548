#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "gateway/http/exchange.h"

// The path and the query parameters of a request target. Malformed input throws Error.
namespace clustermap::gateway {

using Parameters = decltype(Exchange::parameters);

// Returns the percent-encoded path without trailing slashes, so the root is empty.
std::string_view get_path(std::string_view target);
// Returns the decoded segment that matches the placeholder in `pattern`, such as "{id}", or an empty string if
// `pattern` has none. Returns nullopt if `path` does not match.
std::optional<std::string> match_path(std::string_view pattern, std::string_view path);
// Only those of `repeatable_names` may be repeated, and the result has the first value of each.
Parameters parse_parameters(std::string_view target, std::span<const std::string_view> repeatable_names = {});
std::vector<std::string> list_parameter_values(std::string_view target, std::string_view name);
// True for `consistency` and `min_epoch`, which the router handles for every read.
bool is_consistency_parameter(std::string_view name);
// Returns `target` without trailing slashes and consistency parameters.
std::string make_module_target(std::string_view target);

inline constexpr uint64_t kMaxInteger = std::numeric_limits<int64_t>::max();

uint64_t parse_integer(const std::string& name, const std::string& text, uint64_t minimum = 0,
                       uint64_t maximum = kMaxInteger);
std::optional<uint64_t> find_integer(const Parameters& parameters, const std::string& name, uint64_t minimum = 0,
                                     uint64_t maximum = kMaxInteger);
// Returns the Unix time in milliseconds of an RFC 3339 time. The seconds, the time of day and the offset (UTC) are
// optional.
std::optional<int64_t> parse_time_ms(std::string text);
// An absent parameter is false, and one without a value is true.
bool get_boolean(const Parameters& parameters, const std::string& name);
uint32_t get_limit(const Parameters& parameters);

[[noreturn]] void throw_invalid_parameter(const std::string& name, std::string_view requirement);

}  // namespace clustermap::gateway
