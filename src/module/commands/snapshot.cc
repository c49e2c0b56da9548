#include <algorithm>

#include "module/commands/table.h"
#include "module/snapshot_tenants.h"
#include "module/snapshots.h"

namespace clustermap::module {
namespace {

// Far below the ids at which a restore continues, which follow the clock.
constexpr uint64_t kMaxImportedSnapshotId = uint64_t{1} << 40;
// As restore::kMaxCommandsPerMs.
constexpr uint64_t kMaxSnapshotIdsPerMs = 1000;

// A restore continues above every command index, and above the clock at kMaxSnapshotIdsPerMs. It therefore repeats no
// id up to the result, whichever allocations its source lacks.
uint64_t compute_snapshot_id_limit(const abi::InputHeader& header) {
  const uint64_t time_ms = std::clamp<int64_t>(header.timestamp_ms, 0, map::kMaxSnapshotId / kMaxSnapshotIdsPerMs);
  return std::min(std::max(header.command_index, time_ms * kMaxSnapshotIdsPerMs), map::kMaxSnapshotId);
}

Result<fb::SnapshotCounterT> load_command_counter(const RecordReader& records, const Command& command) {
  const auto pool = get_pool(records, command.fields.get_text("pool"), "pool");
  RETURN_IF_ERROR(pool);
  fb::SnapshotCounterT counter = load_snapshot_counter(records, (*pool)->id());
  RETURN_IF_ERROR(check_version(command, counter.version));
  // This hash marks a pool from Ceph, whose dumps do not bound the used ids: CephFS allocates its own.
  if ((*pool)->object_hash() == fb::ObjectHash::Rjenkins)
    counter.last_id = std::max(counter.last_id, kMaxImportedSnapshotId);
  return counter;
}

Status store_snapshot_counter(Transaction& transaction, fb::SnapshotCounterT& counter) {
  return transaction.put_record(map::make_snapshot_counter_key(counter.pool_id), counter);
}

Status allocate_snapshot(Transaction& transaction, const Command& command) {
  auto counter = load_command_counter(transaction, command);
  RETURN_IF_ERROR(counter);
  counter->last_id = std::max(counter->last_id + 1, command.fields.get_number("min_id"));
  if (const uint64_t limit = compute_snapshot_id_limit(transaction.get_header()); counter->last_id > limit) {
    return make_error(kLimitExceeded, "pool", "snapshot id ", counter->last_id, " exceeds ", limit,
                      ", above which a restore could repeat it; allocate one id in each request");
  }
  transaction.snapshot_ids.push_back(counter->last_id);
  record_snapshot_tenant(transaction, command.caller, counter->pool_id, counter->last_id);
  return store_snapshot_counter(transaction, *counter);
}

Status validate_snapshot_range(const JsonValue& fields) {
  const uint64_t first_id = fields.get_number("id");
  if (fields.get_number("last_id", first_id) >= first_id) return {};
  return make_error(kInvalidArgument, "last_id", "last_id must be at least id ", first_id);
}

Status remove_snapshots(Transaction& transaction, const Command& command) {
  auto counter = load_command_counter(transaction, command);
  RETURN_IF_ERROR(counter);
  const PoolId pool_id = counter->pool_id;
  const uint64_t first_id = command.fields.get_number("id");
  const uint64_t last_id = command.fields.get_number("last_id", first_id);
  if (last_id > counter->last_id) {
    return make_error(kNotFound, command.fields.has_member("last_id") ? "last_id" : "id", "pool ",
                      command.fields.get_text("pool"), " has not allocated snapshot id ", last_id, "; its last_id is ",
                      counter->last_id);
  }
  RETURN_IF_ERROR(release_snapshot_ids(transaction, command.caller, pool_id, first_id, last_id));
  fb::RemovedSnapshotRangeT merged{.pool_id = pool_id, .first_id = first_id, .last_id = last_id};
  std::vector<uint64_t> merged_last_ids;
  bool is_already_removed = false;
  map::visit_removed_snapshots(transaction, pool_id, first_id - 1, last_id + 1, [&](const auto& range) {
    is_already_removed |= range.first_id() <= first_id && range.last_id() >= last_id;
    merged.first_id = std::min(merged.first_id, range.first_id());
    merged.last_id = std::max(merged.last_id, range.last_id());
    merged_last_ids.push_back(range.last_id());
  });
  if (is_already_removed) return {};
  if (merged_last_ids.empty() && counter->removed_range_count >= kMaxRemovedRangeCount) {
    return make_error(kLimitExceeded, "id", "pool ", command.fields.get_text("pool"), " already has the maximum of ",
                      kMaxRemovedRangeCount, " ranges of removed snapshots; send snapshot.purge for the trimmed ones");
  }
  for (const uint64_t id : merged_last_ids) {
    if (id != merged.last_id) RETURN_IF_ERROR(transaction.delete_record(map::make_removed_snapshot_key(pool_id, id)));
  }
  RETURN_IF_ERROR(transaction.put_record(map::make_removed_snapshot_key(pool_id, merged.last_id), merged));
  counter->removed_range_count = counter->removed_range_count + 1 - merged_last_ids.size();
  counter->removal_version = transaction.get_header().command_index;
  return store_snapshot_counter(transaction, *counter);
}

Status purge_snapshots(Transaction& transaction, const Command& command) {
  auto counter = load_command_counter(transaction, command);
  RETURN_IF_ERROR(counter);
  const uint64_t through_version = command.fields.get_number("through_version");
  if (through_version > counter->removal_version) {
    return make_error(kFailedPrecondition, "through_version", "through_version ", through_version,
                      " exceeds the removal_version ", counter->removal_version, " of pool ",
                      command.fields.get_text("pool"), ", so no daemon can have trimmed through it");
  }
  const uint32_t previous_range_count = counter->removed_range_count;
  const auto purge_range = [&](std::string_view key, const fb::RemovedSnapshotRange& range) -> Status {
    if (range.version() > through_version) return transaction.check_work_limits();
    counter->purged_version = std::max(counter->purged_version, range.version());
    --counter->removed_range_count;
    return transaction.delete_record(key);
  };
  RETURN_IF_ERROR(visit_decoded<fb::RemovedSnapshotRange>(
      transaction, map::make_removed_snapshot_prefix(counter->pool_id), purge_range));
  return counter->removed_range_count == previous_range_count ? Status()
                                                              : store_snapshot_counter(transaction, *counter);
}

void estimate_removed_range_fuel(const RecordReader&, const JsonValue& fields, FuelEstimate& estimate) {
  if (!fields.has_member("id") || fields.has_member("last_id")) return estimate.add_unknown_records();
  // The removal of one id merges at most two ranges, but its seeks pay for those that the batch has deleted.
  estimate.add_references(12);
  estimate.add_unknown_batch_records();
}

constexpr Field kSnapshotPoolField{"pool", kName, "The pool name"};
constexpr Field kSnapshotAllocateFields[] = {
    kSnapshotPoolField,
    {"min_id", kInteger<1, kMaxImportedSnapshotId>,
     "Skip the ids below this one, which the pool has used in another system", kOptional},
};
constexpr Field kSnapshotRemoveFields[] = {
    kSnapshotPoolField,
    {"id", kSnapshotId, "The snapshot id"},
    {"last_id", kSnapshotId, "Remove every id from `id` to this one", kOptional},
};
constexpr Field kSnapshotPurgeFields[] = {
    kSnapshotPoolField,
    {"through_version", kUnsigned, "The `removal_version` through which every daemon has trimmed"},
};

constexpr CommandType kSnapshotTypes[] = {
    {.name = "snapshot.allocate",
     .role = Role::kOrchestrator,
     .summary = "Allocate the next snapshot id of a pool",
     .details = "The result has it in `snapshot_ids`. For all three commands, `if_version` is that of the pool's "
                "[counter](snapshots-and-attributes.md)",
     .fields = kSnapshotAllocateFields,
     .example = R"({"pool": "volumes"})",
     .apply_command = allocate_snapshot},
    {.name = "snapshot.remove",
     .role = Role::kOrchestrator,
     .summary = "Tell the daemons to trim a snapshot, or a range of them",
     .details =
         "An id that is already removed changes nothing. In a shared pool, a token with a scope removes only the ids "
         "that it has allocated",
     .consequence = "makes the daemons delete the data of those snapshots",
     .fields = kSnapshotRemoveFields,
     .example = R"({"pool": "volumes", "id": 1})",
     .apply_command = remove_snapshots,
     .validate_command = validate_snapshot_range,
     .estimate_fuel = estimate_removed_range_fuel},
    {.name = "snapshot.purge",
     .role = Role::kOperator,
     .summary = "Delete the ranges of removed snapshots that every daemon has trimmed",
     .consequence = "leaves those snapshots on each daemon that has not trimmed them",
     .fields = kSnapshotPurgeFields,
     .example = R"({"pool": "volumes", "through_version": 0})",
     .apply_command = purge_snapshots,
     .estimate_fuel = estimate_removed_range_fuel},
};

}  // namespace

const CommandFamily kSnapshotCommands{"Snapshots", kSnapshotTypes};

}  // namespace clustermap::module
