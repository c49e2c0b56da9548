#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace clustermap {

// The size of a set of records, or a difference of two sizes.
struct MapSize {
  int64_t record_count = 0;
  int64_t byte_count = 0;  // Of keys and values.

  // An absent value means that there is no record.
  void replace_record(std::string_view key, std::optional<std::string_view> previous_value,
                      std::optional<std::string_view> value) {
    record_count += int{value.has_value()} - int{previous_value.has_value()};
    if (value) byte_count += std::ssize(key) + std::ssize(*value);
    if (previous_value) byte_count -= std::ssize(key) + std::ssize(*previous_value);
  }

  bool operator==(const MapSize&) const = default;
};

}  // namespace clustermap
