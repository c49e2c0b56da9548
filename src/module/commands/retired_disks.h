#pragma once

#include "module/commands/command.h"

// The module's side of map/tombstones.h.
namespace clustermap::module {

// Call it before the write that takes the disk from daemon `id`. Adds a disk that may hold data to the tombstone, and
// the preconditions of that step to the request.
Status retire_disk(Transaction& transaction, const Command& command, DaemonId id, bool is_removal);

// Resets the fields that describe the disk, except for its key.
void attach_new_disk(const RecordReader& records, fb::DaemonT& daemon);

// The CommandType::estimate_fuel of a command that reads or writes the tombstone of its `id`.
void estimate_tombstone_fuel(const RecordReader& records, const JsonValue& fields, FuelEstimate& estimate);

// Every command that gives a daemon a key calls it. Returns `failed_precondition` if `public_key` is that of a retired
// disk of daemon `id`, which could then boot as its own successor, and count as a copy for its own release.
Status check_key_is_not_retired(const RecordReader& records, DaemonId id, std::string_view public_key);

// As check_key_is_not_retired(), and also fails if the current disk of `daemon` has booted with `public_key`.
Status check_key_is_new(const RecordReader& records, const fb::DaemonT& daemon, std::string_view public_key);

}  // namespace clustermap::module
