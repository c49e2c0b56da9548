#pragma once

#include <filesystem>

#include "protocol/store_location.pb.h"
#include "store/store_owner.h"

// The file LOCATION in the store at `store_path`. These functions throw std::system_error.
namespace clustermap::store {

inline constexpr std::string_view kLocationFileName = "LOCATION";

// Returns the inode number and the birth time of the file IDENTITY, or an empty string if the store is absent.
std::string read_identity_of_store(const std::filesystem::path& store_path);
// Returns an empty message if the file is absent, unreadable or malformed.
pb::StoreLocation read_store_location(const std::filesystem::path& store_path);
// Replaces the file atomically and durably.
void write_store_location(const std::filesystem::path& store_path, const pb::StoreLocation& location);
// Makes the file name `identity` and `owner`. Writes nothing if it already does.
void record_store_identity(const std::filesystem::path& store_path, const std::string& identity,
                           const StoreOwner& owner);
// Returns a message that names only `owner`.
pb::StoreLocation make_store_location(const StoreOwner& owner);

}  // namespace clustermap::store
