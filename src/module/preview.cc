#include "module/preview.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/section.h"
#include "map/fence_commits.h"
#include "map/keys.h"
#include "map/placement.h"
#include "map/placement_filter.h"
#include "map/record_json.h"
#include "module/batch_conditions.h"
#include "module/commands/deleted_overrides.h"
#include "module/errors.h"
#include "module/indexes.h"
#include "module/previous_records.h"
#include "module/request.h"

namespace clustermap::module {
namespace {

// Above this number of host and daemon scores, moved_pg_count is extrapolated from evenly spaced PGs.
constexpr uint64_t kMaxScoreCount = 80'000'000;
// Each device class takes a scan of the daemons.
constexpr size_t kMaxPreviewReadCount = 2'000'000;
constexpr size_t kMaxChangesBytes = abi::kMaxResponseBytes / 2;

// The device classes of a pool before and after the transaction.
using ClassChange = std::pair<std::string_view, std::string_view>;

struct TopologyChange {
  TopologyChange(const Transaction& transaction, const PreviousRecords& previous_records, ClassChange classes)
      : current(transaction, classes.second),
        previous(classes.first == classes.second ? current : map::Topology(transaction, classes.first)) {
    for (const auto& [key, value] : previous_records.get_changed_values()) {
      if (!key.starts_with(map::kDaemonPrefix)) continue;
      const HostRecords::ReadScope scope(transaction);
      previous.update_daemon(map::find_decoded<fb::Daemon>(transaction, key),
                             map::find_decoded<fb::Daemon>(previous_records, key));
    }
  }

  ClassChange get_classes() const { return {previous.get_device_class(), current.get_device_class()}; }

  map::Topology current;
  map::Topology previous;
};

// Approximates the cost of one PG: a score per host, and per daemon of each host that is selected or partly out.
uint64_t estimate_version_1_score_count(const map::Topology& topology, const fb::Pool& pool) {
  constexpr uint64_t kOverheadPerReplica = 40;
  uint64_t ranking_count = 0;
  uint64_t max_daemon_count = 0;
  topology.visit_hosts([&](const map::Topology::Host& host) {
    const uint64_t daemon_count = host.daemons.size();
    ranking_count += host.in_count == daemon_count ? 1 : daemon_count;
    max_daemon_count = std::max(max_daemon_count, daemon_count);
  });
  return ranking_count * (pool.erasure_k() > 0 ? pool.size() : 1) +
         (pool.size() + 1) * (max_daemon_count + kOverheadPerReplica);
}

// The cost of version 2 depends on how rare the daemons are that the rule needs, so this measures it.
uint64_t estimate_score_count(const map::Topology& topology, const fb::Pool& pool) {
  constexpr uint32_t kSampleCount = 4;
  constexpr uint64_t kFuelPerScore = 10;
  const uint64_t version_1_count = map::uses_version_1(pool, 0) ? estimate_version_1_score_count(topology, pool) : 0;
  if (pool.placement_version() == 1) return version_1_count;
  const uint64_t initial_fuel = host_get_used_fuel();
  for (uint32_t index = 0; index < kSampleCount; ++index)
    std::ignore = map::select_daemons(topology, pool, pool.pg_count() - 1 - index % pool.pg_count());
  return std::max(version_1_count, (host_get_used_fuel() - initial_fuel) / kSampleCount / kFuelPerScore);
}

bool is_placed_identically(const fb::Daemon* left, const fb::Daemon* right) {
  return left != nullptr && right != nullptr && left->weight() == right->weight() && left->is_in() == right->is_in() &&
         has_same_location(*left, *right);
}

class MovementCounter {
 public:
  MovementCounter(const Transaction& transaction, const PreviousRecords& previous_records)
      : transaction_(transaction), previous_records_(previous_records) {
    for (const auto& [key, value] : previous_records.get_changed_values()) {
      if (key.starts_with(map::kDaemonPrefix)) {
        add_daemon_change(map::find_decoded<fb::Daemon>(previous_records, key),
                          map::find_decoded<fb::Daemon>(transaction, key));
      } else if (key.starts_with(map::kOverridePrefix)) {
        const auto* entry =
            value ? map::decode_record<fb::Override>(*value) : map::find_decoded<fb::Override>(transaction, key);
        if (entry != nullptr) overridden_pgs_[entry->pool_id()].insert(entry->pg());
      }
    }
  }

