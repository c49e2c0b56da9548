#pragma once

#include <string>
#include <unordered_map>

#include "base/ids.h"
#include "net/event_loop.h"
#include "protocol/command.pb.h"

namespace clustermap::gateway {

// A token bucket for each principal's commands that fault after commit. Those pass admission and occupy the worker of
// every replica, where all principals wait in log order. Applied commands refill the bucket, so it limits only a
// principal of whose commands a large share faults. See journal/admission-and-fairness.md.
class FaultLimiter {
 public:
  explicit FaultLimiter(int64_t burst) : burst_(static_cast<double>(burst)) {}

  void record_result(const pb::CommandResult& result, uint64_t fuel_limit, net::Clock::time_point now);
  // Zero if `principal` may submit a command.
  std::chrono::milliseconds get_delay(const std::string& principal, net::Clock::time_point now) const;

  // One command of a principal at a time may wait for that delay, on the returned timer. Remove it once answered.
  net::Timer& add_delayed_command(const std::string& principal, net::EventLoop& loop) {
    return delay_timers_.try_emplace(principal, loop).first->second;
  }
  void remove_delayed_command(const std::string& principal) { delay_timers_.erase(principal); }
  bool has_delayed_command(const std::string& principal) const { return delay_timers_.contains(principal); }

 private:
  struct Bucket {
    double used_tokens = 0;
    net::Clock::time_point update_time;
    CommandIndex last_fault_index = 0;

    double get_used_tokens(net::Clock::time_point now) const;
  };

  double burst_;
  std::unordered_map<std::string, Bucket> buckets_;  // A full bucket is absent.
  std::unordered_map<std::string, net::Timer> delay_timers_;
};

}  // namespace clustermap::gateway
