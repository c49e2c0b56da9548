#pragma once

#include <filesystem>
#include <optional>

#include "protocol/store_location.pb.h"

// The list of files in the permit of an export, and the file that makes a member's directory an export's destination.
// These functions throw std::system_error.
namespace clustermap::store {

using ExportPermit = pb::StoreLocation::Permit;

void add_exported_files(const std::filesystem::path& store_path, ExportPermit& permit);
// Returns a file of `permit` that is missing in `store_path`, or that has other contents.
std::optional<std::filesystem::path> find_changed_file(const std::filesystem::path& store_path,
                                                       const ExportPermit& permit);
// Throws std::runtime_error if the store is an export with such a file.
void check_exported_files(const std::filesystem::path& store_path);
// Those that `permit` does not list, such as the remains of a store over which the export was extracted.
std::vector<std::filesystem::path> list_foreign_files(const std::filesystem::path& store_path,
                                                      const ExportPermit& permit);

inline constexpr std::string_view kDestinationFileName = "destination.id";
inline constexpr size_t kDestinationBytes = 16;

// Creates the file unless it exists, and returns its id.
std::string create_destination(const std::filesystem::path& member_directory);
// Returns an id that no copy of the file has, or an empty string if the file is absent.
std::string read_destination(const std::filesystem::path& member_directory);
void remove_destination(const std::filesystem::path& member_directory);

}  // namespace clustermap::store
