#pragma once

#include <array>
#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "base/token_bucket.h"
#include "net/event_loop.h"
#include "protocol/command.pb.h"

namespace clustermap::gateway {

// Keeps the rate of map changes within what the relays can deliver. A change is kBytesPerChange of published keys and
// values. Every gateway sees the changes of all, so they share one budget without communication. While it is exhausted,
// only a principal that sends more than kGuaranteedRate changes per second to this gateway is refused. Priority
// commands have a rate of their own, and may overdraw the budget by kPriorityReserve changes. Does no I/O. See
// journal/change-rate-limit.md.
class ChangeLimiter {
 public:
  static constexpr size_t kBytesPerChange = 128;  // The mean of the reference workload's updates.
  static constexpr double kGuaranteedRate = 300;
  static constexpr double kPriorityReserve = 4096;

  // `relay_capacity` is the map changes per second of one relay process, summed over its subscribers.
  explicit ChangeLimiter(int64_t relay_capacity) : relay_capacity_(static_cast<double>(relay_capacity)) {}

  // `subscriber_count` is that of the busiest relay process. Must be called periodically.
  void update_capacity(double subscriber_count, size_t gateway_count, net::Clock::time_point now);
  void record_epoch(size_t published_bytes, net::Clock::time_point now);
  // `published_bytes` is that of the dry run. A refused command counts towards the principal's rate too, but only once,
  // however often it is retried.
  bool try_admit_command(const pb::Command& command, size_t published_bytes, net::Clock::time_point now);
  // Map changes per second for the whole cluster; 0 if unlimited.
  double get_change_rate() const { return change_rate_; }

 private:
  double relay_capacity_;
  double change_rate_ = 0;
  double gateway_count_ = 1;
  std::optional<TokenBucket> changes_;  // Absent if unlimited.
  // An estimate of what all gateways have admitted for the next epoch.
  double unsealed_change_count_ = 0;
  net::Clock::time_point estimate_deadline_;
  // By principal, for ordinary and for priority commands. A full bucket is absent.
  std::array<std::unordered_map<std::string, TokenBucket>, 2> principal_commands_;
  std::unordered_set<size_t> refused_hashes_;
};

}  // namespace clustermap::gateway
