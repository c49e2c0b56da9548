#pragma once

#include <filesystem>

namespace clustermap::server {

enum class RootAccess : bool { kDrop, kKeep };

// If this process is root and another user owns `path`, becomes that user, so that it creates no file that the
// owner cannot use. With kKeep it can still open every file. Throws std::system_error.
void switch_to_owner(const std::filesystem::path& path, RootAccess root_access);

}  // namespace clustermap::server
