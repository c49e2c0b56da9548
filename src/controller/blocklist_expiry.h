#pragma once

#include <chrono>
#include <deque>
#include <set>

#include "base/record_reader.h"
#include "controller/types.h"

namespace clustermap::controller {

// Finds the expired entries of the blocklist with bounded time and memory, whatever its size.
class BlocklistExpiry {
 public:
  static constexpr size_t kMaxScannedCount = 100'000;
  static constexpr size_t kMaxExpiredCount = 10'000;
  static constexpr size_t kMaxArrivalCount = 1'000'000;
  using TimePoint = std::chrono::steady_clock::time_point;

  // Call for each write of an epoch. An outage may separate a command's timestamp from its commit, so an entry's TTL
  // also counts from this call.
  void record_write(const RecordReader& records, std::string_view key, TimePoint now);
  // Continues the scan of the previous call. Returns a `blocklist.expire` command for each entry found so far that
  // still exists and has expired at `unix_time_ms`.
  CommandBodies list_expiries(const RecordReader& records, int64_t unix_time_ms, TimePoint now = {});

 private:
  // The entries with versions in this range arrived in the second before `end_time`.
  struct Arrival {
    uint64_t first_version;
    uint64_t last_version;
    TimePoint end_time;
  };

  bool has_ttl_elapsed(uint64_t version, std::chrono::seconds ttl, TimePoint now) const;

  std::deque<Arrival> arrivals_;  // Ascending.
  std::string next_key_;
  std::set<std::string> expired_keys_;
};

}  // namespace clustermap::controller
