#pragma once

#include "module_support/test_map.h"

namespace clustermap::module_support {

struct SampleCommand {
  std::string_view principal;
  json body;
};

// Returns a schema-valid command other than a batch, on the names of make_small_map() and a few unused ones.
// It never revokes the token "admin", and expects every boot to be in epoch 1.
SampleCommand generate_valid_command(uint64_t seed);

// As generate_valid_command, mixed with batches, truncated bodies, mistyped fields and insufficient roles.
pb::Command generate_command(uint64_t seed);

// Returns commands that together use every type and field but `batch`. All succeed on make_small_map(), in this order,
// if each timestamp is one second later. The principal of each has the least role that permits it.
std::vector<SampleCommand> make_sample_commands();

// Returns request targets that use every route and succeed on make_small_map().
std::vector<std::string> make_sample_queries();

}  // namespace clustermap::module_support
