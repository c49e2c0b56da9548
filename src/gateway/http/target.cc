#include "gateway/http/target.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/encoding.h"

namespace clustermap::gateway {
namespace {

std::string decode_component(std::string_view text) {
  std::string decoded;
  for (size_t index = text.find('%'); index != std::string_view::npos; index = text.find('%')) {
    const auto byte = decode_hex(text.substr(index + 1, 2));
    if (!byte || byte->empty()) {
      throw Error{ErrorCode::kMalformedRequest, "'%' in the URL must be followed by two hexadecimal digits"};
    }
    decoded.append(text.substr(0, index)).append(*byte);
    text.remove_prefix(index + 3);
  }
  return decoded.append(text);
}

// Returns each NAME=VALUE of the query string.
std::vector<std::string_view> split_query(std::string_view target) {
  std::vector<std::string_view> pairs;
  for (size_t start = target.find('?'); start != std::string_view::npos;) {
    const size_t end = target.find('&', ++start);
    if (const auto pair = target.substr(start, end - start); !pair.empty()) pairs.push_back(pair);
    start = end;
  }
  return pairs;
}

std::string decode_name(std::string_view pair) { return decode_component(pair.substr(0, pair.find('='))); }

std::string decode_value(std::string_view pair) {
  const size_t separator = pair.find('=');
  std::string value(separator == std::string_view::npos ? "" : pair.substr(separator + 1));
  std::ranges::replace(value, '+', ' ');
  return decode_component(value);
}

}  // namespace

std::string_view get_path(std::string_view target) {
  const std::string_view path = target.substr(0, target.find('?'));
  return path.substr(0, path.find_last_not_of('/') + 1);
}

std::optional<std::string> match_path(std::string_view pattern, std::string_view path) {
  const size_t start = pattern.find('{');
  if (start == std::string_view::npos) return pattern == path ? std::optional<std::string>("") : std::nullopt;
  if (!path.starts_with(pattern.substr(0, start))) return std::nullopt;
  const std::string_view suffix = pattern.substr(pattern.find('}') + 1);
  const size_t end = std::min(path.find('/', start), path.size());
  if (end == start || path.substr(end) != suffix) return std::nullopt;
  return decode_component(path.substr(start, end - start));
}

Parameters parse_parameters(std::string_view target, std::span<const std::string_view> repeatable_names) {
  Parameters parameters;
  for (const std::string_view pair : split_query(target)) {
    const auto [entry, is_new] = parameters.emplace(decode_name(pair), decode_value(pair));
    if (!is_new && std::ranges::count(repeatable_names, entry->first) == 0)
      throw_invalid_parameter(entry->first, "must not be repeated");
  }
  return parameters;
}

std::vector<std::string> list_parameter_values(std::string_view target, std::string_view name) {
  std::vector<std::string> values;
  for (const std::string_view pair : split_query(target)) {
    if (decode_name(pair) == name) values.push_back(decode_value(pair));
  }
  return values;
}

bool is_consistency_parameter(std::string_view name) { return name == "consistency" || name == "min_epoch"; }

std::string make_module_target(std::string_view target) {
  std::string result(get_path(target));
  char separator = '?';
  for (const std::string_view pair : split_query(target)) {
    if (is_consistency_parameter(decode_name(pair))) continue;
    result.append(1, std::exchange(separator, '&')).append(pair);
  }
  return result;
}

uint64_t parse_integer(const std::string& name, const std::string& text, uint64_t minimum, uint64_t maximum) {
  uint64_t value = 0;
  if (!absl::SimpleAtoi(text, &value) || value < minimum || value > maximum) {
    throw_invalid_parameter(name, fmt::format("must be an integer from {} to {}, not '{}'", minimum, maximum, text));
  }
  return value;
}

std::optional<uint64_t> find_integer(const Parameters& parameters, const std::string& name, uint64_t minimum,
                                     uint64_t maximum) {
  const auto entry = parameters.find(name);
  if (entry == parameters.end() || entry->second.empty()) return std::nullopt;
  return parse_integer(name, entry->second, minimum, maximum);
}

std::optional<int64_t> parse_time_ms(std::string text) {
  constexpr size_t kDateLength = std::string_view("YYYY-MM-DD").size();
  if (text.size() < kDateLength || text[4] != '-') return std::nullopt;
  if (text[kDateLength] == ' ') text[kDateLength] = 'T';
  std::ranges::replace(text, ' ', '+');  // An unescaped '+' in a URL decodes to a space.
  for (const char* format :
       {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d%ET%H:%M%Ez", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) return absl::ToUnixMillis(time);
  }
  return std::nullopt;
}

bool get_boolean(const Parameters& parameters, const std::string& name) {
  const auto entry = parameters.find(name);
  if (entry == parameters.end()) return false;
  bool value = true;
  if (!entry->second.empty() && !absl::SimpleAtob(entry->second, &value)) {
    throw_invalid_parameter(name, fmt::format("must be true or false, not '{}'", entry->second));
  }
  return value;
}

uint32_t get_limit(const Parameters& parameters) { return find_integer(parameters, "limit", 1, 1000).value_or(100); }

void throw_invalid_parameter(const std::string& name, std::string_view requirement) {
  throw Error{ErrorCode::kInvalidParameter, fmt::format("parameter '{}' {}", name, requirement), name};
}

}  // namespace clustermap::gateway
