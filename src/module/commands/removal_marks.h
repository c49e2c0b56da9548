#pragma once

#include "module/commands/command.h"

// `if_version` 0 cannot tell one absence of a record from a later one. The removal of a credential therefore stores its
// command index under a hash of the key, in a bounded number of system records.
namespace clustermap::module {

inline constexpr Field kRemovalCondition{
    "if_not_removed_after", kUnsigned,
    "For `undo`: reject the command if the record may have been removed after this `log_index`", kOptional};

void mark_removal(Transaction& transaction, std::string_view key);
// Returns an upper bound of the command index of the last removal of `key`.
uint64_t read_removal_mark(const RecordReader& records, std::string_view key);
// Checks kRemovalCondition, if the command has it.
Status check_removal_condition(const RecordReader& records, const Command& command, std::string_view key);

}  // namespace clustermap::module
