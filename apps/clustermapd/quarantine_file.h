#pragma once

#include <spdlog/spdlog.h>

#include "protocol/quarantine.h"

namespace clustermap::server {

// Calls `run` with the quarantine of records enabled for this process, and returns its result.
auto run_with_quarantine(const std::filesystem::path& file, std::optional<QuarantineScope> role, const auto& run) try {
  if (const size_t failure_count = enable_quarantine(file, role); failure_count > 0) {
    spdlog::warn("failures_on_records count={} file={}", failure_count, file.string());
  }
  return run();
} catch (...) {
  record_exception();
  throw;
}

}  // namespace clustermap::server
