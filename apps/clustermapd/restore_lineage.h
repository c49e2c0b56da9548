#pragma once

#include <filesystem>

#include "protocol/store.pb.h"
#include "restore/input.h"

// Each function fills `epoch_hashes` and `chain_hashes` of `input`, which is one of `evidence`, from its history.
namespace clustermap::server {

// `path` is the store of `input`, or its readable copy.
void read_store_lineage(const std::filesystem::path& path, const restore::Evidence& evidence, restore::Input& input);
// `state` is the one that the backup holds.
void read_backup_lineage(const pb::ReplicatedState& state, const restore::Evidence& evidence, restore::Input& input);

}  // namespace clustermap::server
