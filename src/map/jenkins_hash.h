#pragma once

#include <cstdint>
#include <string_view>

namespace clustermap::map {

// Bob Jenkins's hash of 1996 with the initial value 0, by which Ceph assigns objects to PGs.
uint32_t compute_jenkins_hash(std::string_view bytes);

}  // namespace clustermap::map
