#pragma once

#include "base/record_reader.h"

namespace clustermap::controller {

class GuardedRecords final : public RecordReader {
 public:
  explicit GuardedRecords(const RecordReader& records) : records_(records) {}

  std::optional<std::string_view> find_record(std::string_view key) const override { return records_.find_record(key); }
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override {
    records_.scan_records(prefix, first_key, visitor);
  }

 private:
  const RecordReader& records_;
};

}  // namespace clustermap::controller
