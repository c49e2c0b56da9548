#pragma once

#include <string>

#include "config/config.h"
#include "protocol/epoch.pb.h"

// The first records of a new cluster. The replica treats them as opaque.
namespace clustermap::server {

// Hexadecimal.
std::string get_embedded_module_hash();

// Epoch 1: the embedded module, the first admin token and the members.
pb::WriteSet make_bootstrap_writes(const NodeConfig& config);

std::string encode_member(MemberId id, const net::Endpoint& endpoint, uint64_t version, std::string_view lineage = {});

}  // namespace clustermap::server
