#include "net/denied_keys.h"

#include <fmt/format.h>

#include <sstream>

#include "net/peer_identity.h"
#include "os/files.h"

namespace clustermap::net {

std::filesystem::path get_denied_keys_file(const std::filesystem::path& ca_file) {
  return ca_file.parent_path() / "denied_keys.txt";
}

std::set<std::string> read_denied_keys(const std::filesystem::path& file) {
  std::set<std::string> keys;
  if (!std::filesystem::exists(file)) return keys;
  std::istringstream lines(os::read_file(file));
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

}  // namespace clustermap::net
