#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "protocol/worker.pb.h"
#include "sandbox/embedded_module.h"

// The directory in which a member keeps the modules that its binaries embedded. Its contents only save time: no
// function here throws for a file system error.
namespace clustermap::sandbox {

// SHA-256 in hexadecimal.
std::string compute_module_hash(std::string_view wasm);

// Returns nullopt if the file is absent, unreadable or fails its checksum.
std::optional<pb::KeptModule> read_kept_module(const std::filesystem::path& directory, std::string_view hash);

// Stores `module`, and returns the hashes of the other kept modules. Once `active_hash` is known, deletes all but that
// module, `module` and the two newest others. Does nothing if `directory` is empty.
std::vector<std::string> update_module_directory(const std::filesystem::path& directory, const EmbeddedModule& module,
                                                 std::optional<std::string_view> active_hash);

}  // namespace clustermap::sandbox
