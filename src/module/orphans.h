#pragma once

#include <optional>
#include <string>

#include "base/record_reader.h"

namespace clustermap::module {

// `clustermapd repair --delete` leaves the references to its record, which no command can name and every activation
// rejects. Returns `value` without them, an empty string if nothing of it remains, or nullopt if it has none.
std::optional<std::string> remove_dangling_references(const RecordReader& records, std::string_view key,
                                                      std::string_view value);

}  // namespace clustermap::module
