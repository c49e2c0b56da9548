#pragma once

#include <filesystem>

#include "store/state_store.h"

// A member's copy of the token records and the revocations, beside config.toml, where a restore from an older backup
// finds it.
namespace clustermap::replica {

struct RecordedTokens {
  CommandIndex command_index = 0;  // At which `records` were current.
  RecordSet records;               // The tokens, and the records that identify their history.
  RecordSet revocations;           // Without those that a later history of this member has had. Release 0.4 has none.
};

// Writes the file if `records` has other tokens or revocations, or if one has changed since the file's index, at
// `change_index`. Does nothing if `command_index` is older. The last tokens and revocations of each other history stay
// in the file. Throws std::system_error.
void record_tokens(const std::filesystem::path& member_directory, const RecordSet& records, CommandIndex command_index,
                   CommandIndex change_index = 0);
// Returns the tokens of each history, with the current one last. Throws std::runtime_error if the file is damaged.
std::vector<RecordedTokens> read_recorded_tokens(const std::filesystem::path& member_directory);

}  // namespace clustermap::replica
