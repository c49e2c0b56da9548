#pragma once

#include <filesystem>

#include "protocol/store_location.pb.h"

// An image of a block device has the inodes of its source, so only the hardware below a store can tell the two apart.
// The file HARDWARE in the store records it.
namespace clustermap::store {

// Returns what `sysfs` shows for the store at `store_path`. Either list is empty if it is unavailable.
pb::StoreHardware read_hardware(const std::filesystem::path& store_path, const std::filesystem::path& sysfs);

// True if no disk is the same. Without the ids of disks: true if no network adapter is the same. False if the two
// have neither list in common.
bool is_other_hardware(const pb::StoreHardware& left, const pb::StoreHardware& right);

// Returns an empty message unless the file is readable, and was written for the store with `store_identity`.
pb::StoreHardware read_recorded_hardware(const std::filesystem::path& store_path, const std::string& store_identity);
// Writes nothing if the file already has `hardware`. Throws std::system_error.
void record_hardware(const std::filesystem::path& store_path, const std::string& store_identity,
                     pb::StoreHardware hardware);

}  // namespace clustermap::store
