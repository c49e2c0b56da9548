#pragma once

#include <filesystem>

// Makes files durable that another program, such as tar, has written. These functions throw std::system_error.
namespace clustermap::os {

// Syncs a file or a directory. Does nothing if it does not exist, or if its file system has nothing to sync.
void sync_path(const std::filesystem::path& path);
// Syncs the regular files in `directory`, and then the directory. Does nothing if it does not exist.
void sync_directory_files(const std::filesystem::path& directory);

}  // namespace clustermap::os
