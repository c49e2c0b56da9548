#pragma once

#include <algorithm>
#include <chrono>

namespace clustermap {

// A rate limit that permits bursts. It starts full.
template <typename ClockType>
class BasicTokenBucket {
 public:
  using Clock = ClockType;

  BasicTokenBucket(double tokens_per_second, double capacity)
      : tokens_per_second_(tokens_per_second), fill_duration_(to_duration(capacity)) {}

  // Takes nothing and returns false if the bucket holds fewer than `token_count`.
  bool try_take_tokens(double token_count, Clock::time_point now) {
    if (get_ready_time(token_count) > now) return false;
    take_tokens(token_count, now);
    return true;
  }

  // The balance may become negative.
  void take_tokens(double token_count, Clock::time_point now) {
    empty_time_ = std::max(empty_time_, now - fill_duration_) + to_duration(token_count);
  }

  // Returns the time from which the bucket holds `token_count`, which must not exceed its capacity.
  Clock::time_point get_ready_time(double token_count) const { return empty_time_ + to_duration(token_count); }

  // Negative for a debt.
  double get_token_count(Clock::time_point now) const {
    return std::chrono::duration<double>(now - std::max(empty_time_, now - fill_duration_)).count() *
           tokens_per_second_;
  }

 private:
  Clock::duration to_duration(double token_count) const {
    return std::chrono::duration_cast<typename Clock::duration>(
        std::chrono::duration<double>(token_count / tokens_per_second_));
  }

  double tokens_per_second_;
  Clock::duration fill_duration_;
  Clock::time_point empty_time_ = Clock::time_point::min();
};

using TokenBucket = BasicTokenBucket<std::chrono::steady_clock>;

}  // namespace clustermap
