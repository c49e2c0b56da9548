#include "net/denied_keys.h"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <sstream>

#include "net/peer_identity.h"
#include "os/files.h"
#include "os/fork_blocker.h"
#include "os/resource_error.h"

namespace clustermap::net {

namespace {

struct LastList {
  std::set<std::string> keys;
  std::filesystem::file_time_type write_time;
};

struct LastLists {
  std::mutex mutex;
  std::map<std::filesystem::path, LastList> lists_by_file;
};

// It is never destroyed, because a client's thread may run while the process exits.
LastLists& get_last_lists() {
  static auto* const lists = new LastLists;
  return *lists;
}

// Needs no descriptor. Returns the minimum for a missing file.
std::filesystem::file_time_type get_write_time(const std::filesystem::path& file) {
  std::error_code ignored;
  return std::filesystem::last_write_time(file, ignored);
}

std::set<std::string> parse_denied_keys(const std::filesystem::path& file) {
  std::set<std::string> keys;
  if (!std::filesystem::exists(file)) return keys;
  const std::string contents = os::read_file_despite_descriptor_limit(file);
  const os::ForkBlocker fork_blocker;  // A stream's constructor locks the global locale.
  std::istringstream lines(contents);
  lines.exceptions(std::ios::badbit);  // std::getline() would otherwise end the list at a failed allocation.
  size_t line_number = 1;
  for (std::string line; std::getline(lines, line); ++line_number) {
    const std::string text = line.substr(0, line.find('#'));
    if (text.find_first_not_of(" \t\r") == std::string::npos) continue;
    const auto key = parse_key_sha256(text);
    if (!key) {
      throw std::runtime_error(fmt::format("{}: line {}: expected 64 hexadecimal digits", file.string(), line_number));
    }
    keys.insert(*key);
  }
  return keys;
}

}  // namespace

std::filesystem::path get_denied_keys_file(const std::filesystem::path& ca_file) {
  return ca_file.parent_path() / "denied_keys.txt";
}

std::set<std::string> read_denied_keys(const std::filesystem::path& file) {
  const auto write_time = get_write_time(file);
  LastList list{parse_denied_keys(file), write_time};
  const os::ForkBlocker fork_blocker;
  const std::lock_guard lock(get_last_lists().mutex);
  return (get_last_lists().lists_by_file[file] = std::move(list)).keys;
}

std::set<std::string> reload_denied_keys(const std::filesystem::path& file, std::string* error, bool* is_outdated) try {
  return read_denied_keys(file);
} catch (const std::runtime_error& cause) {
  const auto write_time = get_write_time(file);
  const os::ForkBlocker fork_blocker;
  const std::lock_guard lock(get_last_lists().mutex);
  const auto entry = get_last_lists().lists_by_file.find(file);
  if (entry == get_last_lists().lists_by_file.end()) throw;
  if (error != nullptr) *error = cause.what();
  if (is_outdated != nullptr) *is_outdated = os::is_resource_error(cause) && write_time != entry->second.write_time;
  return entry->second.keys;
}

}  // namespace clustermap::net
