#pragma once

#include <chrono>
#include <optional>

#include "store/rocks_tables.h"

namespace clustermap::store {

// Verifies every file of a store at its start, and then an hour after each pass. It reads the device, because the page
// cache hides a damaged sector until a power loss, which then exposes the damage of all members at once.
class Scrubber {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  explicit Scrubber(std::filesystem::path store_path) : store_path_(std::move(store_path)) {}

  // Call it once a second. It blocks while it reads whole files, on average 4 MiB for each call.
  // Throws CorruptionError or StoreError.
  void continue_scrub(RocksTables& tables, TimePoint now);

 private:
  void start_pass(RocksTables& tables);

  std::filesystem::path store_path_;
  std::vector<std::filesystem::path> remaining_files_;
  std::optional<TimePoint> next_pass_time_;  // Absent until the first pass has ended.
  int64_t available_bytes_ = 0;              // Negative after a large file.
};

}  // namespace clustermap::store
