#pragma once

#include <map>
#include <string>

#include "base/record_reader.h"
#include "protocol/epoch.pb.h"

namespace clustermap::gateway {

// The records of a past epoch: those that a page of the history gives, and otherwise the current ones. A record is
// exact if the page has rewound each later epoch that wrote it.
class PastRecords final : public RecordReader {
 public:
  // Nullopt means that the record did not exist.
  using Values = std::map<std::string, std::optional<std::string>, std::less<>>;

  // Starts in the epoch before the first of `page`.
  PastRecords(const RecordReader& current_records, const pb::HistoryPage& page);

  // Advances to the epoch of `delta`, which is the next one.
  void apply_delta(const pb::EpochDelta& delta);
  const Values& get_rewound_values() const { return values_; }

  std::optional<std::string_view> find_record(std::string_view key) const override;
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override;

 private:
  const RecordReader& current_records_;
  Values values_;
};

}  // namespace clustermap::gateway
