#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/record_reader.h"

namespace clustermap::module {

// Reads records through the host calls, including the writes of this invocation.
// A value stays valid, even if its record changes, until the innermost enclosing ReadScope ends. Each visit of a scan
// is such a scope, so a scan needs constant memory. A visitor may write records.
class HostRecords : public RecordReader {
 public:
  class ReadScope {
   public:
    explicit ReadScope(const HostRecords& records) : records_(records), value_count_(records.values_.size()) {}
    ~ReadScope() { records_.values_.resize(value_count_); }

   private:
    const HostRecords& records_;
    size_t value_count_;
  };

  HostRecords() { values_.reserve(16); }

  std::optional<std::string_view> find_record(std::string_view key) const override;
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override;

  // Returns the least key that starts with `prefix` and is not less than `first_key`.
  static std::optional<std::string> seek_key(std::string_view prefix, std::string_view first_key = {});
  // Counts the keys that start with `prefix`, up to `max_count`.
  static size_t count_keys(std::string_view prefix, size_t max_count);

  size_t get_read_count() const { return read_count_; }

 protected:
  char* allocate_value(size_t size) const;

 private:
  mutable std::vector<std::unique_ptr<uint64_t[]>> values_;
  mutable size_t read_count_ = 0;
};

}  // namespace clustermap::module
