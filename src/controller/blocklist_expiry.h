#pragma once

#include <chrono>
#include <set>

#include "base/record_reader.h"
#include "controller/types.h"

namespace clustermap::controller {

// Finds the expired entries of the blocklist with bounded time and memory, whatever its size.
class BlocklistExpiry {
 public:
  static constexpr size_t kMaxScannedCount = 100'000;
  static constexpr size_t kMaxExpiredCount = 10'000;
  using TimePoint = std::chrono::steady_clock::time_point;

  // Continues the scan of the previous call. Returns a `blocklist.expire` command for each entry found so far that
  // still exists and has expired at `unix_time_ms`, after a `blocklist.confirm` if the latest complete scan found
  // entries without a commit time. See map/fence_commits.h.
  CommandBodies list_expiries(const RecordReader& records, int64_t unix_time_ms, TimePoint now = {});

 private:
  // The entries with a TTL and no commit time that a scan has found.
  struct Unconfirmed {
    uint64_t first_version = UINT64_MAX;
    int64_t start_ms = INT64_MAX;
  };

  // The highest version of an entry with a TTL, and when it was first scanned. That bounds all commit times even if
  // `blocklist.confirm` is rejected, as after a rollback.
  uint64_t last_version_ = 0;
  TimePoint last_version_time_;
  uint64_t scanned_version_ = 0;  // The scan in progress misses no entry up to this version.
  Unconfirmed unconfirmed_;
  std::string next_key_;
  std::set<std::string> expired_keys_;
};

}  // namespace clustermap::controller
