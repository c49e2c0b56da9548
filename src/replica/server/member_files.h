#pragma once

#include "config/config.h"
#include "protocol/peer.pb.h"
#include "store/data_directory.h"

// What a member keeps beside its configuration file, where the loss or the restore of data/ does not affect it.
namespace clustermap::replica {

store::DataDirectory get_data_directory(const NodeConfig& config);

// The members in the configuration file, without this one if it joins a running cluster.
pb::PaxosConfiguration get_configured_members(const NodeConfig& config);
// Returns nullopt if this member has never held an epoch, and the configured members if the record is damaged.
std::optional<pb::RecordedMembers> read_recorded_members(const NodeConfig& config);
// Returns the members to recover from: `recorded_members`, with the later changes that the configuration file shows.
pb::PaxosConfiguration select_seed_members(const NodeConfig& config,
                                           const std::optional<pb::RecordedMembers>& recorded_members);
void record_members(const NodeConfig& config, const pb::PaxosConfiguration& members);

}  // namespace clustermap::replica
