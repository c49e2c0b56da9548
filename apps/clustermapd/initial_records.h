#pragma once

#include <string>

#include "base/record_reader.h"
#include "config/config.h"
#include "protocol/epoch.pb.h"

// The first records of a new or restored cluster. The replica treats them as opaque.
namespace clustermap::server {

// Hexadecimal.
std::string get_embedded_module_hash();

// Epoch 1: the embedded module, the first admin token and the members.
pb::WriteSet make_bootstrap_writes(const NodeConfig& config);

// For a restore of `records`: replaces the members with those of `config`, and sets the flag `pause`, because the
// restored map may lack fences and placement changes that daemons have already acted on.
pb::WriteSet make_restore_writes(const NodeConfig& config, const RecordReader& records);

}  // namespace clustermap::server