  Status write_counts(map::JsonWriter& writer) {
    std::vector<PoolChange> pools = find_affected_pools();
    uint64_t pg_count = 0;
    for (const PoolChange& pool : pools) pg_count += pool.is_remapped ? pool.get_pg_count() : 0;
    // One topology exists at a time.
    std::ranges::sort(pools, {}, &PoolChange::get_classes);
    std::optional<TopologyChange> topology;
    uint64_t moved_count = 0;
    bool is_estimate = false;
    for (const PoolChange& pool : pools) {
      if (!topology || topology->get_classes() != pool.get_classes()) {
        topology.emplace(transaction_, previous_records_, pool.get_classes());
      }
      if (transaction_.get_read_count() > kMaxPreviewReadCount) {
        return make_error(kLimitExceeded, "", "the dry run would read more than ", kMaxPreviewReadCount, " records");
      }
      const uint64_t score_count = estimate_score_count(topology->current, *pool.current) +
                                   estimate_score_count(topology->previous, *pool.previous);
      const uint64_t stride = pool.is_remapped ? pg_count * score_count / kMaxScoreCount + 1 : 1;
      is_estimate |= stride > 1;
      moved_count += count_moved_pgs(*topology, pool, stride);
    }
    writer.write_field("moved_pg_count", moved_count);
    writer.write_field("moved_pg_count_is_estimate", is_estimate);
    return {};
  }

 private:
  struct PoolChange {
    const fb::Pool* current;
    const fb::Pool* previous;
    bool is_remapped;  // PGs without a changed override may move too.

    uint32_t get_pg_count() const { return std::max(current->pg_count(), previous->pg_count()); }
    ClassChange get_classes() const {
      return {map::to_view(previous->device_class()), map::to_view(current->device_class())};
    }
    bool has_same_rule() const {
      return current->size() == previous->size() && has_same_constraints(*current, *previous) &&
             current->placement_version() == previous->placement_version() &&
             current->pinned_pg_count() == previous->pinned_pg_count();
    }
  };

  void add_daemon_change(const fb::Daemon* previous, const fb::Daemon* current) {
    if (is_placed_identically(previous, current)) return;
    is_topology_changed_ = true;
    const fb::Daemon* daemon = current == nullptr ? previous : current;
    if (daemon == nullptr) return;
    std::ignore = visit_decoded<fb::Override>(transaction_, make_override_index_prefix(daemon->id()),
                                              [this](std::string_view, const fb::Override& entry) {
                                                overridden_pgs_[entry.pool_id()].insert(entry.pg());
                                                return Status();
                                              });
  }

  // A created or deleted pool moves no data.
  std::vector<PoolChange> find_affected_pools() const {
    std::vector<PoolChange> pools;
    for (auto key = HostRecords::seek_key(map::kPoolPrefix); key;
         key = HostRecords::seek_key(map::kPoolPrefix, *key + '\0')) {
      const auto* current = map::find_decoded<fb::Pool>(transaction_, *key);
      const auto* previous = map::find_decoded<fb::Pool>(previous_records_, *key);
      if (current == nullptr || previous == nullptr) continue;
      // During a split, an override also applies to the children of its PG.
      const bool is_splitting = current->placement_pg_count() != 0 || previous->placement_pg_count() != 0;
      const bool is_remapped = is_topology_changed_ || !PoolChange{current, previous, false}.has_same_rule() ||
                               map::get_placement_pg_count(*current) != map::get_placement_pg_count(*previous) ||
                               (is_splitting && overridden_pgs_.contains(current->id()));
      if (is_remapped || overridden_pgs_.contains(current->id())) pools.push_back({current, previous, is_remapped});
    }
    return pools;
  }

