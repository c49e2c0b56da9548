#pragma once

#include <spdlog/spdlog.h>

#include "protocol/quarantine.h"

namespace clustermap::server {

// Enables the quarantine of records for this process, and logs those that are in it.
inline void load_quarantine(const std::filesystem::path& file) {
  for (const QuarantinedInput& input : enable_quarantine(file)) {
    spdlog::error("record_quarantined message={}", describe_input(input));
  }
}

}  // namespace clustermap::server
