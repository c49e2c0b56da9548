#pragma once

#include "map/read_scope.h"
#include "module/host_records.h"

namespace clustermap::module {

// The records that a token with `scoped_reads` sees, with the index entries and the counters that lead to them.
class ScopedRecords final : public HostRecords {
 public:
  explicit ScopedRecords(map::ReadScope scope) : scope_(std::move(scope)) {}

  std::optional<std::string_view> find_record(std::string_view key) const override;
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override;

 private:
  map::ReadScope scope_;
  HostRecords all_records_;
};

}  // namespace clustermap::module
