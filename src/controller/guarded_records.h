#pragma once

#include "protocol/quarantine.h"

namespace clustermap::controller {

// Attributes a failure in a scan to its record, and hides quarantined records.
class GuardedRecords final : public RecordReader {
 public:
  explicit GuardedRecords(const RecordReader& records) : records_(records) {}

  std::optional<std::string_view> find_record(std::string_view key) const override {
    const auto value = records_.find_record(key);
    return value && is_quarantined(NativeStep::kTimer, key, *value) ? std::nullopt : value;
  }

  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override {
    records_.scan_records(prefix, first_key, [&](std::string_view key, std::string_view value) {
      bool continues_scan = true;
      try_process_record(NativeStep::kTimer, key, value, [&] { continues_scan = visitor(key, value); });
      return continues_scan;
    });
  }

 private:
  const RecordReader& records_;
};

}  // namespace clustermap::controller
