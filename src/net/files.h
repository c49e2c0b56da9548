#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

// These functions throw std::system_error with the path in its message.
namespace clustermap::net {

std::string read_file(const std::filesystem::path& path);
// Replaces `path` atomically and durably.
void write_file(const std::filesystem::path& path, std::string_view contents, mode_t permissions = 0600);

}  // namespace clustermap::net
