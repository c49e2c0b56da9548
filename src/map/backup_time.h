#pragma once

#include <charconv>

#include "base/record_reader.h"

namespace clustermap::map {

// When the newest recorded backup was started: Unix time in milliseconds, in decimal. It is in no published section.
inline constexpr std::string_view kBackupTimeKey = "s/backup_time_ms";

// Returns 0 if no backup is recorded.
inline int64_t read_backup_time_ms(const RecordReader& records) {
  int64_t time_ms = 0;
  if (const auto text = records.find_record(kBackupTimeKey))
    std::from_chars(text->data(), text->data() + text->size(), time_ms);
  return time_ms;
}

}  // namespace clustermap::map
