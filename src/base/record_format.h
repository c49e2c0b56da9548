#pragma once

#include "base/record_reader.h"

namespace clustermap {

// Exists while the records have format 6 or a later one. The module writes it in the last step of a migration.
inline constexpr std::string_view kRecordFormat6Key = "s/has_record_format_6";

// True from the finalization of release 0.7 until its rollback. Otherwise members of release 0.6 may take part, so
// nothing that they cannot read may be stored or sent. `records` must include the system section.
inline bool has_record_format_6(const RecordReader& records) {
  return records.find_record(kRecordFormat6Key).has_value();
}

}  // namespace clustermap
