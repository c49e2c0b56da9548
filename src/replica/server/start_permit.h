#pragma once

#include <chrono>
#include <filesystem>

// Empty members cannot tell a new cluster from one whose machines were all installed again. So they create a cluster
// only while one of them has a permit: a file beside its configuration, which expires, and which the first epoch ends.
// It names its own inode, so no copy of it is a permit.
namespace clustermap::replica {

inline constexpr std::chrono::hours kStartPermitLifetime{1};

// These two throw std::system_error.
void write_start_permit(const std::filesystem::path& member_directory, int64_t now_ms);
// Durably deletes the permit, if it exists.
void consume_start_permit(const std::filesystem::path& member_directory);

// False also if the permit is unreadable or a copy, or if the clock is behind its issue by as much as its lifetime.
bool has_start_permit(const std::filesystem::path& member_directory, int64_t now_ms);

}  // namespace clustermap::replica
