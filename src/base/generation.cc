#include "base/generation.h"

#include <algorithm>
#include <charconv>

#include "base/encoding.h"

namespace clustermap {

Generation create_generation(int64_t now_ms, uint64_t highest_number, std::string_view random_bytes) {
  const auto clock_number = static_cast<uint64_t>(std::max<int64_t>(now_ms, 0));
  return {std::max(clock_number, highest_number) + 1, encode_hex(random_bytes.substr(0, kGenerationIdBytes))};
}

std::string encode_generation(const Generation& generation) {
  return generation ? std::to_string(generation.number) + ' ' + generation.id : std::string();
}

std::optional<Generation> decode_generation(std::string_view text) {
  if (text.empty()) return Generation();
  Generation generation{.id = std::string(text.substr(text.find(' ') + 1))};
  std::from_chars(text.data(), text.data() + text.size(), generation.number);
  const bool has_valid_id = generation.id.size() == 2 * kGenerationIdBytes &&
                            generation.id.find_first_not_of("0123456789abcdef") == std::string::npos;
  return has_valid_id && encode_generation(generation) == text ? std::optional(generation) : std::nullopt;
}

Generation read_generation(const RecordReader& records) {
  for (const std::string_view key : kGenerationKeys) {
    if (const auto value = records.find_record(key)) return decode_generation(*value).value_or(Generation());
  }
  return {};
}

bool is_generation_record(std::string_view key) {
  return std::ranges::count(kGenerationKeys, key) > 0 || key == kAncestryKey || key == kRestoringKey;
}

Status check_generation_order(const Generation& held, const Generation& offered) {
  if (offered.number > held.number || offered == held) return {};
  const std::string description = offered ? "generation " + encode_generation(offered) : "a map without a generation";
  return Error{ErrorCode::kEpochRegression, description + " does not follow generation " + encode_generation(held)};
}

}  // namespace clustermap
