#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"

// The PG copies that a change of daemons or overrides moves.
namespace clustermap::balancer {

// The records of `base`, which must outlive it, with some values replaced. A scan omits the added keys.
class ChangedRecords final : public RecordReader {
 public:
  explicit ChangedRecords(const RecordReader& base) : base_(base) {}

  // Without `value`, deletes the record.
  void set_record(std::string key, std::optional<std::string> value) { values_[std::move(key)] = std::move(value); }
  const RecordReader& get_base() const { return base_; }

  std::optional<std::string_view> find_record(std::string_view key) const override;
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override;

 private:
  const RecordReader& base_;
  std::map<std::string, std::optional<std::string>, std::less<>> values_;
};

struct PoolMovement {
  std::string pool_name;
  uint64_t copy_count;       // pg_count times size.
  uint64_t moved_count = 0;  // The copies that a daemon must receive.
  uint64_t moved_pg_count = 0;
  std::map<DaemonId, int64_t> copy_changes{};  // The copies that each daemon gains, less those that it loses.
};

// One for each pool. `records` must have the pools of their base.
std::vector<PoolMovement> compute_movement(const ChangedRecords& records);

// The most copies that one step may move in a pool of `copy_count`.
inline uint64_t compute_step_limit(uint64_t copy_count, double step_ratio) {
  return std::max<uint64_t>(1, static_cast<uint64_t>(step_ratio * static_cast<double>(copy_count)));
}

}  // namespace clustermap::balancer
