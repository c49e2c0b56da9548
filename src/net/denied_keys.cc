#include "net/denied_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/revocation.h"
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
    std::string key = line.substr(0, line.find('#'));
    std::erase_if(key, [](unsigned char character) { return std::isspace(character) != 0 || character == ':'; });
    if (key.empty()) continue;
    std::ranges::transform(key, key.begin(), [](unsigned char character) { return std::tolower(character); });
    if (!is_key_sha256(key)) {
      throw std::runtime_error(fmt::format("{}: line {}: expected 64 hexadecimal digits", file.string(), line_number));
    }
    keys.insert(std::move(key));
  }
  return keys;
}

}  // namespace clustermap::net
