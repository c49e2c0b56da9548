#pragma once

#include <cstdlib>
#include <map>

#include "module/transaction.h"

namespace clustermap::module {

// The map before the transaction. Valid until its next write.
class PreviousRecords final : public RecordReader {
 public:
  using Values = std::map<std::string_view, std::optional<std::string_view>>;

  explicit PreviousRecords(const Transaction& transaction) : transaction_(transaction) {
    for (const auto& change : transaction.get_changes()) changed_values_.emplace(change.key, change.previous_value);
  }

  const Values& get_changed_values() const { return changed_values_; }

  std::optional<std::string_view> find_record(std::string_view key) const override {
    const auto changed = changed_values_.find(key);
    return changed == changed_values_.end() ? transaction_.find_record(key) : changed->second;
  }
  // Neither placement on an existing topology nor write_item scans.
  void scan_records(std::string_view, std::string_view, const Visitor&) const override { std::abort(); }

 private:
  const Transaction& transaction_;
  Values changed_values_;
};

}  // namespace clustermap::module
