#include "config/former_addresses.h"

#include <fmt/format.h>

#include <sstream>

#include "net/endpoint.h"
#include "os/files.h"

namespace clustermap {
namespace {

constexpr std::string_view kFileName = "former_addresses.txt";

}  // namespace

std::set<std::string> read_former_addresses(const std::filesystem::path& directory) {
  const std::filesystem::path file = directory / kFileName;
  std::set<std::string> addresses;
  if (!std::filesystem::exists(file)) return addresses;
  std::istringstream lines(os::read_file(file));
  for (std::string address; lines >> address;) {
    const Result<net::Endpoint> endpoint = net::parse_endpoint(address);
    if (!endpoint) throw std::runtime_error(fmt::format("{}: {}", file.string(), endpoint.error().message));
    addresses.insert(address);
  }
  return addresses;
}

void write_former_addresses(const std::filesystem::path& directory, const std::set<std::string>& addresses) {
  std::string text;
  for (const std::string& address : addresses) text += address + '\n';
  os::write_file(directory / kFileName, text, 0644);
}

}  // namespace clustermap
