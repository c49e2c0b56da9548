#pragma once

#include "sandbox/write_check.h"

namespace clustermap::server {

// Runs each native step of protocol/quarantine.h, placement, and the admission of subscribers.
sandbox::WriteCheck& get_write_check();

}  // namespace clustermap::server
