#pragma once

#include <filesystem>

#include "store/state_store.h"

// A member's copy of the token records, beside config.toml, where a restore from an older backup finds it.
namespace clustermap::replica {

struct RecordedTokens {
  CommandIndex command_index = 0;  // At which `records` were current. 0 if the member has recorded none.
  RecordSet records;               // The tokens, and the records that identify their history.
};

// Writes the file if `records` has other tokens and `command_index` is not older. Throws std::system_error.
void record_tokens(const std::filesystem::path& member_directory, const RecordSet& records, CommandIndex command_index);
// Throws std::runtime_error if the file is damaged.
RecordedTokens read_recorded_tokens(const std::filesystem::path& member_directory);

}  // namespace clustermap::replica
