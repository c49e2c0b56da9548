#pragma once

#include <span>

#include "base/ids.h"
#include "map/override_check.h"
#include "module/transaction.h"

// What every map satisfies. Invariants are no stricter than readers need, so a module with narrower validation still
// accepts the records that its predecessors wrote.
namespace clustermap::module {

// Checks the changes from `first_change_index` on, which name each key once, with the subscribers' decoder, the
// invariants and a placement sample. Returns `invalid_map`. The cost is proportional to the changes.
Status check_changes(const Transaction& transaction, size_t first_change_index);

// Checks one record, or its change from `previous_value`, unless its kind is unknown. Returns `invalid_map`.
Status check_stored_record(const HostRecords& records, std::string_view key,
                           std::optional<std::string_view> previous_value = std::nullopt);
// Returns the part of `key` that an error may name.
std::string_view hide_token_hash(std::string_view key);

using map::OverrideCheck;

// Checks that `daemon_ids` can be the override of `pg`. The error names the field of override.set that is at fault.
Status check_override(const RecordReader& records, const fb::Pool& pool, uint32_t pg,
                      std::span<const DaemonId> daemon_ids, OverrideCheck check = OverrideCheck::kAllDaemons);
// Whether the overrides of a pool must all pass check_override(). Placement version 2 replaces each daemon that breaks
// the rule, and a pending cleanup deletes such an override.
bool has_strict_overrides(const RecordReader& records, PoolId pool_id);
// For the overrides of one pool that visit_records selects with `prefix`.
Status check_overrides(const HostRecords& records, PoolId pool_id, std::string_view prefix);

}  // namespace clustermap::module
