#pragma once

#include "map/address.h"

namespace clustermap::agent {

// Returns whether an interface of this host has `address`, and true if a lack of resources leaves that unknown.
bool is_local_address(const map::IpAddress& address);

}  // namespace clustermap::agent
