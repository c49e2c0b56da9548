#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"
#include "map/placement.h"
#include "map/placement_filter.h"

// The PG copies that a change of daemons or overrides moves.
namespace clustermap::balancer {

// The records of `base`, which must outlive it, with some values replaced. A scan omits the added keys.
class ChangedRecords final : public RecordReader {
 public:
  explicit ChangedRecords(const RecordReader& base) : base_(base) {}

  // Without `value`, deletes the record.
  void set_record(std::string key, std::optional<std::string> value) { values_[std::move(key)] = std::move(value); }
  const RecordReader& get_base() const { return base_; }
  std::vector<std::string_view> list_changed_keys(std::string_view prefix) const;

  std::optional<std::string_view> find_record(std::string_view key) const override;
  void scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const override;

 private:
  const RecordReader& base_;
  std::map<std::string, std::optional<std::string>, std::less<>> values_;
};

// The topology of one device class in some records and in their base.
struct TopologyChange {
  TopologyChange(const ChangedRecords& records, std::string_view device_class);
  TopologyChange(const TopologyChange&) = delete;

  // See map::PlacementFilter.
  bool may_move_pg(const fb::Pool& pool, uint32_t pg) const { return filter && filter->may_move_pg(pool, pg); }

  const map::Topology previous;
  map::Topology current;
  std::optional<map::PlacementFilter> filter;  // Absent if no daemon has changed.
};

// Builds the TopologyChange of each device class once. The daemons in `records` must not change meanwhile.
class TopologyChanges {
 public:
  explicit TopologyChanges(const ChangedRecords& records) : records_(records) {}

  const TopologyChange& get_change(const fb::Pool& pool);

 private:
  const ChangedRecords& records_;
  std::map<std::string_view, TopologyChange> changes_;
};

struct OverrideChange {
  std::string pool_name;
  PoolId pool_id;
  uint32_t pg;
  std::vector<DaemonId> daemons;  // Empty if the override is removed.
  uint64_t previous_version;      // 0 if the PG has no override.
  bool is_pinned = false;
};

// `previous` is null if the PG has no override. Empty `daemons` remove it.
OverrideChange make_override_change(const fb::Pool& pool, uint32_t pg, const fb::Override* previous,
                                    const map::DaemonList& daemons, bool is_pinned = false);
// Returns the record that `change` sets.
std::string encode_override(const OverrideChange& change);
void apply_override_change(ChangedRecords& records, const OverrideChange& change);

std::vector<const fb::Pool*> list_pools(const RecordReader& records);
// Returns all pools without `name`. Error: `not_found`.
Result<std::vector<const fb::Pool*>> select_pools(const RecordReader& records, const std::optional<std::string>& name);

// The copies that daemons must receive. The order of replicas decides only the primary, and that of erasure shards
// their contents.
size_t count_moved_copies(const fb::Pool& pool, const map::DaemonList& previous, const map::DaemonList& current);

struct PoolMovement {
  std::string pool_name;
  uint64_t copy_count;       // pg_count times size.
  uint64_t moved_count = 0;  // The copies that a daemon must receive.
  uint64_t moved_pg_count = 0;
  std::map<DaemonId, int64_t> copy_changes{};  // The copies that each daemon gains, less those that it loses.
};

void add_pg_movement(PoolMovement& movement, const fb::Pool& pool, const map::DaemonList& previous,
                     const map::DaemonList& current);
// `change` is that of the pool's device class.
PoolMovement compute_pool_movement(const ChangedRecords& records, const TopologyChange& change, const fb::Pool& pool);
// One for each pool. `records` must have the pools of their base.
std::vector<PoolMovement> compute_movement(const ChangedRecords& records);

// The most copies that one step may move in a pool of `copy_count`.
inline uint64_t compute_step_limit(uint64_t copy_count, double step_ratio) {
  return std::max<uint64_t>(1, static_cast<uint64_t>(step_ratio * static_cast<double>(copy_count)));
}
inline uint64_t compute_step_limit(const fb::Pool& pool, double step_ratio) {
  return compute_step_limit(uint64_t{pool.pg_count()} * pool.size(), step_ratio);
}

}  // namespace clustermap::balancer
