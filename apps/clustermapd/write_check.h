#pragma once

#include "sandbox/write_check.h"

namespace clustermap::server {

// Runs the encoders and the other roles' code that decodes records, including placement and admission.
sandbox::WriteCheck& get_write_check();

}  // namespace clustermap::server
