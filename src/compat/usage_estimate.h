#pragma once

#include <map>
#include <string_view>

#include "protocol/relay_control.pb.h"

namespace clustermap::compat {

struct PoolShape {
  uint32_t pg_count;
  uint32_t size;
  uint32_t erasure_k;
};

// The controller of release 0.5 has no usage model. If `answer` lacks the projected bytes and the sizes of the PGs,
// this takes the used bytes, and gives each PG its pool's mean size, scaled up to include the daemons' overhead.
void add_usage_estimate(const std::map<std::string_view, PoolShape>& pools, pb::ControllerAnswer& answer);

}  // namespace clustermap::compat
