#pragma once

#include <string>

#include "base/ids.h"

namespace clustermap::server {

// Makes spdlog write one JSON object per message to standard error. CLUSTERMAP_LOG_LEVEL selects the level.
void configure_logging(const std::string& role, MemberId member_id);

}  // namespace clustermap::server
