#pragma once

#include "os/files.h"

// The identity of a file is its inode number and its birth time, in 24 bytes. A rename preserves it, and no copying
// tool does. These functions throw std::system_error.
namespace clustermap::os {

// Returns an empty string if `path` does not exist.
std::string read_file_identity(const std::filesystem::path& path);
std::string read_file_identity(const File& file);

}  // namespace clustermap::os
