#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "protocol/epoch_codec.h"

namespace clustermap::store {

// A RecordSet with writes that enter its tree only when the tree is needed. Then only the last write of each key does,
// in key order, and each tree node is copied once for all of them. Not thread-safe, not even for const methods.
class DeferredRecords final : public RecordReader {
 public:
  DeferredRecords() = default;
  DeferredRecords(const DeferredRecords&) = delete;

  // Drops all writes.
  void replace_records(RecordSet records);
  void add_write(const pb::Write& write);
  // Returns the last write of each key since the previous call, in key order.
  Writes take_writes();

  std::optional<std::string_view> find_record(std::string_view key) const override;
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override {
    get_record_set().scan_records(prefix, first_key, visitor);
  }
  const RecordSet& get_record_set() const;

 private:
  struct Value {
    std::string bytes;
    bool is_present = false;
    bool is_deferred = false;
  };
  using Values = absl::node_hash_map<std::string, Value>;

  Values values_;
  mutable std::vector<Values::value_type*> deferred_;
  mutable RecordSet records_;
};

}  // namespace clustermap::store
