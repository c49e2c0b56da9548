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

}  // namespace clustermap::server
