#pragma once

#include "module/commands/command.h"

// The module's side of map/tombstones.h.
namespace clustermap::module {

// Call it before the write that takes the disk from daemon `id`. Adds a disk that may hold data to the tombstone, and
// the preconditions of that step to the request.
Status retire_disk(Transaction& transaction, const Command& command, DaemonId id, bool is_removal);

// The CommandType::estimate_fuel of a command that writes the tombstone of its `id`.
void estimate_tombstone_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate);

// Returns `failed_precondition` if the current or a retired disk of `daemon` has booted with `public_key`, because that
// disk could then boot as its own successor.
Status check_key_is_new(const RecordReader& records, const fb::DaemonT& daemon, std::string_view public_key);

}  // namespace clustermap::module
