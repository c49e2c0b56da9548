#pragma once

#include <filesystem>

#include "base/ids.h"
#include "records/record_set.h"

// A restore by release 0.5 keeps the secrets of its source's tokens, except those that a later tokens.bin lacks. Until
// the finalization a cluster can return to that release, so each member writes the file in its format.
namespace clustermap::compat {

// Copies the tokens and the revocations of `records`, which are those after `command_index`, unless the file has the
// same ones at `min_command_index` or later. Deletes the file after the finalization. Returns the command index up to
// which the file is now current. Throws std::system_error.
CommandIndex write_token_file(const std::filesystem::path& member_directory, const RecordSet& records,
                              CommandIndex command_index, CommandIndex min_command_index);

}  // namespace clustermap::compat