  uint64_t count_moved_pgs(const TopologyChange& topology, const PoolChange& pool, uint64_t stride) {
    const auto is_moved = [&](uint32_t pg) {
      const HostRecords::ReadScope scope(transaction_);
      return locate_data(transaction_, topology.current, *pool.current, pg) !=
             locate_data(previous_records_, topology.previous, *pool.previous, pg);
    };
    if (!pool.is_remapped) return std::ranges::count_if(overridden_pgs_[pool.current->id()], is_moved);
    const uint64_t pg_count = pool.get_pg_count();
    const map::PlacementFilter filter(topology.previous, topology.current);
    const std::set<uint32_t>& overridden_pgs = overridden_pgs_[pool.current->id()];
    // The filter applies to the PGs that have their own seed in both versions of the pool, with the same rule.
    const uint64_t filtered_count = pool.has_same_rule() ? map::get_placement_pg_count(*pool.previous) : 0;
    uint64_t moved_count = 0;
    for (uint64_t pg = 0; pg < pg_count; pg += stride) {
      if (pg < filtered_count && !filter.may_move_pg(*pool.current, pg) && !overridden_pgs.contains(pg)) continue;
      if (is_moved(pg)) moved_count += std::min(stride, pg_count - pg);
    }
    return moved_count;
  }

  // Returns the daemons of `pg`, or of its ancestor if the pool has fewer PGs. The order of replicas moves no data.
  static map::DaemonList locate_data(const RecordReader& records, const map::Topology& topology, const fb::Pool& pool,
                                     uint32_t pg) {
    pg = map::compute_ancestor_pg(pg, pool.pg_count());
    map::DaemonList daemons;
    if (pg >= map::get_placement_pg_count(pool) || records.find_record(map::make_override_key(pool.id(), pg))) {
      if (auto placement = map::locate_pg(records, topology, pool, pg)) daemons = std::move(placement->daemons);
    } else if (auto selected = map::select_daemons(topology, pool, pg)) {
      daemons = std::move(*selected);
    }
    if (pool.erasure_k() == 0) std::ranges::sort(daemons);
    return daemons;
  }

  const Transaction& transaction_;
  const PreviousRecords& previous_records_;
  bool is_topology_changed_ = false;
  std::map<PoolId, std::set<uint32_t>> overridden_pgs_;  // The override, or a daemon in it, changed.
};

// `undo` needs the delay of a removed fence also after the audit trail has trimmed its `blocklist.confirm`.
void write_fence_commits(map::JsonWriter& writer, const Transaction& transaction) {
  const auto is_fence = [](const Transaction::Change& change) { return change.key.starts_with(map::kBlocklistPrefix); };
  if (std::ranges::none_of(transaction.get_changes(), is_fence)) return;
  const auto* commits = map::find_decoded<fb::FenceCommits>(transaction, map::kFenceCommitsKey);
  if (commits == nullptr || commits->ranges() == nullptr) return;
  writer.write_key("fence_commits").begin_array();
  for (const fb::CommitRange* range : *commits->ranges()) {
    writer.begin_object();
    writer.write_field("last_version", range->last_version());
    writer.write_field("delay_ms", range->delay_ms());
    writer.end_object();
  }
  writer.end_array();
}

}  // namespace

Status write_preview(const Transaction& transaction, bool is_batch, const std::optional<map::ReadScope>& read_scope) {
  const PreviousRecords previous_records(transaction);
  map::JsonWriter writer;
  writer.begin_object();
  writer.write_key("changes").begin_array();
  size_t change_count = 0;
  for (const auto& [key, previous_value] : previous_records.get_changed_values()) {
    const HostRecords::ReadScope scope(transaction);
    auto value = transaction.find_record(key);
    if (value == previous_value || !contains_key(kPublishedSections, key)) continue;
    std::optional<std::string> visible_value;
    if (read_scope) {
      if (value) visible_value = read_scope->filter_value(transaction, key, *value);
      if (!visible_value && !(previous_value && read_scope->filter_value(previous_records, key, *previous_value)))
        continue;
      value = visible_value;
    }
    ++change_count;
    if (writer.get_text().size() < kMaxChangesBytes) map::write_change(writer, transaction, key, value);
  }
  writer.end_array();
  writer.write_field("change_count", change_count);
  if (is_batch) {
    writer.write_field("changes_hash", compute_changes_hash(transaction));
    write_fence_commits(writer, transaction);
  }
  write_deleted_overrides(writer, transaction);
  RETURN_IF_ERROR(MovementCounter(transaction, previous_records).write_counts(writer));
  writer.end_object();
  write_output(abi::Channel::kResponse, writer.get_text());
  return {};
}

}  // namespace clustermap::module
