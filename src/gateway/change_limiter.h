#pragma once

#include <string>
#include <unordered_map>

#include "net/event_loop.h"

namespace clustermap::gateway {

// Keeps the rate of map changes within what the relays can deliver. Every gateway sees the changes of all, so they
// share one budget without communication. While it is exhausted, only a principal that sends more than kGuaranteedRate
// commands per second to this gateway is refused. Does no I/O. See journal/change-rate-limit.md.
class ChangeLimiter {
 public:
  static constexpr double kGuaranteedRate = 300;

  // `relay_capacity` is the map changes per second of one relay process, summed over its subscribers.
  explicit ChangeLimiter(int64_t relay_capacity) : relay_capacity_(static_cast<double>(relay_capacity)) {}

  // `subscriber_count` is that of the busiest relay process. Must be called periodically.
  void update_capacity(double subscriber_count, size_t gateway_count, net::Clock::time_point now);
  void record_epoch(size_t change_count, net::Clock::time_point now);
  // A refused command counts towards the principal's rate too.
  bool try_admit_command(const std::string& principal, size_t body_size, net::Clock::time_point now);
  // Map changes per second for the whole cluster; 0 if unlimited.
  double get_change_rate() const { return change_rate_; }

 private:
  // A leaky bucket whose rate may change.
  struct Backlog {
    double level = 0;
    net::Clock::time_point update_time;

    // Returns the new level.
    double drain_until(net::Clock::time_point now, double rate);
  };

  double relay_capacity_;
  double change_rate_ = 0;
  double gateway_count_ = 1;
  Backlog published_changes_;
  // An estimate of what all gateways have admitted for the next epoch.
  double unsealed_change_count_ = 0;
  net::Clock::time_point estimate_deadline_;
  std::unordered_map<std::string, Backlog> principal_commands_;
};

}  // namespace clustermap::gateway
