#pragma once

#include <sys/resource.h>

#include <chrono>
#include <optional>

namespace clustermap::store {

// Tells a loop of reads on the event loop when it has waited too long for the disk.
class PageTimer {
 public:
  using Limit = std::optional<std::chrono::microseconds>;

  // Never expires without `limit`.
  explicit PageTimer(Limit limit) : limit_(limit), start_wait_count_(limit ? count_waits() : 0) {}

  // Preemption alone does not count, because a shorter page would not help against it.
  bool has_expired() const {
    return limit_ && Clock::now() - start_time_ >= *limit_ && count_waits() > start_wait_count_;
  }

 private:
  using Clock = std::chrono::steady_clock;

  static int64_t count_waits() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  }

  Limit limit_;
  int64_t start_wait_count_;
  Clock::time_point start_time_ = Clock::now();
};

}  // namespace clustermap::store
