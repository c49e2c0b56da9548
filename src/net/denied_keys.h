#pragma once

#include <filesystem>
#include <set>
#include <string>

// The local deny list: a text file beside the CA file, with one key's SHA-256 per line and comments after '#'.
namespace clustermap::net {

std::filesystem::path get_denied_keys_file(const std::filesystem::path& ca_file);

// A missing file is an empty list. Throws std::runtime_error, with the line number, for a line that is not a hash.
std::set<std::string> read_denied_keys(const std::filesystem::path& file);
// The same, but if `file` does not load, it returns the list that this process last read from it, and sets `error`.
// It also sets `is_outdated` if `file` has changed and a lack of resources prevents the read.
// Throws only if there is no such list. Both are thread-safe.
std::set<std::string> reload_denied_keys(const std::filesystem::path& file, std::string* error = nullptr,
                                         bool* is_outdated = nullptr);

}  // namespace clustermap::net
