#pragma once

#include <map>

#include "module/queries/query.h"

// Reads of one record, and paginated lists.
namespace clustermap::module {

inline constexpr size_t kMaxPageSize = 10'000;

// Sets `text` to the position of the first item.
Status validate_cursor(JsonValue& value);

inline constexpr ValueType kCursorType = make_string_type({}, validate_cursor);
inline constexpr Field kLimit{"limit", kInteger<1, kMaxPageSize>, "The most items of a page (default: 1,000)",
                              kOptional};
inline constexpr Field kCursor{"cursor", kCursorType, "The `next_cursor` of the previous page", kOptional};
inline constexpr Field kPageParameters[] = {kLimit, kCursor};

using RecordFilter = bool (*)(const JsonValue& parameters, std::string_view value);

// Lists the records under `prefix`, or the indexed records if it is an index prefix.
Status list_records(const Query& query, std::string_view prefix, RecordFilter is_selected = nullptr);
// Lists the records whose keys are the values of `keys_by_position`.
Status list_selected_records(const Query& query, const std::map<std::string, std::string>& keys_by_position);
// Writes the record at `key`, which the parameter `field` names.
Status read_record(const Query& query, std::string_view key, std::string_view kind, std::string_view field,
                   const map::ItemDetails& details = {});

template <const std::string_view& kPrefix>
Status list_all_records(const Query& query) {
  return list_records(query, kPrefix);
}

}  // namespace clustermap::module
