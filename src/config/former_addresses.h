#pragma once

#include <filesystem>
#include <set>
#include <string>

// The file former_addresses.txt lists the addresses from which members have moved, one HOST:PORT on each line.
// These functions throw std::runtime_error.
namespace clustermap {

// Empty if `directory` has no such file. Each address is valid for net::parse_endpoint().
std::set<std::string> read_former_addresses(const std::filesystem::path& directory);
void write_former_addresses(const std::filesystem::path& directory, const std::set<std::string>& addresses);

}  // namespace clustermap
