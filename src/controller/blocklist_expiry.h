#pragma once

#include <set>

#include "base/record_reader.h"
#include "controller/types.h"

namespace clustermap::controller {

// Finds the expired entries of the blocklist with bounded time and memory, whatever its size.
class BlocklistExpiry {
 public:
  static constexpr size_t kMaxScannedCount = 100'000;
  static constexpr size_t kMaxExpiredCount = 10'000;

  // Continues the scan of the previous call. Returns a `blocklist.expire` command for each entry found so far that
  // still exists and has expired at `unix_time_ms`.
  CommandBodies list_expiries(const RecordReader& records, int64_t unix_time_ms);

 private:
  std::string next_key_;
  std::set<std::string> expired_keys_;
};

}  // namespace clustermap::controller
